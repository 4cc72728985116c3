package webhook

import (
	"context"
	"net/http"
	"sync"
	"time"
)

const (
	requestTimeout = 10 * time.Second
	// maxConnections keeps a takeover of many rooms from swamping the app.
	maxConnections = 64
	// An HTTP/2 connection carries every room's requests, so one that has died
	// silently must be found before they time out.
	pingAfter, pingTimeout = 3 * time.Second, 3 * time.Second
	// renewEvery is how often failures may have the connections made anew.
	renewEvery = 5 * time.Second
)

// connections are a worker's way to the endpoint, which its rooms take in turns.
type connections struct {
	// turns holds a value for each request that is under way.
	turns        chan struct{}
	newTransport func() http.RoundTripper

	mu sync.Mutex
	// client is nil until it is next needed, and born is when it was made.
	client *http.Client
	born   time.Time
}

func newConnections() *connections {
	return &connections{turns: make(chan struct{}, maxConnections), newTransport: func() http.RoundTripper {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = maxConnections, maxConnections
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout}
		return transport
	}}
}

// inTurn runs a task that makes one request, unless ctx ends first. The wait is no part of the endpoint's time to answer.
func (c *connections) inTurn(ctx context.Context, task func()) {
	select {
	case c.turns <- struct{}{}:
		defer func() { <-c.turns }()
		task()
	case <-ctx.Done():
	}
}

func (c *connections) current() *http.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.client == nil {
		c.born, c.client = time.Now(), &http.Client{
			Transport: c.newTransport(),
			Timeout:   requestTimeout,
			// Following a redirect would turn the POST into a GET, whose success means nothing.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	return c.client
}

// failed takes the client of a request that failed. Its connections may be dead, or lead to
// an address that the app has left, and retries would keep them from ever idling out.
func (c *connections) failed(client *http.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if client == c.client && time.Since(c.born) >= renewEvery {
		c.client = nil
		client.CloseIdleConnections()
		time.AfterFunc(requestTimeout, client.CloseIdleConnections)
	}
}
