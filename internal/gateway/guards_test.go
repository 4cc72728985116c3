package gateway_test

import (
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // As the relay does.
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestBadHellosAreToldWhyAndReachNoWorker(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		bystander, _ := r.enter("r", 1)
		good := token.Claims{Room: "r", Identity: "ada", Expires: time.Now().Add(time.Hour)}
		forged, err := token.Sign(token.Key{ID: r.set.TokenKeys()[0].ID, Secret: make([]byte, 32)}, good)
		if err != nil {
			t.Fatal(err)
		}
		join := func(signed string) func(*caller) { return func(c *caller) { c.join(signed, false) } }
		frame := func(kind websocket.MessageType, data []byte) func(*caller) {
			return func(c *caller) { _ = c.ws.Write(t.Context(), kind, data) }
		}
		for _, bad := range []struct {
			send func(*caller)
			code signalpb.Error_Code
			why  string
		}{
			{join(""), signalpb.Error_CODE_UNAUTHENTICATED, "malformed"},
			{join(forged), signalpb.Error_CODE_UNAUTHENTICATED, "signature"},
			{join(r.sign(token.Claims{Room: "r", Identity: "ada", Expires: time.Now().Add(-time.Second)})), signalpb.Error_CODE_UNAUTHENTICATED, "expired"},
			{join(r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})), signalpb.Error_CODE_FORBIDDEN, "name a room"},
			{join(r.sign(token.Claims{Room: "r\n", Identity: "ada"})), signalpb.Error_CODE_INVALID, "control characters"},
			{join(r.sign(token.Claims{Room: "r", Identity: strings.Repeat("a", 300)})), signalpb.Error_CODE_INVALID, "identity"},
			{func(c *caller) { c.secret = nil; c.join(r.sign(good), false) }, signalpb.Error_CODE_INVALID, "secret"},
			{func(c *caller) { c.request(&signalpb.Request{Counter: 1}) }, signalpb.Error_CODE_INVALID, "first message"},
			{frame(websocket.MessageText, []byte("hello")), signalpb.Error_CODE_INVALID, "binary"},
			{frame(websocket.MessageBinary, []byte{0xff, 0xff}), signalpb.Error_CODE_INVALID, "ClientMessage"},
			{frame(websocket.MessageBinary, make([]byte, 200<<10)), signalpb.Error_CODE_LIMIT, "65536 bytes"},
		} {
			c := r.dial()
			bad.send(c)
			if got := c.closed(bad.code).GetMessage(); !strings.Contains(got, bad.why) {
				t.Errorf("got %q, want %q in it", got, bad.why)
			}
		}
		bystander.request(&signalpb.Request{Counter: 1, Attachment: 1})
		if got := r.workers[0].next(); got.GetRequest() == nil {
			t.Errorf("the worker got %v", got)
		}
	})
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		mute := r.dial()
		idle, _ := r.enter("r", 1)
		if m, err := mute.receive(); err == nil {
			t.Errorf("a page that was blocked before its first message got %v, and would give up", m)
		}
		idle.evicted("silent")
		if got := r.workers[0].next(); got.GetDetach() == nil {
			t.Errorf("the worker got %v", got)
		}
	})
}

func TestAFloodIsRefusedButItsRetriesAreOnlySlowed(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		const flood, retries = 100, 2
		bulky := &signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: strings.Repeat("x", 50<<10)}}}
		for counter := range uint64(flood + retries) {
			c.request(&signalpb.Request{Counter: counter + 1, Attachment: 1, Retry: counter >= flood, Change: bulky})
		}
		passed := map[uint64]bool{}
		for !passed[flood+retries] {
			passed[r.workers[0].next().GetRequest().GetCounter()] = true
		}
		for counter := uint64(1); counter <= flood; counter++ {
			if !passed[counter] {
				c.refused(counter, signalpb.Error_CODE_LIMIT)
			}
		}
		c.quiet()
		if !passed[1] || !passed[flood+1] || len(passed) > flood {
			t.Errorf("passed on %v", passed)
		}
	})
}

func TestAClientThatStopsReadingIsCutOffAloneAndCanResume(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		stuck, stuckSession := r.enter("r", 1)
		reader, s := r.enter("r", 2)
		position := uint64(10)
		for text := strings.Repeat("x", 16<<10); len(r.workers[0].inbox) == 0; {
			position++
			if position > 10000 {
				t.Fatal("the client was never cut off")
			}
			s.deliver(position, text, stuckSession)
			reader.feedTo(position)
			reader.events = nil
		}
		if got := r.workers[0].next(); got.GetDetach() == nil || got.GetSession() != stuckSession.GetSession() {
			t.Fatalf("the worker got %v", got)
		}
		for err := error(nil); err == nil; {
			_, err = stuck.receive()
		}
		back := stuck.resume(r.url)
		resumed := r.workers[0].next()
		if got := resumed.GetAttach().GetPosition(); got != stuck.position || got >= position {
			t.Errorf("resumed from %d of %d", got, position)
		}
		resumed.accept(1)
		back.attached()
		reader.quiet()
	})
}

func TestARosterLargerThanTheBacklogGetsThrough(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		c := r.join("r", false)
		s := r.workers[0].next()
		roster := &signalpb.Roster{Position: 10, Metadata: strings.Repeat("x", 8<<20)}
		s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{Attached: &signalpb.Attached{Participant: 1, Roster: roster}}})
		s.deliver(11, "news")
		c.attached()
		c.feedTo(11)
	})
}

func TestNewsForACrowdIsCoalescedInOrder(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		callers, sessions := make([]*caller, 40), make([]session, 40)
		for i := range callers {
			callers[i], sessions[i] = r.enter("r", uint32(i+1))
		}
		const events = 200
		for i := range uint64(events) {
			sessions[0].deliver(12+2*i, "news", sessions[1:]...)
		}
		for _, c := range callers {
			c.feedTo(10 + 2*events)
			if len(c.events) != events || c.feeds > events/2 {
				t.Fatalf("got %d events in %d feeds", len(c.events), c.feeds)
			}
		}
	})
}

func TestACrowdIsJudgedByTheRoomAndNotByOneGatewaysShare(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		const events = 100
		for i := range uint64(events) {
			event := marshal(&signalpb.Event{Position: 11 + i})
			s.send(&clusterpb.FromWorker{Audience: 1500, Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Position: 11 + i, Event: event}}})
			time.Sleep(10*time.Millisecond + time.Microsecond) // An event that ties with a write may get one of its own.
		}
		c.feedTo(10 + events)
		if len(c.events) != events || c.feeds > events/10 {
			t.Fatalf("got %d events in %d feeds", len(c.events), c.feeds)
		}
	})
}

func TestJoinsLingerLongerThanOtherNews(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		position := uint64(10)
		tell := func(event *signalpb.Event) {
			position++
			event.Position = position
			s.send(&clusterpb.FromWorker{Audience: 1500, Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Position: position, Event: marshal(event)}}})
		}
		join := func() {
			tell(&signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: uint32(position)}}})
		}
		began := time.Now()
		for range 9 {
			join()
			time.Sleep(40 * time.Millisecond)
		}
		c.feedTo(position)
		if took := time.Since(began); c.feeds != 1 || took > 410*time.Millisecond {
			t.Errorf("the joins came in %d feeds, after %v", c.feeds, took)
		}
		began = time.Now()
		join()
		tell(&signalpb.Event{Kind: &signalpb.Event_Published{Published: &signalpb.Track{}}})
		c.feedTo(position)
		if took := time.Since(began); took > 160*time.Millisecond {
			t.Errorf("a track waited behind a join for %v", took)
		}
	})
}

func TestRoutesCarryShortTURNCredentialsThatAreRenewed(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		const shared, url = "a secret that coturn has too", "turn:relay.example:3478"
		file := filepath.Join(t.TempDir(), "turn")
		if err := os.WriteFile(file, []byte("\uFEFF"+shared+"\r\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := gateway.NewTURN([]string{"relay.example"}, file, time.Hour); err == nil {
			t.Error("a URL without a scheme was accepted")
		}
		if _, err := gateway.NewTURN([]string{url}, file, time.Minute); err == nil {
			t.Error("credentials that lapse before their renewal were accepted")
		}
		turn, err := gateway.NewTURN([]string{url}, file, gateway.MinTURNLifetime)
		if err != nil {
			t.Fatal(err)
		}
		r.startGateway(func(cfg *gateway.Config) { cfg.TURN = turn })
		check := func(route *signalpb.Route) {
			server := route.GetIceServers()[0]
			mac := hmac.New(sha1.New, []byte(shared))
			mac.Write([]byte(server.GetUsername()))
			var expiry int64
			_, _ = fmt.Sscanf(server.GetUsername(), "%d:", &expiry)
			lifetime := time.Until(time.Unix(expiry, 0))
			if server.GetUrls()[0] != url || server.GetCredential() != base64.StdEncoding.EncodeToString(mac.Sum(nil)) || lifetime <= 14*time.Minute || lifetime > 15*time.Minute {
				t.Errorf("got %v", server)
			}
		}
		c, _ := r.enter("r", 1)
		first := c.last.GetRoute()
		check(first)
		for range 2 {
			for range 5*time.Minute/(5*time.Second) - 1 {
				time.Sleep(5 * time.Second)
				c.quiet()
			}
			time.Sleep(5 * time.Second)
			renewed := c.next().GetRoute()
			check(renewed)
			renewed.IceServers = first.IceServers
			if !proto.Equal(renewed, first) {
				t.Errorf("the route {%v} is renewed as {%v}", first, renewed)
			}
		}
	})
}

func TestACallOutlivesItsToken(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		brief := r.sign(token.Claims{Room: "r", Identity: "ada", Expires: time.Now().Add(2 * time.Second)})
		c := r.dial()
		c.join(brief, false)
		r.workers[0].next().accept(1)
		c.attached()
		for range 5 {
			time.Sleep(time.Second)
			c.quiet()
		}
		late := r.dial()
		late.join(brief, false)
		late.closed(signalpb.Error_CODE_UNAUTHENTICATED)

		resumed := c.resume(r.url)
		r.workers[0].next().accept(1)
		if got := resumed.attached().GetParticipant(); got != 1 {
			t.Errorf("it resumed as participant %d", got)
		}
	})
}

func TestAnAdmissionCarriesItsTokensTimesAndGrants(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		issued, expires := time.Now().Add(-1234*time.Millisecond), time.Now().Add(time.Minute)
		r.dial().join(r.sign(token.Claims{Room: "r", Identity: "ada", Issued: issued, Expires: expires, Grants: token.Grants{Message: new(true)}}), false)
		got := r.workers[0].next().GetAttach().GetAdmission()
		if got.GetIssuedUs() != issued.UnixMicro() || got.GetExpiresUs() != expires.UnixMicro() || !got.GetGrants().GetMessage() {
			t.Errorf("the worker got %v", got)
		}
	})
}
