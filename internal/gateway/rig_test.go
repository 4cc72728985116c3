package gateway_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

func marshal(m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return encoded
}

// rig is a real gateway between a fake store and fake workers.
type rig struct {
	t          testing.TB
	set        *credentials.Set
	secrets    string // The folder of every role's credentials.
	store      *fakeStore
	workers    []*fakeWorker
	network    network
	http       *http.Client
	noticesDue bool
	// behind is added to how long the gateway finds its clients waiting.
	behind atomic.Int64
	// longTurn holds up the next turn of a link to a worker.
	longTurn atomic.Int64
	// url and stop are those of the newest gateway.
	url  string
	stop func()
}

// inRig runs a test in virtual time, so that no stall of the machine looks like a silent peer.
func inRig(t *testing.T, workers int, test func(*testing.T, *rig)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The last timers run out.
		test(t, startRig(t, new(memnet.Network), workers))
	})
}

func newRig(t testing.TB, workers int) *rig { return startRig(t, &loopback{t: t}, workers) }

func startRig(t testing.TB, over network, workers int) *rig {
	t.Helper()
	dir := t.TempDir()
	if err := credentials.Init(dir); err != nil {
		t.Fatal(err)
	}
	load := func(role credentials.Role) *credentials.Set {
		set, err := credentials.Load(filepath.Join(dir, string(role)))
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	r := &rig{t: t, secrets: dir, set: load(credentials.Gateway), network: over}
	r.http = &http.Client{Transport: &http.Transport{DialContext: over.DialContext}}
	var listed []*logpb.Worker
	for i := range workers {
		r.workers = append(r.workers, startWorker(t, over.Listen(), load(credentials.Worker), uint64(i+1)))
		listed = append(listed, r.workers[i].who)
	}
	r.store = startStore(t, over.Listen(), load(credentials.Store), listed)
	r.startGateway()
	return r
}

func (r *rig) startGateway(options ...func(*gateway.Config)) {
	cfg := gateway.Config{Name: "g", Credentials: r.set, Shards: [][]string{{r.store.address}}, Listener: r.network.Listen()}
	for _, option := range options {
		option(&cfg)
	}
	ctx, cancel := context.WithCancel(link.WithDialer(context.Background(), r.network))
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := gateway.RunBehind(ctx, cfg, &r.behind, &r.longTurn); err != nil {
			r.t.Error(err)
		}
	}()
	r.url, r.stop = "http://"+cfg.Listener.Addr().String(), func() { cancel(); <-done }
	r.t.Cleanup(r.stop)
}

func (r *rig) sign(claims token.Claims) string {
	if claims.Expires.IsZero() {
		claims.Expires = time.Now().Add(time.Hour)
	}
	signed, err := token.Sign(r.set.TokenKeys()[0], claims)
	if err != nil {
		r.t.Fatal(err)
	}
	return signed
}

// outage silences the store, and returns once the gateway has noticed.
func (r *rig) outage() {
	r.setStore(false)
	r.join("a room that needs the store", false).closed(signalpb.Error_CODE_UNAVAILABLE)
}

func (r *rig) dial() *caller {
	c := dial(r.t, r.http, r.url)
	c.noticesDue = &r.noticesDue
	return c
}

func (r *rig) join(room string, retry bool) *caller {
	c := r.dial()
	c.join(r.sign(token.Claims{Room: room, Identity: rand.Text()}), retry)
	return c
}

// enter joins a client to a room on the first worker.
func (r *rig) enter(room string, participant uint32, ssrcs ...uint32) (*caller, session) {
	r.t.Helper()
	c := r.join(room, false)
	s := r.workers[0].next()
	s.accept(participant, ssrcs...)
	c.attached()
	return c, s
}

// caller speaks the client protocol by hand, and checks that its feed has no gap.
type caller struct {
	t    testing.TB
	http *http.Client
	// noticesDue is set once the test has caused trouble that clients should be told of.
	noticesDue *bool
	ws         *websocket.Conn
	secret     []byte
	last       *signalpb.Attached
	position   uint64
	events     []*signalpb.Event
	feeds      int
	counter    uint64
}

func dial(t testing.TB, client *http.Client, url string) *caller {
	t.Helper()
	options := &websocket.DialOptions{HTTPClient: client, HTTPHeader: http.Header{"Origin": {"https://app.example"}}}
	ws, _, err := websocket.Dial(t.Context(), url+"/v1/signal", options) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatal(err)
	}
	ws.SetReadLimit(-1)
	t.Cleanup(func() { _ = ws.CloseNow() })
	c := &caller{t: t, noticesDue: new(bool), http: client, ws: ws, secret: make([]byte, 32)}
	_, _ = rand.Read(c.secret)
	return c
}

func (c *caller) send(m *signalpb.ClientMessage) {
	c.t.Helper()
	if err := c.ws.Write(c.t.Context(), websocket.MessageBinary, marshal(m)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *caller) joinWith(signed string) *signalpb.Join {
	transport := &signalpb.Transport{Fingerprint: make([]byte, 32), VideoSlots: 1, OpusPayloadType: 111, Vp8PayloadType: 96}
	return &signalpb.Join{Token: signed, Secret: c.secret, Transport: transport, AgeMs: new(uint32(0))}
}

func (c *caller) join(signed string, retry bool) {
	join := c.joinWith(signed)
	join.Retry = retry
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
}

// resume continues as the same participant on a new connection.
func (c *caller) resume(url string, edits ...func(*signalpb.Resume)) *caller {
	next := dial(c.t, c.http, url)
	next.noticesDue = c.noticesDue
	next.secret, next.last, next.position, next.events, next.counter = c.secret, c.last, c.position, c.events, c.counter
	m := &signalpb.Resume{
		Room: c.last.GetRoom(), Participant: c.last.GetParticipant(), Secret: c.secret,
		Position: c.position, Ticket: c.last.GetTicket(), Ssrcs: c.last.GetRoute().GetSsrcs(),
	}
	for _, edit := range edits {
		edit(m)
	}
	next.send(&signalpb.ClientMessage{Position: m.Position, Kind: &signalpb.ClientMessage_Resume{Resume: m}})
	return next
}

func (c *caller) request(m *signalpb.Request) {
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: m}})
}

func (c *caller) receive() (*signalpb.ServerMessage, error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	_, data, err := c.ws.Read(ctx)
	if ctx.Err() != nil {
		c.t.Fatal("no message came")
	}
	if err != nil {
		return nil, err
	}
	m := new(signalpb.ServerMessage)
	if err := proto.Unmarshal(data, m); err != nil {
		c.t.Fatal(err)
	}
	if feed := m.GetFeed(); feed != nil {
		if feed.GetFirst() != c.position+1 || feed.GetLast() < feed.GetFirst() {
			c.t.Fatalf("a feed from %d to %d came after position %d", feed.GetFirst(), feed.GetLast(), c.position)
		}
		c.position, c.events, c.feeds = feed.GetLast(), append(c.events, feed.GetEvents()...), c.feeds+1
	}
	if attached := m.GetAttached(); attached != nil {
		c.last, c.position = attached, max(c.position, attached.GetRoster().GetPosition())
	}
	return m, nil
}

// until reads messages until one satisfies done.
func (c *caller) until(done func(*signalpb.ServerMessage) bool) *signalpb.ServerMessage {
	c.t.Helper()
	for {
		m, err := c.receive()
		switch {
		case err != nil:
			c.t.Fatal(err)
		case done(m):
			return m
		case m.GetClosed() != nil:
			c.t.Fatalf("closed: %v", m.GetClosed())
		}
	}
}

// next returns the next message that the tests do not take for granted.
func (c *caller) next() *signalpb.ServerMessage {
	c.t.Helper()
	return c.until(func(m *signalpb.ServerMessage) bool {
		expected := *c.noticesDue && (m.GetWaiting() != nil || m.GetTryElsewhere() != nil)
		return m.GetFeed() == nil && m.GetTalkers() == nil && m.GetQualities() == nil && m.GetDemand() == nil && !expected
	})
}

func (c *caller) feedTo(position uint64) {
	c.t.Helper()
	if c.position < position {
		c.until(func(*signalpb.ServerMessage) bool { return c.position >= position })
	}
}

func (c *caller) attached() *signalpb.Attached {
	c.t.Helper()
	if m := c.next(); m.GetAttached() == nil {
		c.t.Fatalf("got %v, want an Attached", m)
	}
	return c.last
}

func (c *caller) closed(want signalpb.Error_Code) *signalpb.Error {
	c.t.Helper()
	m := c.next()
	if m.GetClosed().GetCode() != want {
		c.t.Fatalf("got %v, want closed with %v", m, want)
	}
	if m, err := c.receive(); err == nil {
		c.t.Fatalf("got %v after closed", m)
	}
	return m.GetClosed()
}

// evicted checks the reason too, since any connection gets a RESUME if it idles for long enough.
func (c *caller) evicted(why string) {
	c.t.Helper()
	if got := c.closed(signalpb.Error_CODE_RESUME).GetMessage(); !strings.Contains(got, why) {
		c.t.Fatalf("sent away because %s", got)
	}
}

// hungUp checks that the connection ends without an answer.
func (c *caller) hungUp() {
	c.t.Helper()
	for m, err := c.receive(); err == nil; m, err = c.receive() {
		if m.GetWaiting() == nil {
			c.t.Fatalf("got %v, want no answer", m)
		}
	}
}

// quiet shows that the gateway has handled all that was sent, and had nothing to say.
func (c *caller) quiet() {
	c.t.Helper()
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{Nonce: 7}}})
	if m := c.next(); m.GetPong().GetNonce() != 7 {
		c.t.Fatalf("got %v, want a pong", m)
	}
}

func (c *caller) refused(counter uint64, want signalpb.Error_Code) {
	c.t.Helper()
	if m := c.next(); m.GetRefusal().GetCounter() != counter || m.GetRefusal().GetError().GetCode() != want {
		c.t.Fatalf("got %v, want request %d refused with %v", m, counter, want)
	}
}

func (c *caller) positions() (positions []uint64) {
	for _, event := range c.events {
		positions = append(positions, event.GetPosition())
	}
	return positions
}
