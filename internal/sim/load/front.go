package load

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/sim/cluster"
)

// balancerURL is all that the clients behind a balancer know. It is never dialled.
const balancerURL = "http://balancer.invalid"

// front is the way to the gateways. With a balancer it makes the balancer's choice
// for each new connection, which then goes straight to that gateway.
type front struct {
	balanced bool
	nearby   []string
	tls      *tls.Config // Nil without TLS.
	// all and ready are base URLs.
	all, ready atomic.Pointer[[]string]
}

func newFront(job Job) (*front, error) {
	f := &front{balanced: job.Scenario.Cluster.Balancer, nearby: job.Nearby}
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

// urls returns what a newcomer is given: the balancer, or the gateways in an order of its own, nearby ones first.
func (f *front) urls(random *rand.Rand) []string {
	if f.balanced {
		return []string{balancerURL}
	}
	urls := slices.Clone(*f.all.Load())
	random.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	far := func(url string) bool { return !slices.Contains(f.nearby, url) }
	return append(slices.DeleteFunc(slices.Clone(urls), far), slices.DeleteFunc(urls, func(url string) bool { return !far(url) })...)
}

// route splits the URL that a client dials into its gateway's base URL and the path.
func (f *front) route(url string) (gateway, path string) {
	gateway, path, _ = strings.Cut(url, "/v1/")
	if f.balanced {
		choices := *f.ready.Load()
		if len(choices) == 0 {
			choices = *f.all.Load()
		}
		gateway = choices[rand.IntN(len(choices))]
	}
	return gateway, "/v1/" + path
}

// httpClient is for one connection. It ignores any proxy that the environment names, and gives up
// connecting when ctx ends: net/http would go on for minutes, and hold a file for each attempt.
func (f *front) httpClient(ctx context.Context, sessions tls.ClientSessionCache, meter *segmentMeter) *http.Client {
	transport := &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meter.watch(conn.(*net.TCPConn)), nil
	}}
	if f.tls != nil {
		transport.TLSClientConfig = f.tls.Clone()
		transport.TLSClientConfig.ClientSessionCache = sessions
	}
	return &http.Client{Transport: transport}
}
