package rtc

import (
	"net/http"
	"time"

	"golang.org/x/time/rate"

	websocket "github.com/lanternwork/lantern/internal/gateway/socket"
	"github.com/lanternwork/lantern/internal/untrusted"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	// maxSignal holds a browser's offer with a section for every slot, and its last answer.
	maxSignal = 1 << 20
	// maxUnsent is in bytes, and above the largest roster.
	maxUnsent = 16 << 20
	// A socket is read at inputRate bytes a second, whatever its frames hold.
	inputRate, inputBurst = 256 << 10, 2 * maxSignal
)

// wire is the sending half of a WebSocket.
type wire interface {
	Queue(head []byte, tail ...[]byte)
	Flush()
	End(last []byte) bool
	Abandon()
	Ping(answered func())
}

// socket is a client's WebSocket. Nothing waits for the client to read, and a nil socket drops what it is sent.
type socket struct {
	wire
	// abrupt says that it is closed with no Close frame.
	abrupt bool
}

func (h *hello) socketOn(w wire) *socket { return &socket{wire: w, abrupt: h.ignoresCloseFrame()} }

func (s *socket) send(m *livekitpb.ToClient) {
	if s != nil {
		head, tail := encodeInParts(m)
		s.Queue(head, tail...)
		s.Flush()
	}
}

// close comes after all that has been sent.
func (s *socket) close() {
	switch {
	case s == nil:
	case s.abrupt: // A reset could overtake what the client has yet to read.
		s.Ping(s.Abandon)
		time.AfterFunc(lastWordsWait, s.Abandon)
	default:
		s.End(nil)
	}
}

// listener passes a socket's messages to a call. It is the socket's [websocket.Handler].
type listener struct {
	server *Server
	conn   *websocket.Socket
	socket *socket
	// runner is nil if the client has been turned away.
	runner    *runner
	allowance *rate.Limiter
	release   func()
}

// accept returns nil if it has answered with an error. Nothing is read or written until start.
func (s *Server) accept(w http.ResponseWriter, r *http.Request, h *hello) *listener {
	conn, err := websocket.Accept(w, r, s.Sockets)
	if err != nil {
		return nil
	}
	conn.SetLimits(maxSignal, maxUnsent)
	conn.Join(h.claims.Video.Room)
	l := &listener{server: s, conn: conn, socket: h.socketOn(conn), allowance: rate.NewLimiter(inputRate, inputBurst), release: s.Hold(r)}
	s.listeners.Store(l, nil)
	return l
}

// start takes the call that has been given the socket, or nil.
func (l *listener) start(r *runner) {
	l.runner = r
	l.conn.Start(l)
}

func (l *listener) Receive(encoded []byte) (pause time.Duration) {
	r, m := l.runner, new(livekitpb.FromClient)
	if r == nil {
		return 0
	}
	pause = r.session.Charge(len(encoded) / signalDiscount)
	if pause > 0 {
		return pause
	}
	if err := untrusted.Unmarshal(encoded, m); err != nil {
		l.Reject(err)
		return 0
	}
	r.do(func() {
		if r.socket == l.socket {
			r.fromClient(m)
			r.negotiator.sendAnswer()
		}
	})
	return 0
}

func (l *listener) Charge(cost int) (pause time.Duration) {
	now := time.Now()
	return l.allowance.ReserveN(now, min(cost, inputBurst)).DelayFrom(now)
}

func (l *listener) Reject(error) {
	l.socket.close()
	l.forget()
}

func (l *listener) Closed(bool) {
	l.forget()
	l.server.listeners.Delete(l)
	l.release()
}

func (l *listener) forget() {
	if r := l.runner; r != nil {
		r.do(func() {
			if r.socket == l.socket {
				r.socket = nil
			}
		})
	}
}

// Sweep closes the sockets of clients that have stopped reading. It must be called every [websocket.SweepEvery].
func (s *Server) Sweep(grace time.Duration) {
	for l := range s.listeners.Range {
		l.(*listener).conn.Sweep(grace)
	}
}

// Close drops every socket without a word.
func (s *Server) Close() {
	for l := range s.listeners.Range {
		l.(*listener).conn.Abandon()
	}
}

func (s *Server) hasSockets() bool {
	for range s.listeners.Range {
		return true
	}
	return false
}
