// Package rtc serves LiveKit's clients at /rtc.
//
// For each client a gateway runs a call, which is to the room what one of our own clients would be: it has a session, follows
// the feed, publishes, and fills slots. Media goes between the client and the room's owner, through a relay if the cluster has one.
// DTLS is passed on to the gateway, so that data channels outlast workers. A call moves to whichever gateway its client resumes at.
package rtc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/refusedjoins"
	"github.com/lanternwork/lantern/internal/gateway/session"
	websocket "github.com/lanternwork/lantern/internal/gateway/socket"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const (
	// joinTimeout is mostly for the waiting room. It is within the minute that proxies allow a response.
	joinTimeout = 45 * time.Second
	// Only notedRefusals a second are kept for refusalMemory, or logged if they are not a join's.
	notedRefusals, refusalMemory = 100, 5 * time.Second
	// A stopping gateway sends one client away in each evictionGap, but takes no longer than evictionSpread over it.
	evictionGap, evictionSpread = 2 * time.Millisecond, time.Second
	// It looks every stopPoll whether they have gone, and at last gives its sockets lastWordsWait to run empty.
	stopPoll, lastWordsWait = 10 * time.Millisecond, time.Second
)

// Config is the rest of the gateway.
type Config struct {
	// Keys returns the token keys, of which the first signs.
	Keys   func() []token.Key
	Opener func(*http.Request) delegate.Opener
	// Sealer encrypts under a key that all gateways have.
	Sealer interface {
		Seal(plain, context []byte) []byte
		Open(sealed, context []byte) ([]byte, error)
		SealingKeyID() string
	}
	// Prepare gives a room that has no meeting the settings of a token that joins it.
	Prepare func(*http.Request, access.Claims) error
	// Version returns the cluster version that a room's shard is known to have committed.
	Version func(room string) uint32
	// Isolated reports that other gateways reach the store, and this one does not.
	Isolated func() bool
	// CutOff reports that this gateway sends a room's clients away, since another may reach its shard.
	CutOff func(room string) bool
	// AllBlind is the store's word that no gateway reaches any worker.
	AllBlind func() bool
	// JobLost reports that a room has no job with a holder.
	JobLost func(room string, holder uint64) bool
	// Hold counts a request's connection as a client's, until it is closed.
	Hold func(*http.Request) (closed func())
	// Task returns a function that has serve called soon, in one of a room's turns, and never waits for it.
	Task func(room string, serve func()) (wake func())
	// Sockets is shared with the gateway's other clients.
	Sockets *websocket.Budget
}

// Server has a gateway's calls.
type Server struct {
	Config
	dtls         *handshake.Server
	noteLimit    *rate.Limiter
	refusedJoins *refusedjoins.Tally
	// refusals has the errors of recent joins, by token.
	refusals sync.Map
	people   people
	packets  packets
	// listeners has each open socket's as a key.
	listeners sync.Map

	mu sync.Mutex
	// calls has the newest of those that are running for each participant's sid.
	calls    map[string]*runner
	running  map[*runner]bool
	stopping bool
}

// NewServer makes the certificate that all of the gateway's calls use.
func NewServer(cfg Config) (*Server, error) {
	dtls, err := newDTLS()
	return &Server{
		Config: cfg, dtls: dtls, noteLimit: rate.NewLimiter(notedRefusals, notedRefusals), refusedJoins: refusedjoins.New(refusedjoins.LiveKit),
		calls: map[string]*runner{}, running: map[*runner]bool{},
	}, err
}

func newDTLS() (*handshake.Server, error) {
	return handshake.NewServer(func() func() { return func() {} })
}

// Register adds /rtc and what lies under it.
func (s *Server) Register(mux *http.ServeMux) {
	for _, path := range []string{"/rtc", "/rtc/v1"} {
		mux.HandleFunc("GET "+path, answer(s.connect))
		mux.HandleFunc("GET "+path+"/validate", answer(s.validate))
	}
}

// answer lets any origin call, since no cookie counts here. A handler that returns an error has written nothing.
func answer(handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if err := handle(w, r); err != nil {
			http.Error(w, err.Error(), status(err))
		}
	}
}

// status is 401 or 403 for all that another attempt would not change, since clients show the message only with those.
func status(err error) int {
	refused, _ := errors.AsType[*delegate.RefusedError](err)
	switch {
	case refused == nil:
		return http.StatusServiceUnavailable
	case refused.Why.GetCode() == signalpb.Error_CODE_UNAUTHENTICATED:
		return http.StatusUnauthorized
	case passing(refused.Why):
		return http.StatusServiceUnavailable
	}
	return http.StatusForbidden
}

// passing reports that a join may succeed after a refusal, or after the end of a session.
func passing(why *signalpb.Error) bool {
	codes := []signalpb.Error_Code{signalpb.Error_CODE_UNAVAILABLE, signalpb.Error_CODE_FULL, signalpb.Error_CODE_RESUME, signalpb.Error_CODE_REJOIN}
	return why.GetRetryAfterMs() != 0 || slices.Contains(codes, why.GetCode())
}

func refuse(code signalpb.Error_Code, format string, args ...any) error {
	return &delegate.RefusedError{Why: session.Failure(code, format, args...)}
}

// validate tells a client why it could not connect, since a browser hides the answer to a WebSocket's request.
func (s *Server) validate(w http.ResponseWriter, r *http.Request) error {
	h, err := s.readHello(r)
	if err != nil {
		return err
	}
	if earlier, found := s.refusals.LoadAndDelete(h.signed); found {
		return earlier.(error)
	}
	_, _ = io.WriteString(w, "success")
	return nil
}

func (s *Server) connect(w http.ResponseWriter, r *http.Request) error {
	h, err := s.readHello(r)
	switch {
	case err != nil:
		s.noteRefusedJoin(access.Claims{}, err)
		return err
	// A join replaces whoever has that identity, so a link preview must not make one.
	case r.Header.Get("Sec-WebSocket-Key") == "":
		return refuse(signalpb.Error_CODE_INVALID, "this URL takes a WebSocket")
	case !s.Sockets.Reserve(h.claims.Video.Room, h.size):
		err := refuse(signalpb.Error_CODE_UNAVAILABLE, "too many large requests for this room are waiting at the gateway")
		s.noteRefusedJoin(h.claims, err)
		return err
	}
	defer s.Sockets.Release(h.claims.Video.Room, h.size)
	if h.GetResume() {
		s.resume(w, r, h)
		return nil
	}
	c, err := s.join(r, h)
	if err != nil {
		s.noteRefusedJoin(h.claims, err)
		if s.noteLimit.Allow() {
			s.refusals.Store(h.signed, err)
			time.AfterFunc(refusalMemory, func() { s.refusals.Delete(h.signed) })
		}
		return err
	}
	if l := s.accept(w, r, h); l != nil {
		s.run(c, l, func() { c.welcome(l.socket) })
	} else {
		s.run(c, nil, func() { c.welcome(nil) })
	}
	return nil
}

func (s *Server) noteRefusedJoin(who access.Claims, why error) {
	if code := delegate.Code(why); s.refusedJoins.Add(code) {
		slog.Warn("join refused", "protocol", "livekit", "room", who.Video.Room, "identity", who.Subject, "code", enum.Word(code), "why", why)
	}
}

// resume goes on with a call that is here, or else takes it over. A client whose call can be neither must join again.
func (s *Server) resume(w http.ResponseWriter, r *http.Request, h *hello) {
	l := s.accept(w, r, h)
	if l == nil {
		return
	}
	sock := l.socket
	s.mu.Lock()
	c := s.calls[h.GetParticipantSid()]
	s.mu.Unlock()
	hers := c != nil && c.hello.claims.Subject == h.claims.Subject && c.hello.claims.Video.Room == h.claims.Video.Room
	if hers && c.do(func() { c.resume(sock, h) }) {
		resumedHere.Inc()
		l.start(c)
		return
	}
	t, err := s.takeOver(r, h)
	if err == nil {
		s.run(t.call, l, func() { t.begin(sock) })
		return
	}
	resumesLost.Inc()
	if s.noteLimit.Allow() {
		slog.Info("resume failed", "protocol", "livekit", "room", h.claims.Video.Room, "identity", h.claims.Subject, "why", err)
	}
	s.turnAway(sock, h, err)
	l.start(nil)
}

// turnAway answers a resume that has failed.
func (s *Server) turnAway(sock *socket, h *hello, err error) {
	switch {
	case errors.Is(err, context.DeadlineExceeded) || s.sendsOn(h, err): // With no word, a client tries again.
	case h.isBot() && s.JobLost(h.claims.Video.Room, h.claims.Job): // It would try to join for most of a minute.
		sock.send(stop(livekitpb.DisconnectReason_CONNECTION_TIMEOUT, "").message())
	default:
		sock.send(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "").message())
	}
	sock.close()
}

// sendsOn reports that a session has ended only because this gateway is cut off. The code alone will not do,
// since a client of a store that has been replaced gets it too, and no gateway has her call.
func (s *Server) sendsOn(h *hello, err error) bool {
	refused, ok := errors.AsType[*delegate.RefusedError](err)
	return ok && refused.Why.GetCode() == signalpb.Error_CODE_RESUME && s.CutOff(h.claims.Video.Room)
}

func (s *Server) add(r *runner) {
	r.sid = r.meeting.ParticipantSID(r.self.GetId())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls[r.sid], s.running[r] = r, true
	if s.stopping {
		r.input(r.evict)
	}
	calls.Inc()
}

func (s *Server) remove(r *runner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.running, r)
	if s.calls[r.sid] == r {
		delete(s.calls, r.sid)
	}
}

// Stop sends every client to another gateway, and returns once they have been told or ctx has ended.
func (s *Server) Stop(ctx context.Context) {
	remaining := func() []*runner {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stopping = true
		return slices.Collect(maps.Keys(s.running))
	}
	all := remaining()
	for _, c := range all {
		c.input(c.evict)
		time.Sleep(min(evictionGap, evictionSpread/time.Duration(len(all))))
	}
	for len(remaining()) > 0 && ctx.Err() == nil {
		time.Sleep(stopPoll)
	}
	for began := time.Now(); s.hasSockets() && time.Since(began) < lastWordsWait; {
		time.Sleep(stopPoll)
	}
}
