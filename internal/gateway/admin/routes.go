package admin

import (
	"google.golang.org/protobuf/proto"
)

type route struct {
	handle func(*call) (proto.Message, error)
	// option is the one parameter, if any, that the query may have besides the path's names.
	option string
	// answer is a nil message of the type that handle returns.
	answer proto.Message
}

func to[A proto.Message](handle func(*call) (A, error), option string) route {
	var answer A
	return route{func(c *call) (proto.Message, error) { return handle(c) }, option, answer}
}

// Each route also has a line in openapi_test.go, from which `make generate` writes docs/openapi.yaml.
var routes = map[string]route{
	"GET /v1/status":                    to((*call).status, ""),
	"POST /v1/upgrade/finish":           to((*call).finishUpgrade, ""),
	"GET /v1/workers":                   to((*call).listWorkers, ""),
	"PUT /v1/workers/{worker}/drain":    to((*call).drain, ""),
	"PUT /v1/workers/{worker}/cordon":   to((*call).cordon, ""),
	"DELETE /v1/workers/{worker}/drain": to((*call).undrain, ""),

	"GET /v1/rooms":            to((*call).listRooms, ""),
	"GET /v1/saved-rooms":      to((*call).listSaved, "page"),
	"POST /v1/rooms":           to((*call).createRoom, ""),
	"GET /v1/rooms/{room}":     to((*call).showRoom, "include"),
	"GET /v1/rooms/{room}/log": to((*call).readLog, "from"),

	"GET /v1/rooms/{room}/participants/{identity}": to((*call).showPerson, ""),

	"DELETE /v1/rooms/{room}":                                   to((*call).deleteRoom, "life"),
	"POST /v1/rooms/{room}/end":                                 to((*call).endMeeting, "life"),
	"PUT /v1/rooms/{room}/metadata":                             to((*call).setMetadata, "life"),
	"POST /v1/rooms/{room}/move":                                to((*call).move, "life"),
	"POST /v1/rooms/{room}/messages":                            to((*call).sendMessage, "life"),
	"POST /v1/rooms/{room}/tracks/{track}/mute":                 to((*call).mute, "life"),
	"DELETE /v1/rooms/{room}/participants/{identity}":           to((*call).remove, "life"),
	"PATCH /v1/rooms/{room}/participants/{identity}/attributes": to((*call).setAttributes, "life"),
	"DELETE /v1/rooms/{room}/removals/{identity}":               to((*call).readmit, "life"),
	"PATCH /v1/rooms/{room}/participants/{identity}/grants":     to((*call).setGrants, "life"),
	"PATCH /v1/rooms/{room}/policy":                             to((*call).setPolicy, "life"),
	"POST /v1/rooms/{room}/guests/{identity}/admit":             to((*call).admit, "life"),
	"POST /v1/rooms/{room}/guests/{identity}/deny":              to((*call).deny, "life"),

	"POST /v1/rooms/{room}/dispatches":                   to((*call).createDispatch, "life"),
	"POST /v1/rooms/{room}/dispatches/{dispatch}/cancel": to((*call).deleteDispatch, "life"),

	"POST /v1/rooms/{room}/recordings":                   to((*call).startRecording, "life"),
	"POST /v1/rooms/{room}/recordings/{recording}/stop":  to((*call).stopRecording, ""),
	"PUT /v1/rooms/{room}/recordings/{recording}/layout": to((*call).setRecordingLayout, ""),
	// These are not under the room, or behind a proxy that decodes paths, a read of the room "x/recordings" would reach those of "x".
	"GET /v1/recordings":             to((*call).listRecordings, "room"),
	"GET /v1/recordings/{recording}": to((*call).showRecording, "room"),

	"GET /v1/cell": to((*call).showCell, "room"),

	"GET " + BackupPath:        to((*call).backUp, "page"),
	"POST " + BackupStoredPath: to((*call).noteBackup, ""),
	"POST " + RestorePath:      to((*call).restore, ""),

	"GET " + VacanciesPath: to((*call).listVacancies, ""),
	"POST " + ReportPath:   to((*call).takeReport, ""),
}
