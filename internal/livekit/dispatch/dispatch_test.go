package dispatch

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/token"
)

var (
	ownKey  = token.Key{ID: "own", Secret: []byte(strings.Repeat("o", 32))}
	acmeKey = token.Key{ID: "acme", Secret: []byte(strings.Repeat("a", 32)), RoomPrefix: "acme/"}
)

// rig is a gateway whose store mentions the rooms that a test names, to whoever asks, and whose owners offer one job each time.
type rig struct {
	*testing.T
	url      string
	mentions chan string
	// reports has the takes and the ends.
	reports       chan *clusterpb.AgentReport
	retired, gone atomic.Bool
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t, mentions: make(chan string, 8), reports: make(chan *clusterpb.AgentReport, 8)}
	dispatcher := New(t.Context(), Config{Keys: r.keys, Store: r, Command: r.command, Hold: func(*http.Request) func() { return func() {} }})
	server := httptest.NewServer(dispatcher)
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *rig) keys() []token.Key {
	if r.retired.Load() {
		return []token.Key{ownKey}
	}
	return []token.Key{ownKey, acmeKey}
}

func (*rig) Count() int { return 1 }

func (r *rig) Call(_ context.Context, _ int, m *clusterpb.ToStore) (*clusterpb.Reply, error) {
	shard := new(clusterpb.Shard)
	if len(r.mentions) > 0 {
		shard.AgentVacancies = append(shard.AgentVacancies, &clusterpb.AgentVacancy{Room: <-r.mentions, Kind: m.GetInspect().AgentSearches[0].Kind})
	}
	return &clusterpb.Reply{Shard: shard}, nil
}

func (r *rig) command(_ context.Context, m *clusterpb.Command) (*clusterpb.FromWorker, error) {
	answer := &clusterpb.AgentAnswer{State: agents.Starting}
	switch report := m.AgentReport; {
	case report.GetLook() != nil:
		answer.Offers = []*clusterpb.JobOffer{{Dispatch: &adminpb.Dispatch{Id: "AD_1"}, Job: &logpb.Job{Dispatch: "AD_1", Shown: &adminpb.Job{Attempt: 1}}}}
	case report.GetTake() != nil || report.GetLaunch().GetEnded():
		r.reports <- report
	case r.gone.Load():
		answer.State = ""
	}
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_AgentAnswer{AgentAnswer: answer}}, nil
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) dial(key token.Key, grants access.Grants) (*websocket.Conn, error) {
	signed, err := access.Sign(key, access.Claims{RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}, Video: grants})
	r.check(err)
	conn, _, err := websocket.Dial(r.Context(), r.url, &websocket.DialOptions{HTTPHeader: http.Header{"Authorization": {"Bearer " + signed}}}) //nolint:bodyclose // The library does.
	return conn, err
}

type fakeServer struct {
	*rig
	conn *websocket.Conn
	// heard is closed with the connection.
	heard chan *livekitpb.ToAgent
}

// register returns once the dispatcher knows the server's load.
func (r *rig) register(key token.Key, load float32) *fakeServer {
	conn, err := r.dial(key, access.Grants{Agent: true})
	r.check(err)
	s := &fakeServer{r, conn, make(chan *livekitpb.ToAgent, 8)}
	go func() {
		defer close(s.heard)
		for m := new(livekitpb.ToAgent); ; m = new(livekitpb.ToAgent) {
			_, encoded, err := conn.Read(r.Context())
			if err != nil || proto.Unmarshal(encoded, m) != nil {
				return
			}
			s.heard <- m
		}
	}()
	s.say(`register {permission {can_subscribe: true hidden: true}}`)
	s.say(`load {load: %v}`, load)
	s.say(`ping {time_ms: 7}`)
	if registered, pong := receive(r, s.heard), receive(r, s.heard); registered.GetRegistered().GetWorkerId() == "" || pong.GetPong().GetPingTimeMs() != 7 {
		r.Fatalf("a server is told %v and %v", registered, pong)
	}
	return s
}

func (s *fakeServer) say(format string, args ...any) {
	m := new(livekitpb.FromAgent)
	s.check(prototext.Unmarshal(fmt.Appendf(nil, format, args...), m))
	s.check(s.conn.Write(s.Context(), websocket.MessageBinary, session.Encode(m)))
}

// answer takes the next offer, and returns its job.
func (s *fakeServer) answer(fields string) *livekitpb.Job {
	job := receive(s.rig, s.heard).GetOffer().GetJob()
	s.say(`availability {job_id: %q %s}`, job.GetId(), fields)
	return job
}

func receive[T any](r *rig, from <-chan T) (next T) {
	r.Helper()
	select {
	case next = <-from:
	case <-time.After(time.Minute):
		r.Fatal("nothing has come")
	}
	return next
}

func TestAJobGoesToTheLeastLoadedServerThatAcceptsIt(t *testing.T) {
	r := newRig(t)
	busy, idle, full := r.register(acmeKey, 0.5), r.register(ownKey, 0.1), r.register(ownKey, 0)
	full.say(`load {status: 1}`)
	full.say(`ping {}`)
	receive(r, full.heard)
	r.mentions <- "acme/1"
	idle.answer(`available: false`)
	job := busy.answer(`available: true identity: "scribe" attributes {key: "language" value: "de"}`)
	taken := receive(r, r.reports).GetTake().GetJob()
	claims, err := access.Verify(r.keys(), receive(r, busy.heard).GetAssignment().GetToken(), time.Now())
	r.check(err)
	got := fmt.Sprintln(claims.Subject, claims.Video.Room, claims.RoomPrefix, claims.Attributes["language"], claims.Video.Hidden, *claims.Video.CanPublish, claims.Video.Agent)
	if got != "scribe acme/1 acme/ de true false false\n" || claims.Job != taken.Holder || taken.Shown.Identity != "scribe" || len(full.heard) > 0 {
		t.Errorf("the token has %s, for the job %v", got, taken)
	}
	r.gone.Store(true)
	if told := receive(r, busy.heard); told.GetTermination().GetJobId() != job.Id {
		t.Errorf("once the job is gone, its server is told %v", told)
	}
}

func TestAJobThatCannotStartIsEndedWithItsCause(t *testing.T) {
	r := newRig(t)
	s := r.register(ownKey, 0)
	for i, c := range []struct{ answer, update, problem string }{
		{`terminate: true`, "", ""},
		{`available: true identity: "lantern.recorder:1"`, "", "reserved"},
		{`available: true attributes {key: "livekit.name"}`, "", "may not begin"},
		{`available: true`, `status: JS_FAILED error: "no model"`, "no model"},
		{`available: true`, `status: JS_SUCCESS`, ""},
	} {
		r.mentions <- fmt.Sprint("room", i)
		job := s.answer(c.answer)
		receive(r, r.reports)
		if c.update != "" {
			receive(r, s.heard)
			s.say(`job_update {job_id: %q %s}`, job.Id, c.update)
		}
		if end := receive(r, r.reports).GetLaunch(); !strings.Contains(end.GetProblem(), c.problem) || (end.GetProblem() == "") != (c.problem == "") {
			t.Errorf("%+v ends as %v", c, end)
		}
	}
}

func TestAServerGetsOnlyItsKeysRoomsAndOnlyWhileThatLasts(t *testing.T) {
	r := newRig(t)
	for _, grants := range []access.Grants{{}, {Agent: true, Room: "acme/1", RoomJoin: true}} {
		if _, err := r.dial(acmeKey, grants); err == nil || !strings.Contains(err.Error(), "401") {
			t.Errorf("a token with %+v gets %v", grants, err)
		}
	}
	s := r.register(acmeKey, 0)
	r.mentions <- "zeta/1"
	r.mentions <- "acme/1"
	s.say(`simulate {room {name: "zeta/2"}}`)
	offered := s.answer(`available: false`).Room.Name
	s.say(`simulate {room {name: "acme/2"}}`)
	offered += " " + s.answer(`available: true`).Room.Name
	signed := receive(r, s.heard).GetAssignment().GetToken()
	if _, err := access.Verify(r.keys(), signed, time.Now()); offered != "acme/1 acme/2" || err != nil {
		t.Errorf("the server is offered %s: %v", offered, err)
	}
	r.retired.Store(true)
	if _, err := access.Verify(r.keys(), signed, time.Now()); err == nil {
		t.Error("the token of its job outlasts its key")
	}
	if more := receive(r, s.heard); more != nil {
		t.Errorf("the server of a retired key is told %v", more)
	}
}
