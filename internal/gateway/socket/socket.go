// Package socket is a gateway's end of a client's WebSocket. It has no goroutine and,
// while it is idle, no buffer: it reads and writes in the turns that its stream gives it.
package socket

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/lanternwork/lantern/internal/tick"
)

const (
	// MaxMessage is the size of the largest message that a client may send.
	MaxMessage = 64 << 10
	// A turn reads and writes about this much at most, so that no client holds up the others.
	turnInput, turnOutput = 16 << 10, 64 << 10
	// frameCost is what a frame costs to handle besides its bytes, as a number of bytes.
	frameCost = 64

	// writeTimeout is how long a client may leave a turn's output unread, and closeTimeout
	// how long it has to answer a Close frame.
	writeTimeout = 10 * time.Second
	closeTimeout = 5 * time.Second
)

// ErrText and ErrTooLarge describe a message that was not delivered. The socket can still send.
var (
	ErrText     = errors.New("each message must be binary")
	ErrTooLarge = fmt.Errorf("a message may be %d bytes at most", MaxMessage)
)

// Handler takes what comes from a socket. Its calls never overlap, and none may block.
type Handler interface {
	// Receive takes a message, which is valid only during the call. If it returns a pause,
	// the socket reads nothing for that long, and then offers the same message again.
	Receive(message []byte) (pause time.Duration)
	// Charge takes the cost of a turn's input: its bytes on the wire, whatever they hold, and more for
	// each frame. The socket reads nothing for the pause that it returns.
	Charge(cost int) (pause time.Duration)
	// Reject takes the place of Receive for a message that breaks a rule.
	Reject(error)
	// Closed is the last call. lagged says that the client was cut off for not reading.
	Closed(lagged bool)
}

// Socket is one client's connection. Any goroutine may call its methods, and none waits for the client.
type Socket struct {
	// conn is stream, or TLS over it.
	conn   io.ReadWriter
	stream tick.Stream

	// These belong to the turns.
	handler Handler
	input   input
	// held is a message that the handler has put off until resume.
	held   []byte
	resume time.Time
	// paid is when the last turn's input has been paid for, or a large message may ask for memory again.
	paid   time.Time
	closed bool
	room   string

	mu     sync.Mutex
	output output
	// Only turns change reserved. Sweeps count reservedFor.
	reserved    reservation
	reservedFor time.Duration
}

// scratch has the buffers for a turn.
var scratch = sync.Pool{New: func() any { return new([turnOutput + MaxMessage]byte) }}

// Accept upgrades a request on a connection from a tick listener, or answers it with an HTTP error.
// Any origin may connect: a client proves itself in its first message, never by a cookie.
func Accept(w http.ResponseWriter, r *http.Request, budget *Budget) (*Socket, error) {
	conn, buffers, _, err := ws.HTTPUpgrader{Timeout: writeTimeout}.Upgrade(r, w)
	if err != nil {
		if conn != nil {
			_ = conn.Close()
		}
		return nil, err
	}
	early, _ := buffers.Peek(buffers.Reader.Buffered())
	return newSocket(conn, slices.Clone(early), budget), nil
}

func newSocket(conn net.Conn, early []byte, budget *Budget) *Socket {
	s := &Socket{conn: conn, input: input{maxMessage: MaxMessage, unparsed: early}, output: output{maxBacklog: maxBacklog, budget: budget}}
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	s.stream = conn.(tick.Stream)
	return s
}

// SetLimits replaces MaxMessage, and the bytes by which a client may fall behind. It comes before all other calls.
func (s *Socket) SetLimits(message, backlog int) {
	s.input.maxMessage, s.output.maxBacklog = message, backlog
}

// Join has the socket share its turns with the others of a room, so that a large room cannot crowd a small one out.
// Its large messages are that room's too. The call comes before Start, or from the handler.
func (s *Socket) Join(room string) {
	s.room = room
	s.stream.Join(room)
}

// Start begins the calls to a handler.
func (s *Socket) Start(handler Handler) {
	s.handler = handler
	s.stream.Drive(s.serve)
}

// serve is one turn.
func (s *Socket) serve() {
	if s.closed {
		return
	}
	buffer := scratch.Get().(*[turnOutput + MaxMessage]byte)
	defer scratch.Put(buffer)
	s.setServing()
	err := s.read(buffer[:turnInput])
	if open := s.write(buffer[:0]); open && err == nil {
		return
	}
	s.closed = true
	s.release()
	s.mu.Lock()
	s.output.abandon()
	lagged := s.output.lagged
	s.mu.Unlock()
	if secure, ok := s.conn.(*tls.Conn); ok {
		_ = secure.CloseWrite()
		_ = s.stream.SetDeadline(time.Time{}) // CloseWrite leaves one in the past.
		_, _ = s.stream.Flush()
	}
	_ = s.stream.Close()
	s.handler.Closed(lagged)
}

// read handles a turn's input, and charges for it. An error means that the connection is lost.
func (s *Socket) read(buffer []byte) error {
	if now := time.Now(); now.Before(s.paid) || s.held != nil && now.Before(s.resume) && !s.Ending() {
		return nil
	}
	offeredAgain := len(s.held)
	s.stream.Ration(turnInput)
	err := s.readRation(buffer)
	cost := offeredAgain + turnInput - s.stream.Unspent() + frameCost*s.input.frames
	s.input.frames = 0
	if cost == 0 || err != nil {
		return err
	}
	if pause := s.handler.Charge(cost); pause > 0 {
		s.paid = time.Now().Add(pause)
		s.wakeAfter(pause)
	} else if s.stream.Unspent() == 0 {
		s.stream.Wake(tick.Prompt)
	}
	return nil
}

func (s *Socket) readRation(buffer []byte) error {
	if s.held != nil && !s.deliver(s.held) {
		return nil
	}
	for s.parse(nil); s.held == nil; {
		if !s.reserve() {
			s.paid = time.Now().Add(intakePause)
			s.wakeAfter(intakePause)
			break
		}
		n, err := s.conn.Read(buffer)
		s.parse(buffer[:n])
		if errors.Is(err, tick.ErrWouldBlock) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Socket) wakeAfter(pause time.Duration) {
	time.AfterFunc(pause, func() { s.stream.Wake(tick.Prompt) })
}

// parse handles the frames that more input completes, until one is held.
func (s *Socket) parse(more []byte) {
	s.input.add(more)
	defer s.input.keepRest()
	for s.held == nil {
		op, payload, err := s.input.next()
		switch {
		case errors.Is(err, errIncomplete):
			return
		case errors.Is(err, ErrTooLarge), errors.Is(err, ErrText):
			if !s.Ending() {
				s.handler.Reject(err)
			}
		case err != nil:
			s.hangUp(ws.NewCloseFrameBody(ws.StatusProtocolError, ""))
		case op == ws.OpClose:
			s.hangUp(payload[:min(len(payload), 2)]) // The answer repeats the status.
		case op == ws.OpPing:
			s.pong(slices.Clone(payload))
		case op == ws.OpPong:
			s.takePong(payload)
		case op == ws.OpBinary:
			s.deliver(payload)
		}
	}
}

// deliver reports whether the message is done with.
func (s *Socket) deliver(message []byte) bool {
	s.held = nil
	if s.Ending() {
		return true
	}
	pause := s.handler.Receive(message)
	if pause > 0 {
		s.held, s.resume = append([]byte{}, message...), time.Now().Add(pause)
		s.wakeAfter(pause)
	}
	return pause <= 0
}

// write sends a turn's output, and reports whether the connection goes on.
func (s *Socket) write(buffer []byte) (open bool) {
	done, err := s.stream.Flush()
	if chunk := s.take(buffer, done); len(chunk) > 0 {
		if _, err = s.conn.Write(chunk); err == nil {
			done, err = s.stream.Flush()
		}
	}
	return s.wrote(done) && err == nil
}
