// Package link carries protobuf messages between servers, in order, over
// mutually authenticated TLS.
package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// MaxMessage is the largest message that a link accepts.
	MaxMessage = 64 << 20
	// maxBacklog is how much a peer may leave unread before it is cut off.
	maxBacklog = 2 * MaxMessage
	// keptBuffer is the largest buffer that outlives the burst that needed it.
	keptBuffer = 256 << 10

	handshakeTimeout = 5 * time.Second
	headerSize       = 4
)

// ErrBacklog ends a link whose peer stopped reading.
var ErrBacklog = errors.New("link: the peer is not reading")

// Conn is one link. Any goroutine may send; one at a time may receive.
type Conn struct {
	conn   *tls.Conn
	reader *bufio.Reader
	inbuf  []byte

	mu     sync.Mutex
	gap    time.Duration
	queued []byte
	err    error
	wake   chan struct{}
	done   chan struct{}
}

// Dialer makes the connection under a link.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

type dialerKey struct{}

// WithDialer has every Dial under the returned context use d in place of TCP.
func WithDialer(ctx context.Context, d Dialer) context.Context {
	return context.WithValue(ctx, dialerKey{}, d)
}

// Dial connects to a server and completes the handshake.
func Dial(ctx context.Context, address string, config *tls.Config) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialer, ok := ctx.Value(dialerKey{}).(Dialer)
	if !ok {
		dialer = new(net.Dialer)
	}
	raw, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return start(conn), nil
}

// Serve runs handle on its own goroutine for each peer that passes the
// handshake, and closes the link when handle returns. When ctx ends it closes
// the listener and every link, and waits for the handlers.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, handle func(*Conn)) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(10 * time.Millisecond) // Out of descriptors, most likely.
			continue
		}
		handlers.Go(func() {
			conn := tls.Server(raw, config)
			deadline, cancel := context.WithTimeout(ctx, handshakeTimeout)
			defer cancel()
			if conn.HandshakeContext(deadline) != nil {
				_ = raw.Close()
				return
			}
			c := start(conn)
			defer c.Close()
			defer context.AfterFunc(ctx, c.Close)()
			handle(c)
		})
	}
}

func start(conn *tls.Conn) *Conn {
	c := &Conn{
		conn:   conn,
		reader: bufio.NewReaderSize(conn, 16<<10),
		wake:   make(chan struct{}, 1),
		done:   make(chan struct{}),
	}
	go c.write()
	return c
}

// Send queues a message and never waits for the network. The caller may reuse
// m at once. A failure ends the link, which Receive then reports.
func (c *Conn) Send(m proto.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return
	}
	header := len(c.queued)
	queued, err := proto.MarshalOptions{}.MarshalAppend(append(c.queued, 0, 0, 0, 0), m)
	if err == nil && len(queued) > maxBacklog {
		err = ErrBacklog
	}
	if err != nil {
		c.failLocked(err)
		return
	}
	binary.BigEndian.PutUint32(queued[header:], uint32(len(queued)-header-headerSize))
	c.queued = queued
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Pace keeps the link's writes at least gap apart. A write costs both ends far
// more than the bytes in it. A message after a lull still leaves at once.
func (c *Conn) Pace(gap time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gap = gap
}

// write sends whatever has queued up in one call, so batches grow with load.
func (c *Conn) write() {
	var batch []byte
	for {
		select {
		case <-c.wake:
		case <-c.done:
			return
		}
		c.mu.Lock()
		batch, c.queued = c.queued, batch[:0]
		gap := c.gap
		c.mu.Unlock()
		if len(batch) == 0 {
			continue // The last write took what this wake-up was for.
		}
		if _, err := c.conn.Write(batch); err != nil {
			_ = c.fail(err)
			return
		}
		if cap(batch) > keptBuffer {
			batch = nil
		}
		if gap > 0 {
			select {
			case <-time.After(gap):
			case <-c.done:
			}
		}
	}
}

// Receive waits for the next message. Any error ends the link.
func (c *Conn) Receive(m proto.Message) error {
	encoded, err := c.ReceiveEncoded()
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(encoded, m); err != nil {
		return c.fail(err)
	}
	return nil
}

// ReceiveEncoded is Receive for a caller that parses for itself. The result is
// good until the next call.
func (c *Conn) ReceiveEncoded() ([]byte, error) {
	header, err := c.reader.Peek(headerSize)
	if err != nil {
		return nil, c.fail(err)
	}
	size := headerSize + int(binary.BigEndian.Uint32(header))
	if size > headerSize+MaxMessage {
		return nil, c.fail(fmt.Errorf("link: a message of %d bytes is over the limit of %d", size, MaxMessage))
	}
	frame := slices.Grow(c.inbuf[:0], size)[:size]
	if cap(frame) <= keptBuffer {
		c.inbuf = frame
	}
	if _, err := io.ReadFull(c.reader, frame); err != nil {
		return nil, c.fail(err)
	}
	return frame[headerSize:], nil
}

// SetReadDeadline makes Receive fail if it is still waiting at t.
func (c *Conn) SetReadDeadline(t time.Time) { _ = c.conn.SetReadDeadline(t) }

// State returns the handshake's result, which holds the peer's certificate.
func (c *Conn) State() tls.ConnectionState { return c.conn.ConnectionState() }

// Done is closed when the link has ended.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Close ends the link at once and drops what is still queued.
func (c *Conn) Close() { _ = c.fail(net.ErrClosed) }

// fail ends the link and returns the first cause.
func (c *Conn) fail(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked(err)
	return c.err
}

func (c *Conn) failLocked(err error) {
	if c.err != nil {
		return
	}
	c.err, c.queued = err, nil
	close(c.done)
	// A TLS goodbye would wait on a peer that is not reading.
	_ = c.conn.NetConn().Close()
}
