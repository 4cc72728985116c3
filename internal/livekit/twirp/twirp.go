// Package twirp serves the calls of LiveKit's server libraries. Each becomes one or more of
// the admin API's, which has all the rules. Only what LiveKit's tokens allow is decided by a service.
package twirp

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/bearer"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/token"
)

const (
	maxBody                = 128 << 10
	jsonType, protobufType = "application/json", "application/protobuf"
)

// Config is what the services need of its gateway.
type Config struct {
	Keys func() []token.Key
	// API is the admin API.
	API http.Handler
	// Services are by their names, such as RoomService.
	Services map[string]Service
}

// Service has its methods by their names.
type Service map[string]Method

// Method answers one kind of call.
type Method func(c *Call, decode func(proto.Message) error) (proto.Message, error)

// Taking returns the method that passes a call's body to handle.
func Taking[Body any](handle func(*Call, *Body) (proto.Message, error)) Method {
	return func(c *Call, decode func(proto.Message) error) (proto.Message, error) {
		body := new(Body)
		if err := decode(any(body).(proto.Message)); err != nil {
			return nil, Refuse("malformed", "the body is not what this call takes: %v", err)
		}
		return handle(c, body)
	}
}

// Handler serves everything under /twirp/.
func Handler(cfg Config) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		contentType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
		answer, err := cfg.serve(r, contentType)
		status := http.StatusOK
		if err != nil {
			failed := explain(err)
			answer, _ = json.Marshal(failed) // Strings always encode.
			status, contentType = statuses[failed.Code], jsonType
		}
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(status)
		_, _ = w.Write(answer)
	})
}

func (cfg Config) serve(r *http.Request, contentType string) ([]byte, error) {
	service, method, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/twirp/livekit."), "/")
	handle := cfg.Services[service][method]
	switch {
	case handle == nil:
		return nil, Refuse("unimplemented", "lantern does not implement %.200q", strings.TrimPrefix(r.URL.Path, "/twirp/"))
	case r.Method != http.MethodPost || contentType != jsonType && contentType != protobufType:
		return nil, Refuse("bad_route", "a call is a POST of %s or %s", jsonType, protobufType)
	}
	claims, err := access.Verify(cfg.Keys(), bearer.Token(r), time.Now())
	if err != nil {
		return nil, Refuse("unauthenticated", "%v", err)
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBody+1))
	if err != nil || len(body) > maxBody {
		return nil, Refuse("malformed", "the body was cut short, or is over %d bytes", maxBody)
	}
	decode, encode := proto.Unmarshal, proto.Marshal
	if contentType == jsonType {
		decode, encode = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal, protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal
	}
	answer, err := handle(NewCall(cfg.API, r, claims), func(m proto.Message) error { return decode(body, m) })
	if err != nil {
		return nil, err
	}
	return encode(answer)
}

// failure is an error as Twirp sends it.
type failure struct {
	Code    string `json:"code"`
	Message string `json:"msg"`
}

func (f *failure) Error() string { return f.Message }

// Refuse returns an error with one of Twirp's codes.
func Refuse(code, format string, args ...any) error {
	return &failure{code, fmt.Sprintf(format, args...)}
}

var statuses = map[string]int{
	"invalid_argument": http.StatusBadRequest, "malformed": http.StatusBadRequest, "unauthenticated": http.StatusUnauthorized,
	"permission_denied": http.StatusForbidden, "not_found": http.StatusNotFound, "bad_route": http.StatusNotFound,
	"deadline_exceeded": http.StatusRequestTimeout, "failed_precondition": http.StatusPreconditionFailed, "resource_exhausted": http.StatusTooManyRequests,
	"internal": http.StatusInternalServerError, "unimplemented": http.StatusNotImplemented, "unavailable": http.StatusServiceUnavailable,
}

// codes has Twirp's for each status of the admin API. A change that is pending has passed its deadline, and may yet take effect.
var codes = map[int]string{
	http.StatusBadRequest: "invalid_argument", http.StatusRequestEntityTooLarge: "invalid_argument", http.StatusForbidden: "permission_denied",
	http.StatusNotFound: "not_found", http.StatusTooManyRequests: "resource_exhausted", http.StatusServiceUnavailable: "unavailable",
	http.StatusGatewayTimeout: "deadline_exceeded",
}

func explain(err error) *failure {
	if failed, ok := errors.AsType[*failure](err); ok {
		return failed
	}
	refused, _ := errors.AsType[*admin.Error](err)
	return &failure{cmp.Or(codes[cmp.Or(refused, &admin.Error{}).Status], "internal"), err.Error()}
}

// Final reports whether an error is a refusal that another try would not change.
func Final(err error) bool {
	return err != nil && slices.Contains([]string{"invalid_argument", "permission_denied", "unimplemented"}, explain(err).Code)
}

// NotFound reports whether an error has that code.
func NotFound(err error) bool { return err != nil && explain(err).Code == "not_found" }
