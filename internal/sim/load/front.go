package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/gobwas/ws"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/sim/load/poll"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// balancerURL is all that the clients behind a balancer know. It is never dialled.
const balancerURL = "http://balancer.invalid"

// front is the way to the gateways. With a balancer it makes the balancer's choice
// for each new connection, which then goes straight to that gateway.
type front struct {
	balanced bool
	nearby   []string
	cluster  scenario.Cluster
	tls      *tls.Config // Nil without TLS.
	// all and ready are base URLs.
	all, ready atomic.Pointer[[]string]
}

func newFront(job Job) (*front, error) {
	f := &front{balanced: job.Scenario.Cluster.Balancer, nearby: job.Nearby, cluster: job.Scenario.Cluster}
	f.all.Store(&job.Gateways)
	f.ready.Store(&job.Gateways)
	if job.Scenario.Cluster.TLS {
		issued, err := credentials.Load(job.Credentials)
		if err != nil {
			return nil, err
		}
		f.tls = cluster.ClientTLS(issued)
	}
	return f, nil
}

// urls returns what a newcomer is given: the balancer, or the gateways in an order of its own, those of its room's cell first, and then nearby ones.
func (f *front) urls(room string, random *rand.Rand) []string {
	if f.balanced {
		return []string{balancerURL}
	}
	urls := slices.Clone(*f.all.Load())
	random.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	urls = preferring(urls, f.nearby)
	if f.cluster.Cells && random.Float64() >= f.cluster.Strays {
		urls = preferring(urls, f.gatewaysOf(room))
	}
	return urls
}

// gatewaysOf returns those of a room's cell. Package cluster deals them out in turn.
func (f *front) gatewaysOf(room string) (urls []string) {
	all, cells := *f.all.Load(), f.cluster.Shards()
	for i := shardlist.Position(room, cells); i < len(all); i += cells {
		urls = append(urls, all[i])
	}
	return urls
}

// preferring puts some gateways first, and keeps the order otherwise.
func preferring(urls, preferred []string) []string {
	var first, rest []string
	for _, gateway := range urls {
		if slices.Contains(preferred, gateway) {
			first = append(first, gateway)
		} else {
			rest = append(rest, gateway)
		}
	}
	return append(first, rest...)
}

// route splits the URL that a client dials into its gateway's base URL and the path.
func (f *front) route(dialled string) (gateway, path string) {
	gateway, path, _ = strings.Cut(dialled, "/v1/")
	if f.balanced {
		choices := *f.ready.Load()
		if len(choices) == 0 {
			choices = *f.all.Load()
		}
		gateway = choices[rand.IntN(len(choices))]
	}
	return gateway, "/v1/" + path
}

// refusedError is a gateway's answer to a request for a WebSocket.
type refusedError struct{ text string }

func (e *refusedError) Error() string { return e.text }

func readRefusal(r io.Reader) error {
	response, err := http.ReadResponse(bufio.NewReader(r), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return cmp.Or[error](err, &refusedError{string(text)})
}

// connect opens a WebSocket, whose stream has yet to be watched.
func (f *front) connect(ctx context.Context, address string, sessions tls.ClientSessionCache) (*poll.Stream, webSocket, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, webSocket{}, err
	}
	tcp, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", u.Host)
	if err != nil {
		return nil, webSocket{}, err
	}
	keep := context.AfterFunc(ctx, func() { _ = tcp.Close() })
	stream := &poll.Stream{Conn: tcp}
	socket := webSocket{stream: stream}
	if f.tls != nil {
		config := f.tls.Clone()
		config.ClientSessionCache = sessions
		socket.stream = tls.Client(stream, config)
	}
	var refused error
	early, _, err := ws.Dialer{OnStatusError: func(_ int, _ []byte, response io.Reader) { refused = readRefusal(response) }}.Upgrade(socket.stream, u)
	if !keep() || err != nil {
		return nil, webSocket{}, errors.Join(err, refused, ctx.Err(), tcp.Close())
	}
	if early != nil {
		socket.buffer, _ = early.Peek(early.Buffered()) // It has that many.
	}
	return stream, socket, nil
}
