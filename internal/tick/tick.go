// Package tick serves many quiet TCP connections on a tick. The runtime wakes a thread for
// each packet, which costs more than handling a small message, and a goroutine for each
// connection costs more memory than all the rest. A Poller looks at all its sockets at once,
// serves those that are ready, on more threads only if they are many, and then rests.
//
// When the process falls behind, the connections that it dialled are served first, then
// those that it has accepted, in turn by groups, and new ones last. One that has got through
// does not wait again for its first message to be read.
package tick

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/lanternwork/lantern/internal/tcp"
)

const (
	// every is the least time between polls. Input after a lull is read at once.
	every = 2 * time.Millisecond
	// maxGathered is far more than a driver writes in a turn. TLS answers some records
	// by itself, so a peer that never reads could otherwise make the output grow for ever.
	maxGathered = 1 << 20
)

// Stream is a connection of a poller. It starts as an ordinary one, so that TLS and HTTP can run
// over it as they are. After Drive it needs no goroutine, and never blocks.
type Stream interface {
	net.Conn
	// Drive has serve called soon, and again whenever there is input, or room for output that
	// was waiting, and after Close. The calls never overlap. From now on only serve may read, write or flush.
	// Read returns ErrWouldBlock in place of waiting, and Write only gathers.
	Drive(serve func())
	// Flush sends what was gathered, and reports whether all of it has left.
	Flush() (done bool, err error)
	// Wake has serve called. Any goroutine may call it.
	Wake(Priority)
	// Join has the stream share its turns with the others of a group. When turns are short, half of them go to all groups equally.
	Join(group string)
	// Ration has Read return ErrWouldBlock after some more bytes, of which Unspent says how many are left.
	// No turn follows for the input that this leaves unread. It bounds the work of TLS over the
	// stream, which may take in any number of records before it has a byte to return.
	Ration(bytes int)
	Unspent() int
}

// ration is what a driven stream may still read. Its zero value has no limit.
type ration struct {
	limited bool
	left    int
}

func (r *ration) Ration(bytes int) { *r = ration{true, bytes} }

func (r *ration) Unspent() int { return r.left }

func (r *ration) spend(b []byte, read func([]byte) (int, error)) (int, error) {
	if !r.limited {
		return read(b)
	}
	if r.left == 0 {
		return 0, ErrWouldBlock
	}
	n, err := read(b[:min(len(b), r.left)])
	r.left -= n
	return n, err
}

// Priority orders the streams that wait to be served.
type Priority uint8

const (
	// Link is for links between servers. It gets half of the turns while others are waiting.
	Link Priority = iota
	// Urgent is for what media waits for. It gets nearly all the turns that are left.
	Urgent
	// Prompt is for anything that somebody is waiting for.
	Prompt
	// Bulk gets one turn for every three of Prompt's.
	Bulk
)

// Backlog describes the streams that wait to be served.
type Backlog struct {
	Waiting int
	// Longest is the wait of the first. General is the same, unless most of the line is of its group, which then
	// delays hardly anybody else. In that case it is about the longest wait of the other groups.
	Longest, General time.Duration
}

// ErrWouldBlock is temporary, which makes crypto/tls keep its place in a record.
var ErrWouldBlock net.Error = wouldBlock{}

type wouldBlock struct{}

func (wouldBlock) Error() string   { return "the socket is not ready" }
func (wouldBlock) Timeout() bool   { return false }
func (wouldBlock) Temporary() bool { return true }

// Listener wraps a TCP listener, so that its connections are Streams served by the poller.
func (p *Poller) Listener(inner net.Listener) net.Listener { return &listener{inner, p.accept} }

type listener struct {
	net.Listener
	accept func(from net.Listener) (net.Conn, error)
}

func (l *listener) Accept() (net.Conn, error) { return l.accept(l.Listener) }

// DialContext is like that of [net.Dialer]. Its connections are Streams.
func (p *Poller) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := tcp.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return p.adopt(conn.(*net.TCPConn), false)
}

var errUnread = errors.New("the peer is not reading")

func gather(output *[]byte, b []byte) (int, error) {
	if len(*output) > maxGathered {
		return 0, errUnread
	}
	*output = append(*output, b...)
	return len(b), nil
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
