package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func ended(position uint64) *signalpb.Event {
	return &signalpb.Event{Position: position, Kind: &signalpb.Event_Ended{Ended: &signalpb.End{}}}
}

func TestLargeEventsReachAnEndpointWithASmallLimit(t *testing.T) {
	for _, limit := range []int{100_000, 8_000} {
		synctest.Test(t, func(t *testing.T) {
			q, e := start(t, http.StatusOK, &logpb.Log{}, 0)
			e.limit = limit
			for position := range uint64(150) {
				event := joined(position + 2)
				event.GetJoined().Attributes = map[string]string{"about": strings.Repeat("x", 1024)}
				q.Add(7, &logpb.Entry{Event: event})
			}
			time.Sleep(5 * time.Second)
			if got := len(e.handled()); got != 150 || limit == 100_000 && e.tooLarge > 0 {
				t.Errorf("with a limit of %d, %d of 150 joins arrived, and %d requests were too large", limit, got, e.tooLarge)
			}
			e.limit = 0
			time.Sleep(time.Minute)
		})
	}
}

func TestALossIsAnnouncedBeforeLaterEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, e := start(t, http.StatusBadGateway, &logpb.Log{}, 0)
		q.Add(7, &logpb.Entry{Event: joined(2)})
		time.Sleep(6 * time.Minute)
		q.Add(7, &logpb.Entry{Event: joined(3)})
		e.recover()
		time.Sleep(time.Minute)
		e.want("events.lost", "participant.joined")
		wantProgress(t, q, 3, 0)
	})
}

// mutableConn discards what it is sent once muted, as a firewall that has forgotten it does.
type mutableConn struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutableConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.muted.Load() {
			return n, err
		}
	}
}

// firstMutable is a listener whose first connection can be muted.
type firstMutable struct {
	net.Listener
	accepted, muted atomic.Bool
}

func (l *firstMutable) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil && !l.accepted.Swap(true) {
		c = mutableConn{c, &l.muted}
	}
	return c, err
}

func TestASilentlyDroppedConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	protocols := make(chan int, 10)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		protocols <- r.ProtoMajor
	}))
	listener := &firstMutable{Listener: server.Listener}
	server.Listener, server.EnableHTTP2 = listener, true
	server.StartTLS()
	defer server.Close()
	sender := newSender(t, server.URL)
	adjust(sender, func(transport *http.Transport) {
		transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	})
	if err := sender.post(t.Context(), &adminpb.Webhook{}); err != nil || <-protocols != 2 {
		t.Fatalf("no request came over HTTP/2: %v", err)
	}

	listener.muted.Store(true)
	// Several rooms' requests overlap, so that the connection is never idle.
	for range 3 {
		resume(t, sender, &logpb.Log{}, 0).Add(7, &logpb.Entry{Event: joined(2)})
		time.Sleep(time.Second)
	}
	for range 3 {
		select {
		case <-protocols:
		case <-time.After(requestTimeout + 5*time.Second):
			t.Fatal("no event arrives any more")
		}
	}
}

// adjust changes each transport that a sender makes.
func adjust(sender *Sender, change func(*http.Transport)) {
	usual := sender.connections.newTransport
	sender.connections.newTransport = func() http.RoundTripper {
		transport := usual().(*http.Transport)
		change(transport)
		return transport
	}
}

// inMemory returns a sender with real connections, each to the app that is then at the URL's name.
func inMemory(t *testing.T, now *atomic.Int32, apps ...http.HandlerFunc) *Sender {
	network, sender := new(memnet.Network), newSender(t, "http://app.example/hooks")
	var addresses []string
	for _, app := range apps {
		listener, server := network.Listen(), &http.Server{Handler: app, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
		addresses = append(addresses, listener.Addr().String())
	}
	adjust(sender, func(transport *http.Transport) {
		transport.Proxy, transport.DialContext = nil, func(ctx context.Context, kind, _ string) (net.Conn, error) {
			return network.DialContext(ctx, kind, addresses[now.Load()])
		}
	})
	return sender
}

func TestASlowEndpointHasItsWholeTimeForEachOfManyRooms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answered, cutShort atomic.Int32
		sender := inMemory(t, new(atomic.Int32), func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			select {
			case <-time.After(8 * time.Second):
				answered.Add(1)
			case <-r.Context().Done():
				cutShort.Add(1)
			}
		})
		const rooms = 300
		for range rooms {
			resume(t, sender, &logpb.Log{}, 0).Add(7, &logpb.Entry{Event: joined(2)})
		}
		time.Sleep(time.Minute)
		if answered.Load() != rooms || cutShort.Load() > 0 {
			t.Errorf("%d requests were answered, and %d cut short", answered.Load(), cutShort.Load())
		}
	})
}

func TestRetriesFollowTheAppToANewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var now atomic.Int32
		old := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
		q := resume(t, inMemory(t, &now, old, func(http.ResponseWriter, *http.Request) {}), &logpb.Log{}, 0)
		q.Add(7, &logpb.Entry{Event: joined(2)})
		time.Sleep(time.Second)
		now.Store(1)
		time.Sleep(time.Minute)
		wantProgress(t, q, 2, 0)
	})
}

// A rollout can stop the worker within seconds.
func TestANoticeThatTheAppHasNotTakenIsOverdueWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, e := start(t, http.StatusBadGateway, &logpb.Log{}, 0)
		q.sender.AnnounceLoss()
		time.Sleep(time.Second)
		if !q.sender.NoticeOverdue() {
			t.Error("it is not overdue")
		}
		e.recover()
		time.Sleep(time.Minute)
		if q.sender.NoticeOverdue() {
			t.Error("it is overdue after its delivery")
		}
	})
}
