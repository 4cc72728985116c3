package crowd

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/client"
)

// line is one client's network, which a script can break.
type line struct {
	// offline fails dials and drops datagrams, and deaf loses all that gateways say.
	offline, deaf atomic.Bool

	mu    sync.Mutex
	conns []*lossyConn
	// holdsNext keeps the next hello back, and held is that one, on a connection that stays open.
	holdsNext bool
	held      *heldConn
}

// cut takes the client off the network until mend.
func (l *line) cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offline.Store(true)
	for _, c := range l.conns {
		_ = c.Conn.Close()
	}
	l.conns = nil
}

func (l *line) mend() {
	l.deaf.Store(false)
	l.offline.Store(false)
}

var errOffline = errors.New("offline")

func (l *line) dial(ctx context.Context, url string) (client.Conn, error) {
	if l.offline.Load() {
		return nil, errOffline
	}
	conn, err := client.DialWebSocket(ctx, url, direct)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.offline.Load():
		return nil, errors.Join(errOffline, conn.Close())
	case l.holdsNext:
		l.holdsNext, l.held = false, &heldConn{late: conn, hello: make(chan []byte, 1), closed: make(chan struct{})}
		return l.held, nil
	}
	c := &lossyConn{Conn: conn, line: l}
	l.conns = append(l.conns, c)
	return c, nil
}

// stall holds back all that the client sends on the connections that it has, and their close.
func (l *line) stall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.conns {
		c.stalled = true
	}
}

// holdNext keeps the next connection's hello back.
func (l *line) holdNext() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holdsNext = true
}

// deliver lets what was held back arrive. Those connections end at the next cut.
func (l *line) deliver() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.conns {
		for _, message := range c.backlog {
			_ = c.Conn.Write(message) // The gateway may have given up.
		}
		c.backlog = nil
	}
	if l.held == nil {
		return
	}
	select {
	case hello := <-l.held.hello:
		_ = l.held.late.Write(hello) // The gateway may have given up.
	default:
	}
	l.conns, l.held = append(l.conns, &lossyConn{Conn: l.held.late}), nil
}

type lossyConn struct {
	client.Conn
	line *line
	// These are guarded by the line's lock.
	stalled bool
	backlog [][]byte
}

// holds reports whether the connection is stalled, and if so keeps any message.
func (c *lossyConn) holds(message []byte) bool {
	c.line.mu.Lock()
	defer c.line.mu.Unlock()
	if c.stalled && message != nil {
		c.backlog = append(c.backlog, bytes.Clone(message))
	}
	return c.stalled
}

func (c *lossyConn) Write(message []byte) error {
	if c.holds(message) {
		return nil
	}
	return c.Conn.Write(message)
}

func (c *lossyConn) Close() error {
	if c.holds(nil) {
		return nil
	}
	return c.Conn.Close()
}

func (c *lossyConn) Read() ([]byte, error) {
	for {
		if message, err := c.Conn.Read(); err != nil || !c.line.deaf.Load() {
			return message, err
		}
	}
}

// heldConn is a connection on which nothing gets through, not even its close.
type heldConn struct {
	late    client.Conn
	hello   chan []byte
	closed  chan struct{}
	closing sync.Once
}

func (c *heldConn) Read() ([]byte, error) {
	<-c.closed
	return nil, net.ErrClosed
}

func (c *heldConn) Write(message []byte) error {
	select {
	case c.hello <- append([]byte(nil), message...):
	default:
	}
	return nil
}

func (c *heldConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return nil
}

func (l *line) listen(receive client.Receiver) (client.Socket, error) {
	socket, err := client.ListenUDP(receive)
	return lossySocket{socket, l}, err
}

type lossySocket struct {
	client.Socket
	line *line
}

func (s lossySocket) Send(datagrams [][]byte, to netip.AddrPort) {
	if !s.line.offline.Load() {
		s.Socket.Send(datagrams, to)
	}
}
