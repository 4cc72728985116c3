// Package admin is the admin API, JSON over HTTP, and a client for it. Reads
// go to the store, and changes go through the room's owner into its log.
package admin

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/bearer"
	"github.com/lanternwork/lantern/internal/names"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const (
	callTimeout = 10 * time.Second
	// anyOther is the pattern of the calls that the API does not have.
	anyOther = "/v1/"
)

var calls = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "lantern_gateway_admin_calls_total", Help: "Admin API calls, by route and outcome.",
}, []string{"route", "code"})

// Config is what the API needs of its gateway.
type Config struct {
	Gateway string
	Store   *shards.Set
	Verify  func(signed string) (token.Claims, error)
	// Trust hears of each request that has a valid token.
	Trust func(*http.Request)
	// Command has a room's owner decide a change or inspect the room, and returns its answer.
	// A call with an idempotency key has a Try, which it brings up to date.
	Command func(context.Context, *clusterpb.Command, *Try) (*clusterpb.FromWorker, error)
	// Sealer keeps streams' URLs, which hold their keys, from workers and the store.
	Sealer replica.Sealer
}

// call is one authenticated request.
type call struct {
	Config
	*http.Request
	route   route
	rooms   *roomReader
	answers *answers
	// inspections lets the calls for a room share one question to its owner.
	inspections *singleflight.Group
	claims      token.Claims
	query       url.Values
	room        string
	// meetingID is set by submit, to that of the meeting which a command has made or found.
	meetingID uint64
	// try is set by submit, if the call has an idempotency key.
	try *Try
	// body is set by decode, from rawBody.
	body    proto.Message
	rawBody []byte
	// answer is set by encodeInTurn, with what to call once it has been written.
	answer  []byte
	written func()
}

// Handler serves the API under /v1/.
func Handler(cfg Config) http.Handler {
	mux, rooms, answers, inspections := http.NewServeMux(), newRoomReader(cfg.read, cfg.clock), new(answers), new(singleflight.Group)
	add := func(pattern string, target route) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			serve(&call{Config: cfg, Request: r, route: target, rooms: rooms, answers: answers, inspections: inspections}, w)
		})
	}
	for pattern, target := range routes {
		add(pattern, target)
	}
	add(anyOther, route{handle: (*call).unknown})
	return mux
}

func serve(c *call, w http.ResponseWriter) {
	ctx, cancel := context.WithTimeout(c.Context(), callTimeout)
	defer cancel()
	c.Request = c.WithContext(ctx)
	var body proto.Message
	err := c.authenticate()
	admitted := err == nil
	if admitted {
		c.Trust(c.Request)
		body, err = c.route.handle(c)
	}

	status, code := http.StatusOK, "ok"
	if err != nil {
		failed := explain(err)
		status, code = failed.Status, failed.Code
		described := &adminpb.Error{Code: code, Message: strings.ToValidUTF8(failed.Message, "?")}
		body = described
		if date := c.firstTried(); status == http.StatusGatewayTimeout && date != "" {
			described.FirstTried = &date
			w.Header().Set(firstTriedHeader, date)
		}
		if failed.RetryAfter > 0 {
			w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(failed.RetryAfter.Seconds()))))
		}
	}
	calls.WithLabelValues(c.Pattern, code).Inc()
	if admitted && c.Method != http.MethodGet && c.URL.Path != ReportPath {
		slog.Info("admin call", "method", c.Method, "path", c.target(), "by", c.claims.Identity,
			"remote", c.RemoteAddr, "forwarded_for", strings.Join(c.Header.Values("X-Forwarded-For"), ", "), "outcome", code)
	}
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	contentType := "application/json"
	switch {
	case c.answer != nil:
		defer c.written()
	case err == nil && c.takesBinary():
		contentType = binaryType
		c.answer, _ = proto.Marshal(body) // It fails only as JSON would.
	default:
		c.answer = JSON(body)
	}
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	_, _ = w.Write(c.answer)
}

// encodeInTurn ends a handler whose answer grows with the room.
func (c *call) encodeInTurn(m proto.Message) (err error) {
	c.answer, c.written, err = c.answers.encode(c.Context(), c.room, m)
	return err
}

// identify sets the call's claims, which are an administrator's unless it fails.
func (c *call) identify() (err error) {
	if local, ok := c.Context().Value(localCaller{}).(Local); ok {
		c.claims = token.Claims{AllRooms: true, RoomPrefix: local.RoomPrefix, Identity: local.By, Grants: token.Grants{Admin: true}}
		return nil
	}
	signed := bearer.Token(c.Request)
	if signed == "" {
		return refusal(signalpb.Error_CODE_UNAUTHENTICATED, "send an admin token as \"Authorization: Bearer TOKEN\"")
	}
	if c.claims, err = c.Verify(signed); err != nil {
		return refusal(signalpb.Error_CODE_UNAUTHENTICATED, "%v", err)
	}
	if !c.claims.Grants.Admin {
		return refusal(signalpb.Error_CODE_FORBIDDEN, "the token lacks the admin grant")
	}
	return nil
}

func (c *call) authenticate() error {
	if err := c.identify(); err != nil {
		return err
	}
	if c.Pattern == anyOther {
		return c.allow("")
	}
	if err := c.resolveNames(); err != nil {
		return err
	}
	if c.Pattern == "POST /v1/rooms" {
		return nil // The room is in the body.
	}
	if name := cmp.Or(c.PathValue("room"), c.query.Get("room")); name != "" || c.route.option == "room" {
		return c.enter(name)
	}
	if c.claims.RoomPrefix != "" && !listsRooms[c.Pattern] {
		return refusal(signalpb.Error_CODE_FORBIDDEN, "the token's key is only for rooms whose names begin with %q", c.claims.RoomPrefix)
	}
	return c.allow("")
}

// listsRooms has the routes about no one room that a key with a prefix may use. They leave out what it may not see.
var listsRooms = map[string]bool{"GET /v1/rooms": true, "GET /v1/saved-rooms": true}

func (c *call) maySee(room string) bool { return strings.HasPrefix(room, c.claims.RoomPrefix) }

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
	if err := names.CheckPrefix(c.claims.RoomPrefix, name); err != nil {
		return refusal(signalpb.Error_CODE_FORBIDDEN, "%v", err)
	}
	return nil
}

func (c *call) unknown() (proto.Message, error) {
	if c.Method == http.MethodGet && strings.Contains(c.URL.Path, "/recordings") {
		return nil, refusal(signalpb.Error_CODE_NOT_FOUND, "recordings are read with GET /v1/recordings?room=ROOM and GET /v1/recordings/ID?room=ROOM")
	}
	return nil, refusal(signalpb.Error_CODE_NOT_FOUND, "the API has no %s %s", c.Method, c.URL.Path)
}
