package load

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// stalledPingEvery keeps the gateway from closing the connection for silence, and
// finds out, by a write that fails, when it has closed it for its backlog.
const stalledPingEvery = time.Second

// stalledConn is never read again once it is attached and its person is in. It answers
// the client's pings by itself, or the client would give up before the gateway does.
type stalledConn struct {
	client.Conn
	in       func() bool
	attached bool // The reader's alone.
	stalled  atomic.Bool
	pongs    chan []byte
	ctx      context.Context
	end      context.CancelCauseFunc
}

func stall(conn client.Conn, in func() bool) client.Conn {
	s := &stalledConn{Conn: conn, in: in, pongs: make(chan []byte, 1)}
	s.ctx, s.end = context.WithCancelCause(context.Background())
	return s
}

func (s *stalledConn) Read() ([]byte, error) {
	if !s.attached || !s.in() {
		data, err := s.Conn.Read()
		var m signalpb.ServerMessage
		s.attached = s.attached || proto.Unmarshal(data, &m) == nil && m.GetAttached() != nil
		return data, err
	}
	if !s.stalled.Swap(true) {
		go s.keepPinging()
	}
	select {
	case pong := <-s.pongs:
		return pong, nil
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
}

func (s *stalledConn) Write(data []byte) error {
	var m signalpb.ClientMessage
	if proto.Unmarshal(data, &m) == nil && m.GetPing() != nil && s.in() {
		pong, _ := proto.Marshal(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Pong{Pong: m.GetPing()}}) // A number always encodes.
		select {
		case s.pongs <- pong:
		default:
		}
	}
	return s.Conn.Write(data)
}

func (s *stalledConn) keepPinging() {
	ping, _ := proto.Marshal(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{}}}) // It is constant.
	for ticks := time.Tick(stalledPingEvery); s.ctx.Err() == nil; <-ticks {
		if err := s.Conn.Write(ping); err != nil {
			s.end(err)
		}
	}
}

func (s *stalledConn) Close() error {
	s.end(nil)
	return s.Conn.Close()
}
