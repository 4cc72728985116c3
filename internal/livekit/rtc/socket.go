package rtc

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	// maxSignal holds a browser's offer with a section for every slot, and its last answer.
	maxSignal = 1 << 20
	// maxUnsent is in bytes, and above the largest roster.
	maxUnsent    = 16 << 20
	writeTimeout = 10 * time.Second
)

// socket is a client's WebSocket. Nothing waits for the client to read, and a nil socket drops what it is sent.
type socket struct {
	conn *websocket.Conn
	// output ends with a nil.
	output *actor.Mailbox[[]byte]
	unsent atomic.Int64
	// flushed is closed once nothing more will be written.
	flushed chan struct{}
}

// accept returns nil if it has answered with an error.
func (s *Server) accept(w http.ResponseWriter, r *http.Request) *socket {
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{OriginPatterns: []string{"*"}})
	if err != nil {
		return nil
	}
	conn.SetReadLimit(maxSignal)
	sock, closed := &socket{conn: conn, output: actor.NewMailbox[[]byte](), flushed: make(chan struct{})}, s.Hold(r)
	go func() {
		sock.write()
		close(sock.flushed)
		_ = conn.Close(websocket.StatusNormalClosure, "")
		closed()
	}()
	return sock
}

func (s *socket) write() {
	// One timer costs less than a context for each message.
	stuck := time.AfterFunc(writeTimeout, func() { _ = s.conn.CloseNow() })
	defer stuck.Stop()
	for stuck.Stop(); ; stuck.Stop() {
		<-s.output.Filled
		for _, message := range s.output.Take() {
			if message == nil {
				return
			}
			stuck.Reset(writeTimeout)
			err := s.conn.Write(context.Background(), websocket.MessageBinary, message)
			if err != nil || s.unsent.Add(-int64(len(message))) > maxUnsent {
				return
			}
		}
	}
}

func (s *socket) send(m *livekitpb.ToClient) {
	if s != nil {
		encoded := session.Encode(m)
		s.unsent.Add(int64(len(encoded)))
		s.output.Post(encoded)
	}
}

// close comes after all that has been sent.
func (s *socket) close() {
	if s != nil {
		s.output.Post(nil)
	}
}

// ping calls done on a goroutine of its own. It has no deadline, since a ping that is cut short would close the connection.
func (s *socket) ping(ctx context.Context, done func(answered bool)) {
	go func() { done(s.conn.Ping(ctx) == nil) }()
}

// read returns the next message and its size.
func (s *socket) read() (*livekitpb.FromClient, int, error) {
	_, encoded, err := s.conn.Read(context.Background())
	if err != nil {
		return nil, 0, err
	}
	m := new(livekitpb.FromClient)
	return m, len(encoded), proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, m)
}
