// Package admin is the admin API, JSON over HTTP, and a client for it. Reads
// go to the store, and changes go through the room's owner into its log.
package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const (
	maxBody     = 128 << 10
	callTimeout = 10 * time.Second
)

// Error is a failed call.
type Error struct {
	Status        int
	Code, Message string
}

func (e *Error) Error() string { return e.Message }

// The errors that Config.Command may return, besides those of the store.
var (
	ErrNoRoom  = &Error{http.StatusNotFound, "not_found", "there is no such room"}
	ErrPending = &Error{http.StatusGatewayTimeout, "pending", "the change is undecided, and may still take effect"}
)

var statuses = map[signalpb.Error_Code]int{
	signalpb.Error_CODE_UNAUTHENTICATED: http.StatusUnauthorized,
	signalpb.Error_CODE_FORBIDDEN:       http.StatusForbidden,
	signalpb.Error_CODE_NOT_FOUND:       http.StatusNotFound,
	signalpb.Error_CODE_GONE:            http.StatusNotFound,
	signalpb.Error_CODE_LIMIT:           http.StatusRequestEntityTooLarge,
	signalpb.Error_CODE_UNAVAILABLE:     http.StatusServiceUnavailable,
	signalpb.Error_CODE_FULL:            http.StatusServiceUnavailable,
}

func refusal(code signalpb.Error_Code, format string, args ...any) *Error {
	status, known := statuses[code]
	if !known {
		status = http.StatusBadRequest
	}
	return &Error{status, Word(code), fmt.Sprintf(format, args...)}
}

// Word turns an enum value such as CODE_NOT_FOUND into not_found.
func Word(value fmt.Stringer) string {
	_, word, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(word)
}

var calls = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "lantern_gateway_admin_calls_total", Help: "Admin API calls, by route and outcome.",
}, []string{"route", "code"})

// Config is what the API needs of its gateway.
type Config struct {
	Gateway string
	Store   *shards.Set
	Verify  func(signed string) (token.Claims, error)
	// Command has a room's owner decide a change, and returns the event.
	Command func(context.Context, *clusterpb.Command) (*signalpb.Event, error)
}

// call is one authenticated request.
type call struct {
	Config
	*http.Request
	claims token.Claims
	room   string
}

// Handler serves the API under /v1/.
func Handler(cfg Config) http.Handler {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]func(*call) (proto.Message, error){
		"GET /v1/status":                    (*call).status,
		"GET /v1/workers":                   (*call).listWorkers,
		"PUT /v1/workers/{worker}/drain":    (*call).drain,
		"DELETE /v1/workers/{worker}/drain": (*call).drain,

		"GET /v1/rooms":            (*call).listRooms,
		"POST /v1/rooms":           (*call).createRoom,
		"GET /v1/rooms/{room}":     (*call).showRoom,
		"GET /v1/rooms/{room}/log": (*call).readLog,

		"DELETE /v1/rooms/{room}":                                   (*call).endRoom,
		"PUT /v1/rooms/{room}/metadata":                             (*call).setMetadata,
		"POST /v1/rooms/{room}/messages":                            (*call).sendMessage,
		"POST /v1/rooms/{room}/tracks/{track}/mute":                 (*call).mute,
		"DELETE /v1/rooms/{room}/participants/{identity}":           (*call).remove,
		"PATCH /v1/rooms/{room}/participants/{identity}/attributes": (*call).setAttributes,

		"/v1/": (*call).unknown,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { serve(cfg, handle, w, r) })
	}
	return mux
}

func serve(cfg Config, handle func(*call) (proto.Message, error), w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	c := &call{Config: cfg, Request: r.WithContext(ctx)}
	var body proto.Message
	err := c.authenticate()
	admitted := err == nil
	if admitted {
		body, err = handle(c)
	}

	status, code := http.StatusOK, "ok"
	if err != nil {
		failed := explain(err)
		status, code = failed.Status, failed.Code
		body = &adminpb.Error{Code: code, Message: strings.ToValidUTF8(failed.Message, "?")}
	}
	calls.WithLabelValues(r.Pattern, code).Inc()
	if admitted && r.Method != http.MethodGet {
		slog.Info("admin call", "method", r.Method, "path", r.URL.Path, "by", c.claims.Identity, "remote", r.RemoteAddr, "outcome", code)
	}
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(JSON(body))
}

func explain(err error) *Error {
	if failed, ok := errors.AsType[*Error](err); ok {
		return failed
	}
	if errors.Is(err, shards.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) {
		return refusal(signalpb.Error_CODE_UNAVAILABLE, "%v", shards.ErrUnavailable)
	}
	return &Error{http.StatusInternalServerError, "internal", err.Error()}
}

func (c *call) authenticate() (err error) {
	scheme, signed, _ := strings.Cut(c.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return refusal(signalpb.Error_CODE_UNAUTHENTICATED, "send an admin token as \"Authorization: Bearer TOKEN\"")
	}
	if c.claims, err = c.Verify(strings.TrimSpace(signed)); err != nil {
		return refusal(signalpb.Error_CODE_UNAUTHENTICATED, "%v", err)
	}
	if !c.claims.Grants.Admin {
		return refusal(signalpb.Error_CODE_FORBIDDEN, "the token lacks the admin grant")
	}
	if c.Pattern == "POST /v1/rooms" {
		return nil // The room is in the body.
	}
	if name := c.PathValue("room"); name != "" {
		return c.enter(name)
	}
	return c.allow("")
}

// enter makes the call one about a room.
func (c *call) enter(name string) error {
	if err := room.CheckName(name); err != nil {
		return refusal(signalpb.Error_CODE_INVALID, "%v", err)
	}
	c.room = name
	return c.allow(name)
}

func (c *call) allow(name string) error {
	if c.claims.Room != "" && c.claims.Room != name {
		return refusal(signalpb.Error_CODE_FORBIDDEN, "the token is only for the room %q", c.claims.Room)
	}
	return nil
}

func (c *call) unknown() (proto.Message, error) {
	return nil, refusal(signalpb.Error_CODE_NOT_FOUND, "the API has no %s %s", c.Method, c.URL.Path)
}

// decode reads the body as JSON whatever its Content-Type, so that curl -d works.
func (c *call) decode(m proto.Message) error {
	body, err := io.ReadAll(io.LimitReader(c.Body, maxBody+1))
	if len(body) > maxBody {
		return refusal(signalpb.Error_CODE_LIMIT, "the body may be %d bytes at most", maxBody)
	}
	if err == nil {
		err = protojson.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), m)
	}
	if err != nil {
		return refusal(signalpb.Error_CODE_INVALID, "the body is not the JSON that this call takes: %v", err)
	}
	return nil
}
