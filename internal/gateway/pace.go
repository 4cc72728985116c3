package gateway

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/tick"
)

// Until its upgrade, a connection is read at strangerRate bytes a second. The burst holds
// a TLS handshake and the largest request, and comes anew with each valid admin token.
const strangerRate, strangerBurst = 64 << 10, 256 << 10

// pacedListener bounds what a connection can have TLS and net/http work on. A socket charges for the rest.
type pacedListener struct{ net.Listener }

func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &pacedConn{Stream: conn.(tick.Stream)}
	c.refill()
	return c, nil
}

type pacedConn struct {
	tick.Stream
	// allowance is nil once the stream is driven.
	allowance atomic.Pointer[rate.Limiter]
	// onRead is told of the bytes until then. It is set before the first Read.
	onRead func(size int)
}

func (c *pacedConn) refill() { c.allowance.Store(rate.NewLimiter(strangerRate, strangerBurst)) }

func (c *pacedConn) Read(b []byte) (int, error) {
	n, err := c.Stream.Read(b)
	if allowance := c.allowance.Load(); allowance != nil {
		c.onRead(n)
		time.Sleep(allowance.ReserveN(time.Now(), min(n, strangerBurst)).Delay())
	}
	return n, err
}

func (c *pacedConn) Drive(serve func()) {
	c.allowance.Store(nil)
	c.Stream.Drive(serve)
}

// CloseWrite lets an HTTP server end a response before it closes on unread input.
func (c *pacedConn) CloseWrite() error {
	if half, ok := c.Stream.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// trust takes a request that has shown a valid admin token.
func (g *gateway) trust(r *http.Request) {
	paced(connOf(r)).refill()
	g.connections.beginRequest(connOf(r), true)
}

func paced(conn net.Conn) *pacedConn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*pacedConn)
}
