package admin

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bufbuild/protocompile"
	"github.com/bufbuild/protocompile/linker"
	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var update = flag.Bool("update", false, "write docs/openapi.yaml")

// operations has what the description says of each route, besides what the route itself knows.
var operations = map[string]struct {
	id, summary string
	body        proto.Message
}{
	"GET /v1/status":                    {"getStatus", "Show the cluster's totals, its shards, and how far an upgrade has come", nil},
	"POST /v1/upgrade/finish":           {"finishUpgrade", "Raise the cluster's version for good", nil},
	"GET /v1/workers":                   {"listWorkers", "List the workers, with their states and loads", nil},
	"PUT /v1/workers/{worker}/drain":    {"drainWorker", "Begin to move a worker's rooms to others", nil},
	"PUT /v1/workers/{worker}/cordon":   {"cordonWorker", "Drain a worker, and each that starts later under its name", nil},
	"DELETE /v1/workers/{worker}/drain": {"undrainWorker", "Undo a drain or a cordon", nil},

	"GET /v1/rooms":                  {"listRooms", "List the rooms in which a meeting is running", nil},
	"GET /v1/saved-rooms":            {"listSavedRooms", "List a page of the saved rooms", nil},
	"POST /v1/rooms":                 {"createRoom", "Start a meeting unless one is running, and save the room's settings", &adminpb.CreateRoom{}},
	"GET /v1/rooms/{room}":           {"getRoom", "Show a room and its people", nil},
	"GET /v1/rooms/{room}/log":       {"readLog", "Read a room's recent history", nil},
	"GET /v1/cell":                   {"getRoomCell", "Say which cell's gateways a room's people should be sent to", nil},
	"DELETE /v1/rooms/{room}":        {"deleteRoom", "End any meeting, and delete the room's saved settings", nil},
	"POST /v1/rooms/{room}/end":      {"endMeeting", "End the meeting, and keep the room's saved settings", nil},
	"PUT /v1/rooms/{room}/metadata":  {"setMetadata", "Set the room's metadata", &signalpb.Metadata{}},
	"PATCH /v1/rooms/{room}/policy":  {"setPolicy", "Change who may join, or how long the meeting may stand empty", &signalpb.Policy{}},
	"POST /v1/rooms/{room}/move":     {"moveParticipants", "Move some people, or everybody, to another room", &signalpb.Move{}},
	"POST /v1/rooms/{room}/messages": {"sendMessage", "Send a message to the room, or to one person", &adminpb.SendMessage{}},

	"GET /v1/rooms/{room}/participants/{identity}":              {"getParticipant", "Show one person, with her tracks and quality", nil},
	"DELETE /v1/rooms/{room}/participants/{identity}":           {"removeParticipant", "Remove somebody, and bar her older tokens", nil},
	"DELETE /v1/rooms/{room}/removals/{identity}":               {"liftRemoval", "Lift a removal", nil},
	"PATCH /v1/rooms/{room}/participants/{identity}/attributes": {"setAttributes", "Set somebody's attributes, or delete those that are null", &structpb.Struct{}},
	"PATCH /v1/rooms/{room}/participants/{identity}/grants":     {"setGrants", "Change what somebody may do", &signalpb.GrantsChange{}},
	"POST /v1/rooms/{room}/tracks/{track}/mute":                 {"muteTrack", "Mute a track", nil},
	"POST /v1/rooms/{room}/guests/{identity}/admit":             {"admitGuest", "Let a guest in from the waiting room", nil},
	"POST /v1/rooms/{room}/guests/{identity}/deny":              {"denyGuest", "Turn a guest away", nil},

	"POST /v1/rooms/{room}/dispatches":                   {"createDispatch", "Send for an agent's bot", &adminpb.NewDispatch{}},
	"POST /v1/rooms/{room}/dispatches/{dispatch}/cancel": {"deleteDispatch", "Delete a dispatch, and put its bots out", nil},

	"POST /v1/rooms/{room}/recordings":                   {"startRecording", "Record the meeting, or stream it out", &adminpb.StartRecording{}},
	"POST /v1/rooms/{room}/recordings/{recording}/stop":  {"stopRecording", "Stop a recording", nil},
	"PUT /v1/rooms/{room}/recordings/{recording}/layout": {"setRecordingLayout", "Change a recording's layout", &adminpb.SetLayout{}},
	"GET /v1/recordings":                                 {"listRecordings", "List a room's recordings", nil},
	"GET /v1/recordings/{recording}":                     {"getRecording", "Show one recording", nil},
}

var parameters = map[string]string{
	"room":      "The room's name.",
	"identity":  "The `sub` of the person's token.",
	"worker":    "The worker's name.",
	"track":     "The track's id.",
	"recording": "The recording's id.",
	"dispatch":  "The dispatch's id.",
	"life":      "Makes the call apply only to the meeting whose roster had this `life`.",
	"page":      "The `next_page` of the previous answer.",
	"include":   "`connections` adds each person's quality.",
	"from":      "The first position to return.",
	keyHeader:   "Makes the call safe to repeat with the same key and body.",

	firstTriedHeader: "For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.",
}

func TestTheOpenAPIDescriptionIsCurrent(t *testing.T) {
	const file = "../../../docs/openapi.yaml"
	want := bytes.NewBufferString("# Written by `make generate`, from the gateway's routes and the files in proto/.\n")
	encoder := yaml.NewEncoder(want)
	encoder.SetIndent(2)
	if err := encoder.Encode(describeAPI(t)); err != nil {
		t.Fatal(err)
	}
	if *update {
		if err := os.WriteFile(file, want.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := os.ReadFile(file); !bytes.Equal(got, want.Bytes()) {
		t.Error("docs/openapi.yaml is stale: run make generate")
	}
}

type object = map[string]any

func describeAPI(t *testing.T) any {
	s, paths := &schemas{t: t, named: object{}, sources: map[string]linker.File{}}, map[string]object{}
	for pattern := range routes {
		method, path, _ := strings.Cut(pattern, " ")
		if slices.Contains([]string{VacanciesPath, ReportPath, BackupPath, BackupStoredPath, RestorePath}, path) {
			continue // These are for lantern's own recorders and commands.
		}
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = describeOperation(s, pattern)
	}
	return struct{ OpenAPI, Info, Security, Paths, Components any }{
		OpenAPI: "3.1.0",
		Info: object{"title": "lantern's admin API", "version": "1",
			"description": "Every gateway serves these calls. The manual's api.md explains tokens, saved rooms, repeats and webhooks, whose body is the schema admin.Webhook."},
		Security: []object{{"adminToken": []string{}}},
		Paths:    paths,
		Components: object{
			"securitySchemes": object{"adminToken": object{"type": "http", "scheme": "bearer", "bearerFormat": "JWT", "description": "A token with the admin grant."}},
			"responses": object{"Error": object{"content": s.content(&adminpb.Error{}),
				"description": "After 429 or 503 nothing was done, and you can try again. After 504 the call may yet take effect. Any other 4xx is final."}},
			"requestBodies": object{"Webhook": object{"content": s.content(&adminpb.Webhook{})}},
			"schemas":       s.named,
		},
	}
}

func describeOperation(s *schemas, pattern string) object {
	about, ok := operations[pattern]
	if !ok {
		s.t.Fatalf("%s has no line in operations", pattern)
	}
	var list []object
	add := func(name, in string, required bool) {
		list = append(list, object{"name": name, "in": in, "required": required, "description": parameters[name], "schema": object{"type": "string"}})
	}
	for _, match := range regexp.MustCompile(`{(\w+)}`).FindAllStringSubmatch(pattern, -1) {
		add(match[1], "path", true)
	}
	if option := routes[pattern].option; option != "" {
		add(option, "query", option == "room")
	}
	if !strings.HasPrefix(pattern, "GET") && strings.Contains(pattern, "/v1/rooms") {
		add(keyHeader, "header", false)
		add(firstTriedHeader, "header", false)
	}
	operation := object{"operationId": about.id, "summary": about.summary, "parameters": list, "responses": object{
		"200":     object{"description": "Done.", "content": s.content(routes[pattern].answer)},
		"default": object{"$ref": "#/components/responses/Error"},
	}}
	if about.body != nil {
		operation["requestBody"] = object{"required": true, "content": s.content(about.body)}
	}
	return operation
}

// schemas turns messages into JSON schemas of what protojson reads and writes.
type schemas struct {
	t       *testing.T
	named   object
	sources map[string]linker.File
}

func (s *schemas) content(m proto.Message) object {
	return object{"application/json": object{"schema": s.message(m.ProtoReflect().Descriptor())}}
}

func (s *schemas) message(m protoreflect.MessageDescriptor) object {
	switch m.FullName() {
	case "google.protobuf.Timestamp":
		return object{"type": "string", "format": "date-time"}
	case "google.protobuf.Struct":
		return object{"type": "object", "additionalProperties": object{"type": []string{"string", "null"}}}
	}
	name := strings.TrimPrefix(string(m.FullName()), "lantern.")
	if s.named[name] == nil {
		properties := object{}
		s.named[name] = s.commented(m, object{"type": "object", "properties": properties})
		for i := range m.Fields().Len() {
			field := m.Fields().Get(i)
			properties[string(field.Name())] = s.commented(field, s.field(field))
		}
	}
	return object{"$ref": "#/components/schemas/" + name}
}

func (s *schemas) field(f protoreflect.FieldDescriptor) object {
	switch {
	case f.IsMap():
		return object{"type": "object", "additionalProperties": s.value(f.MapValue())}
	case f.IsList():
		return object{"type": "array", "items": s.value(f)}
	}
	return s.value(f)
}

var scalars = map[protoreflect.Kind]object{
	protoreflect.BoolKind:    {"type": "boolean"},
	protoreflect.StringKind:  {"type": "string"},
	protoreflect.BytesKind:   {"type": "string", "contentEncoding": "base64"},
	protoreflect.FloatKind:   {"type": "number"},
	protoreflect.Uint32Kind:  {"type": "integer", "format": "int64"},
	protoreflect.Int64Kind:   {"type": "string", "format": "int64"},
	protoreflect.Uint64Kind:  {"type": "string", "format": "uint64"},
	protoreflect.Fixed64Kind: {"type": "string", "format": "uint64"},
}

func (s *schemas) value(f protoreflect.FieldDescriptor) object {
	switch {
	case f.Message() != nil:
		return s.message(f.Message())
	case f.Enum() != nil:
		var names []protoreflect.Name
		for i := range f.Enum().Values().Len() {
			names = append(names, f.Enum().Values().Get(i).Name())
		}
		return object{"type": "string", "enum": names}
	case scalars[f.Kind()] == nil:
		s.t.Fatalf("%s: add the kind %v to scalars", f.FullName(), f.Kind())
	}
	return maps.Clone(scalars[f.Kind()])
}

// commented adds the comment that d has in its .proto file, which compiled descriptors lack.
func (s *schemas) commented(d protoreflect.Descriptor, schema object) object {
	path := d.ParentFile().Path()
	if s.sources[path] == nil {
		compiler := protocompile.Compiler{SourceInfoMode: protocompile.SourceInfoStandard,
			Resolver: protocompile.WithStandardImports(&protocompile.SourceResolver{ImportPaths: []string{"../../../proto"}})}
		files, err := compiler.Compile(s.t.Context(), path)
		if err != nil {
			s.t.Fatal(err)
		}
		s.sources[path] = files[0]
	}
	file := s.sources[path]
	if words := strings.Fields(file.SourceLocations().ByDescriptor(file.FindDescriptorByName(d.FullName())).LeadingComments); len(words) > 0 {
		schema["description"] = strings.Join(words, " ")
	}
	return schema
}
