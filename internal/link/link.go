// Package link carries protobuf messages between servers over mutually authenticated
// TLS. Control messages go first, and rooms share what is left fairly.
package link

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
)

const (
	// MaxMessage is the largest message that a link accepts.
	MaxMessage = 64 << 20
	// keptBuffer is the largest buffer that outlives the burst that needed it.
	keptBuffer = 256 << 10
	headerSize = 4
)

// Conn is one link. Any goroutine may send; one at a time may receive.
type Conn struct {
	// RoundTrip is how long the handshake took, which is at least one.
	RoundTrip time.Duration

	conn   *tls.Conn
	input  input
	reader *bufio.Reader
	// inbuf is the frame that is being read, which lacks its last missing bytes.
	inbuf   []byte
	missing int
	// renewing means that the frame is a renewal.
	renewing bool

	trust *trust
	// streaming means that the link no longer carries frames.
	streaming atomic.Bool

	// backedUp means that rooms are waiting for their turns.
	backedUp atomic.Bool

	mu     sync.Mutex
	output output
	err    error
	wake   chan struct{}
	done   chan struct{}
	// driver takes the place of the writing goroutine, if it is set.
	driver *driver
}

func start(conn *tls.Conn, t *trust) *Conn {
	c := &Conn{
		trust: t,
		conn:  conn,
		input: input{conn: conn, opened: time.Now()},
		wake:  make(chan struct{}, 1),
		done:  make(chan struct{}),
	}
	limitUnsent(conn.NetConn())
	c.reader = bufio.NewReaderSize(&c.input, 16<<10)
	go c.write()
	time.AfterFunc(actor.UntilNext(trustEvery), c.checkTrust)
	return c
}

// input notes when bytes last came, so that a large message on its way is not taken for silence.
type input struct {
	conn   *tls.Conn
	opened time.Time
	// heard is counted from opened.
	heard atomic.Int64
}

func (in *input) Read(p []byte) (int, error) {
	n, err := in.conn.Read(p)
	if n > 0 {
		in.heard.Store(int64(time.Since(in.opened)))
	}
	return n, err
}

// Quiet returns how long it is since anything was read from the link.
func (c *Conn) Quiet() time.Duration {
	return time.Since(c.input.opened) - time.Duration(c.input.heard.Load())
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
	encoded, err := c.read()
	if err != nil {
		return nil, c.fail(err)
	}
	return encoded, nil
}

// read can go on where a temporary error stopped it.
func (c *Conn) read() ([]byte, error) {
	frame, err := c.readFrame()
	for ; err == nil && c.renewing; frame, err = c.readFrame() {
		if err := c.takeRenewal(frame); err != nil {
			return nil, err
		}
	}
	return frame, err
}

func (c *Conn) readFrame() ([]byte, error) {
	if c.missing == 0 {
		header, err := c.reader.Peek(headerSize)
		if err != nil {
			return nil, err
		}
		length := binary.BigEndian.Uint32(header)
		c.renewing = length&renewalBit != 0
		size := headerSize + int(length&^renewalBit)
		if size > headerSize+MaxMessage {
			return nil, fmt.Errorf("link: a message of %d bytes is over the limit of %d", size, MaxMessage)
		}
		c.inbuf, c.missing = slices.Grow(c.inbuf[:0], size)[:size], size
	}
	frame := c.inbuf
	n, err := io.ReadFull(c.reader, frame[len(frame)-c.missing:])
	c.missing -= n
	if err != nil {
		return nil, err
	}
	if cap(frame) > keptBuffer {
		c.inbuf = nil
	}
	return frame[headerSize:], nil
}

// SetReadDeadline makes Receive fail if it is still waiting at t.
func (c *Conn) SetReadDeadline(t time.Time) { _ = c.conn.SetReadDeadline(t) }

// State returns the handshake's result, which holds the peer's certificate.
func (c *Conn) State() tls.ConnectionState { return c.conn.ConnectionState() }

// Stream gives up messages, and returns the connection for the caller's own
// bytes. Both ends must have agreed on that. Closing it ends the link.
func (c *Conn) Stream() net.Conn {
	c.streaming.Store(true)
	return stream{c.conn, c}
}

type stream struct {
	net.Conn
	link *Conn
}

func (s stream) Read(p []byte) (int, error) { return s.link.reader.Read(p) }

func (s stream) Close() error {
	s.link.Close()
	return nil
}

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
	c.err, c.output = err, output{}
	close(c.done)
	// A TLS goodbye would wait on a peer that is not reading.
	raw := c.conn.NetConn()
	if outer, tunnelled := raw.(*tls.Conn); tunnelled {
		raw = outer.NetConn()
	}
	_ = raw.Close()
}
