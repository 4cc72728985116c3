package dispatch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/token"
)

const (
	maxMessage = 256 << 10
	// A server is pinged once in pingGap. It gets no job while it has been silent for stalled, and is dropped after deadAfter.
	pingGap, stalled, deadAfter = 500 * time.Millisecond, 1500 * time.Millisecond, 30 * time.Second
	// answerTimeout is how long a server may take to register, or to decide on a job.
	answerTimeout = 10 * time.Second
	// maxLaunches is how many jobs a server may be deciding on or starting at once.
	maxLaunches = 32
	// declinedFor is how long a server is not asked again about a job that it has declined.
	declinedFor = 30 * time.Second
	// loadOfJob is added to a server's load for each job since it last stated that, so that a burst is spread.
	loadOfJob = 0.05
)

type kind struct{ agent, deployment, jobType string }

func (k kind) message() *clusterpb.AgentKind {
	return &clusterpb.AgentKind{Agent: k.agent, Deployment: k.deployment, Type: k.jobType}
}

// server is the connection of an agent's server, which LiveKit calls a worker.
type server struct {
	ctx    context.Context
	hangUp context.CancelCauseFunc
	conn   *websocket.Conn
	id     string
	kind   kind
	// key signed its token. It signs those of its bots too, so that none can first join once the key has been removed.
	key token.Key
	// permission is what its bots get.
	permission *livekitpb.ParticipantPermission

	mu    sync.Mutex
	heard time.Time
	full  bool
	load  float32
	// launches has, by their ids, the jobs that it is deciding on or starting. Each gets the messages about it.
	launches map[string]chan *livekitpb.FromAgent
	declined map[jobKey]time.Time
}

// register takes a connection's first message.
func register(ctx context.Context, conn *websocket.Conn, key token.Key) (*server, error) {
	conn.SetReadLimit(maxMessage)
	s := &server{conn: conn, id: "AW_" + rand.Text()[:12], key: key, heard: time.Now(), launches: map[string]chan *livekitpb.FromAgent{}, declined: map[jobKey]time.Time{}}
	patient, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	first, err := s.read(patient)
	wish := first.GetRegister()
	s.kind, s.permission = kind{wish.GetAgentName(), wish.GetDeployment(), model.JobTypes[wish.GetType()]}, wish.GetPermission()
	switch {
	case err != nil:
		return nil, err
	case wish == nil:
		return nil, errors.New("its first message is no registration")
	case s.kind.jobType == "":
		return nil, fmt.Errorf("the type of job %d is unknown", wish.GetType())
	case len(s.kind.agent) > agents.MaxName || len(s.kind.deployment) > agents.MaxName:
		return nil, fmt.Errorf("the name of an agent, or of its deployment, has up to %d bytes", agents.MaxName)
	case s.permission == nil:
		s.permission = &livekitpb.ParticipantPermission{CanPublish: true, CanSubscribe: true, CanPublishData: true, CanUpdateMetadata: true}
	}
	s.ctx, s.hangUp = context.WithCancelCause(ctx)
	s.send(&livekitpb.ToAgent{Kind: &livekitpb.ToAgent_Registered_{Registered: &livekitpb.ToAgent_Registered{WorkerId: s.id, Server: model.Server()}}})
	return s, nil
}

func (s *server) read(ctx context.Context) (*livekitpb.FromAgent, error) {
	_, encoded, err := s.conn.Read(ctx)
	if err != nil {
		return nil, err
	}
	m := new(livekitpb.FromAgent)
	return m, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, m)
}

// send blocks for no longer than watch lets a server be silent.
func (s *server) send(m *livekitpb.ToAgent) {
	if err := s.conn.Write(s.ctx, websocket.MessageBinary, session.Encode(m)); err != nil {
		s.hangUp(err)
	}
}

// listen returns why the connection has ended. It ignores what it does not know, such as the list of a server's jobs, which the rooms have.
func (s *server) listen(simulate func(*server, *livekitpb.FromAgent_Simulate)) error {
	for {
		m, err := s.read(s.ctx)
		if err != nil {
			s.hangUp(err)
			return context.Cause(s.ctx)
		}
		switch kind := m.GetKind().(type) {
		case *livekitpb.FromAgent_Availability_:
			s.pass(kind.Availability.GetJobId(), m)
		case *livekitpb.FromAgent_JobUpdate_:
			s.pass(kind.JobUpdate.GetJobId(), m)
		case *livekitpb.FromAgent_Load_:
			s.noteLoad(kind.Load)
		case *livekitpb.FromAgent_Ping_:
			s.send(&livekitpb.ToAgent{Kind: &livekitpb.ToAgent_Pong{Pong: &livekitpb.Pong{PingTimeMs: kind.Ping.GetTimeMs(), TimeMs: time.Now().UnixMilli()}}})
		case *livekitpb.FromAgent_Simulate_:
			simulate(s, kind.Simulate)
		}
	}
}

// watch pings the server, and hangs up once it is dead or check fails.
func (s *server) watch(check func() error) {
	for sleep(s.ctx, pingGap) {
		ctx, cancel := context.WithTimeout(s.ctx, deadAfter)
		err := errors.Join(check(), s.conn.Ping(ctx))
		cancel()
		if err != nil {
			s.hangUp(err)
		}
		s.mu.Lock()
		s.heard = time.Now()
		maps.DeleteFunc(s.declined, func(_ jobKey, at time.Time) bool { return time.Since(at) > declinedFor })
		s.mu.Unlock()
	}
}

func (s *server) noteLoad(m *livekitpb.FromAgent_Load) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.load = m.GetLoad()
	if m.Status != nil {
		s.full = m.GetStatus() != 0
	}
}

func (s *server) pass(job string, m *livekitpb.FromAgent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case s.launches[job] <- m:
	default:
	}
}

// responsive reports whether the server answers its pings.
func (s *server) responsive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ctx.Err() == nil && time.Since(s.heard) < stalled
}

func (s *server) free() bool {
	responsive := s.responsive()
	s.mu.Lock()
	defer s.mu.Unlock()
	return responsive && !s.full && len(s.launches) < maxLaunches
}

// serves reports whether the server may be told of a room's jobs for a kind of agent.
func (s *server) serves(room string, k kind) bool {
	return k == s.kind && strings.HasPrefix(room, s.key.RoomPrefix)
}

// bid returns the server's load, unless it has declined a job.
func (s *server) bid(job jobKey) (load float32, willing bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, declined := s.declined[job]
	return s.load, !declined
}

func (s *server) decline(job jobKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.declined[job] = time.Now()
}

// follow returns the messages about a job, until done is called.
func (s *server) follow(job string) (news <-chan *livekitpb.FromAgent, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.launches[job] = make(chan *livekitpb.FromAgent, 4)
	s.load += loadOfJob
	return s.launches[job], func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.launches, job)
	}
}

// offer returns the server's answer, or nil if it gives none.
func (s *server) offer(job *livekitpb.Job, news <-chan *livekitpb.FromAgent) *livekitpb.FromAgent_Availability {
	s.send(&livekitpb.ToAgent{Kind: &livekitpb.ToAgent_Offer_{Offer: &livekitpb.ToAgent_Offer{Job: job}}})
	for began := time.Now(); s.responsive() && time.Since(began) < answerTimeout; {
		select {
		case m := <-news:
			return m.GetAvailability()
		case <-s.ctx.Done():
		case <-time.After(pingGap / 2):
		}
	}
	return nil
}
