package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

var ping = marshal(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{}}})

// live is a cluster of real processes.
type live struct {
	*cluster.Cluster
	t   testing.TB
	url string
}

func startLive(t testing.TB, workers int, workerArgs ...string) *live {
	t.Helper()
	c := clustertest.Start(t, cluster.Config{
		StoreNodes: 1, Gateways: 1, Workers: workers, Loops: 1, Args: map[cluster.Role][]string{cluster.Worker: workerArgs},
	})
	return &live{c, t, c.Process("g1").URL()}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (l *live) sign(claims token.Claims) string {
	signed, err := l.Token(claims)
	must(l.t, err)
	return signed
}

// dial allows for notices, since a stall of the machine can make the store slow.
func (l *live) dial() *caller {
	c := dial(l.t, http.DefaultClient, l.url)
	*c.noticesDue = true
	return c
}

// enter joins as a retry, which the gateway holds if a stall of the machine makes the store seem down.
func (l *live) enter(room, identity string) *caller {
	l.t.Helper()
	signed := l.sign(token.Claims{Room: room, Identity: identity, Grants: token.Grants{Publish: true, Subscribe: true}})
	c := l.dial()
	c.join(signed, true)
	answer := c.next()
	// A gateway's copy of the shard's clock lags, so a join just after a meeting's end can seem to be from before it.
	if closed := answer.GetClosed(); closed.GetCode() == signalpb.Error_CODE_REJOIN && closed.GetMessage() == joining.JoinTooOld().GetMessage() {
		time.Sleep(250 * time.Millisecond)
		c = l.dial()
		c.join(signed, true)
		answer = c.next()
	}
	if answer.GetAttached() == nil {
		l.t.Fatalf("got %v, want an Attached", answer)
	}
	return c
}

// change makes a request and returns the event that decides it. It waits out such a stall too.
func (c *caller) change(change *signalpb.Change) *signalpb.Event {
	c.t.Helper()
	decides := func(e *signalpb.Event) bool {
		return e.GetActor() == c.last.GetParticipant() && e.GetCounter() == c.counter
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		c.counter++
		c.request(&signalpb.Request{Counter: c.counter, Attachment: c.last.GetAttachment(), Change: change})
		refusal := c.until(func(m *signalpb.ServerMessage) bool {
			return m.GetRefusal() != nil || slices.ContainsFunc(c.events, decides)
		}).GetRefusal()
		if refusal == nil {
			return c.await(decides)
		}
		if refusal.GetError().GetCode() != signalpb.Error_CODE_UNAVAILABLE || time.Now().After(deadline) {
			c.t.Fatalf("refused: %v", refusal)
		}
	}
}

// await returns the first event that matches, and forgets those up to it.
func (c *caller) await(match func(*signalpb.Event) bool) *signalpb.Event {
	c.t.Helper()
	for {
		if i := slices.IndexFunc(c.events, match); i >= 0 {
			event := c.events[i]
			c.events = c.events[i+1:]
			return event
		}
		c.events = nil
		c.feedTo(c.position + 1)
	}
}

func (c *caller) publish() uint32 {
	track := &signalpb.Track{Source: signalpb.Source_SOURCE_MICROPHONE, Codec: signalpb.Codec_CODEC_OPUS, Mid: "0", Layers: []*signalpb.Layer{{}}}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Publish{Publish: track}}).GetPublished().GetId()
}

// readiness asks a process's ops port on a connection of its own, and returns the answer or the error.
func (l *live) readiness(p *cluster.Process) string {
	ctx, cancel := context.WithTimeout(l.t.Context(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Ops.String()+"/readyz", nil)
	must(l.t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	must(l.t, err)
	return string(text)
}

func TestRejoiningWithoutAGoodbyeLeavesOneParticipant(t *testing.T) {
	t.Parallel()
	l := startLive(t, 1)
	c := l.enter("r", "ada")
	for range 100 {
		_ = c.ws.CloseNow()
		previous := c
		c = l.enter("r", "ada")
		if len(c.last.GetRoster().GetParticipants()) != 1 || c.last.GetParticipant() == previous.last.GetParticipant() {
			t.Fatalf("the rejoin got %v", c.last)
		}
		previous.resume(l.url).closed(signalpb.Error_CODE_GONE)
	}
	if len(c.events) > 0 || c.publish() == 0 {
		t.Errorf("the old sessions' ends brought %v", c.events)
	}
}

func TestALateCopyOfAJoinReplacesNobody(t *testing.T) {
	l := startLive(t, 1)
	first, second := l.enter("r", "ada"), l.enter("r", "ada")
	late := l.dial()
	late.secret = first.secret
	join := late.joinWith(l.sign(token.Claims{Room: "r", Identity: "ada"}))
	join.AgeMs = nil // Then nothing but its secret shows that it is late.
	late.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
	late.closed(signalpb.Error_CODE_GONE)
	second.quiet()
}

func TestAResumeCredentialIsGoodForOneParticipantOnly(t *testing.T) {
	l := startLive(t, 1)
	ada, bob, elsewhere := l.enter("r", "ada"), l.enter("r", "bob"), l.enter("another", "eve")
	for _, edit := range []func(*signalpb.Resume){
		func(m *signalpb.Resume) { m.Participant = bob.last.GetParticipant() },
		func(m *signalpb.Resume) { m.Secret = bob.secret },
		func(m *signalpb.Resume) { m.Room = "another" },
		func(m *signalpb.Resume) { m.Room, m.Ticket = "another", elsewhere.last.GetTicket() },
		func(m *signalpb.Resume) { m.Room = "missing" },
	} {
		ada.resume(l.url, edit).closed(signalpb.Error_CODE_GONE)
	}
	ada.resume(l.url, func(m *signalpb.Resume) { m.Ticket = []byte("from a retired key") }).attached()

	l.cli("rooms", "remove", "r", "ada")
	ada.closed(signalpb.Error_CODE_GONE)
	if ada.events[len(ada.events)-1].GetLeft().GetReason() != signalpb.Leave_REASON_REMOVED {
		t.Errorf("her feed ended with %v", ada.events)
	}
	ada.resume(l.url).closed(signalpb.Error_CODE_GONE)
	bob.quiet()
}

func TestAClientThatWasCutOffMissesNothing(t *testing.T) {
	l := startLive(t, 1)
	stuck := l.enter("r", "stuck")
	message := &signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Data: make([]byte, 16<<10)}}}
	sent := 0
	for !strings.Contains(l.log("g1"), "cut off a client") {
		if sent > 2000 {
			t.Fatal("the client was never cut off")
		}
		// It is not to be sent away for its silence. Once it is cut off, this may fail.
		_ = stuck.ws.Write(t.Context(), websocket.MessageBinary, ping)
		// Others come and go, and each stays within its own rate.
		visitor := l.enter("r", fmt.Sprint("visitor", sent))
		for range 25 {
			visitor.change(message)
			sent++
		}
		_ = visitor.ws.CloseNow()
	}
	for got, end := 0, l.enter("r", "last").position; stuck.position < end || got != sent; {
		if _, err := stuck.receive(); err != nil {
			stuck = stuck.resume(l.url)
		}
		for _, event := range stuck.events {
			if event.GetMessage() != nil {
				got++
			}
		}
		stuck.events = nil
	}
}

func TestAGatewayStartedInAnOutageServesResumes(t *testing.T) {
	l := startLive(t, 1)
	c := l.enter("r", "ada")
	must(t, l.Process("s1").Pause())
	second, err := l.Add(cluster.Gateway)
	must(t, err)
	must(t, second.Ready(t.Context()))
	must(t, l.Process("g1").Drain())
	c.evicted("stopping")

	l.url = second.URL()
	c = c.resume(l.url)
	c.attached()
	time.Sleep(time.Second)
	c.counter++
	c.request(&signalpb.Request{Counter: c.counter, Attachment: 1})
	c.refused(c.counter, signalpb.Error_CODE_UNAVAILABLE)
	if out, err := l.try("status"); err == nil || !strings.Contains(out, "unavailable") {
		t.Errorf("status printed %q and returned %v", out, err)
	}
	if out, err := l.try("rooms", "end", "r"); err == nil || !strings.Contains(out, "cannot be reached") {
		t.Errorf("end printed %q and returned %v", out, err)
	}

	must(t, l.Process("s1").Resume())
	eventually(t, func() bool { _, err := l.try("status"); return err == nil })
	c.counter++
	c.request(&signalpb.Request{Counter: c.counter, Attachment: 1, Retry: true})
	c.await(func(e *signalpb.Event) bool { return e.GetCounter() == c.counter })
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the condition never held")
		}
	}
}
