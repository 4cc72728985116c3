// Package socket is a gateway's end of a client's WebSocket. Sending never
// waits for the client, and an idle socket costs no writer goroutine.
package socket

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// MaxMessage is the size of the largest message that a client may send.
const MaxMessage = 64 << 10

// The buffers that stay with a connection hold a usual message. net/http's own
// take 8 KiB.
const (
	readBuffer  = 256
	writeBuffer = 1024
)

// ErrJunk marks a message that is not a ClientMessage, and ErrTooLarge one
// that is over MaxMessage. The socket can still send after either.
var (
	ErrJunk     = errors.New("each frame must be binary and hold one ClientMessage")
	ErrTooLarge = fmt.Errorf("a message may be %d bytes at most", MaxMessage)
)

// decoder drops unknown fields, which would otherwise reach the log outside every limit.
var decoder = proto.UnmarshalOptions{DiscardUnknown: true}

// Socket is one client's connection. Any goroutine may send; one may receive.
type Socket struct {
	ws  *websocket.Conn
	raw net.Conn

	mu      sync.Mutex
	queue   []item
	backlog int  // Bytes in the queue.
	writing bool // A goroutine is emptying the queue.
	linger  *time.Timer
	ending  bool
	lagged  bool

	done chan struct{}
}

// Accept upgrades a request, or answers it with an HTTP error. Any origin may
// connect: a client proves itself in its first message, never by a cookie.
func Accept(w http.ResponseWriter, r *http.Request) (*Socket, error) {
	h := &hijacker{ResponseWriter: w}
	ws, err := websocket.Accept(h, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	ws.SetReadLimit(-1) // Receive has its own, which leaves room for an explanation.
	return &Socket{ws: ws, raw: h.conn, done: make(chan struct{})}, nil
}

// hijacker keeps hold of the connection and gives it smaller buffers.
type hijacker struct {
	http.ResponseWriter
	conn net.Conn
}

func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	h.conn = conn
	reader := buffers.Reader
	if reader.Buffered() == 0 {
		reader = bufio.NewReaderSize(conn, readBuffer)
	}
	return conn, bufio.NewReadWriter(reader, bufio.NewWriterSize(conn, writeBuffer)), nil
}

// Receive waits for the next message, and returns it with its size.
func (s *Socket) Receive() (*signalpb.ClientMessage, int, error) {
	kind, reader, err := s.ws.Reader(context.Background())
	if err != nil {
		return nil, 0, err
	}
	data, err := io.ReadAll(io.LimitReader(reader, MaxMessage+1))
	if err != nil {
		return nil, 0, err
	}
	if len(data) > MaxMessage {
		return nil, 0, ErrTooLarge
	}
	m := new(signalpb.ClientMessage)
	if kind != websocket.MessageBinary || decoder.Unmarshal(data, m) != nil {
		return nil, 0, ErrJunk
	}
	return m, len(data), nil
}

// Wait returns once the socket is closed, which needs a call to End, and
// reports whether that was because the client did not keep up.
func (s *Socket) Wait() (lagged bool) {
	<-s.done
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lagged
}
