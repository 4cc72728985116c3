package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestARoomsResumesReachItsNextOwnerTogether(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		r.workers[1].keepsBatches.Store(true)
		r.startGateway()
		callers := make([]*caller, 300)
		for i := range callers {
			callers[i], _ = r.enter("r", uint32(i+1), uint32(1000+i))
		}
		r.store.move([]string{"r"}, r.workers[1])
		for _, size := range []int{256, 44} {
			s := r.workers[1].next()
			batch := s.GetResumes()
			if len(batch.GetItems()) != size || batch.GetRoom() != "r" {
				t.Fatalf("got a batch of %d for %q, want %d", len(batch.GetItems()), batch.GetRoom(), size)
			}
			answer := &clusterpb.Welcomes{Epoch: batch.GetEpoch(), Common: &signalpb.Attached{Worker: "w2", Route: &signalpb.Route{Addresses: []string{"a:1"}}}}
			for _, item := range batch.GetItems() {
				route := &signalpb.Route{IceUfrag: fmt.Sprint(item.GetPosition()), Ssrcs: item.GetSsrcs()}
				answer.Items = append(answer.Items, &clusterpb.Welcome{Session: item.GetSession(), Participant: item.GetParticipant(), Route: route})
			}
			s.conn.Send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Welcomes{Welcomes: answer}})
		}
		for i, c := range callers {
			got := c.attached()
			want := &signalpb.Attached{
				Attachment: 2, Participant: uint32(i + 1), Worker: "w2", Ticket: got.GetTicket(), Store: got.GetStore(), RedialSpreadMs: 37,
				Route: &signalpb.Route{Addresses: []string{"a:1"}, IceUfrag: "10", Ssrcs: []uint32{uint32(1000 + i)}},
			}
			if !proto.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	})
}

func TestJoinersGetTheirRostersFromTheGatewaysCopy(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		person := func(id uint32, name string) *clusterpb.RosterItem {
			return &clusterpb.RosterItem{Id: id, Encoded: marshal(&signalpb.Roster{Participants: []*signalpb.Participant{{Id: id, Name: name}}})}
		}
		var subscription uint64
		// Nobody reads until the end, so a copy that changed under an earlier joiner would show.
		join := func(update *clusterpb.RosterUpdate) *caller {
			c, s := r.join("r", false), r.workers[0].next()
			if subscription != 0 && subscription != s.GetAttach().GetSubscription() {
				t.Fatal("the gateway has dropped a copy that is in use")
			}
			subscription = s.GetAttach().GetSubscription()
			update.Subscription = subscription
			s.conn.Send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Roster{Roster: update}})
			attached := &signalpb.Attached{Participant: 1, Roster: &signalpb.Roster{Position: 10, Metadata: "agenda"}}
			message := &signalpb.ServerMessage{Epoch: firstEpoch, Kind: &signalpb.ServerMessage_Attached{Attached: attached}}
			s.send(&clusterpb.FromWorker{Subscription: subscription, Kind: &clusterpb.FromWorker_Message{Message: message}})
			return c
		}
		padding := strings.Repeat(" ", 1<<20)
		joiners := map[string]*caller{
			"ada":         join(&clusterpb.RosterUpdate{Items: []*clusterpb.RosterItem{person(2, "ada"+padding)}}),
			"ada bob cy":  join(&clusterpb.RosterUpdate{Items: []*clusterpb.RosterItem{person(4, "bob"), person(5, "cy")}}),
			"al Bob dora": join(&clusterpb.RosterUpdate{Removed: []uint32{2, 5}, Items: []*clusterpb.RosterItem{person(6, "dora"), person(4, "Bob"), person(1, "al")}}),
			"eve":         join(&clusterpb.RosterUpdate{Whole: true, Items: []*clusterpb.RosterItem{person(3, "eve")}}),
		}
		for want, c := range joiners {
			var names []string
			roster := c.attached().GetRoster()
			for _, p := range roster.GetParticipants() {
				names = append(names, strings.TrimSpace(p.GetName()))
			}
			if !slices.Equal(names, strings.Fields(want)) || roster.GetPosition() != 10 || roster.GetMetadata() != "agenda" {
				t.Errorf("got %q at %d, want %q", names, roster.GetPosition(), want)
			}
			_ = c.ws.CloseNow()
			r.workers[0].next()
		}
		r.join("r", false)
		if r.workers[0].next().GetAttach().GetSubscription() == subscription {
			t.Error("the number of a copy that was dropped is used again")
		}
	})
}

func lossy(size int) *signalpb.LossyMessage {
	return &signalpb.LossyMessage{Topic: "c", Data: make([]byte, size-1)}
}

func (c *caller) sendLossy(size int) {
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Lossy{Lossy: lossy(size)}})
}

func TestLossyMessagesOverALimitAreDroppedAndCostNoCall(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		c.sendLossy(room.MaxLossy + 1)
		for range 2000 {
			c.sendLossy(room.MaxLossy)
		}
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		passed := 0
		for m := r.workers[0].next(); m.GetRequest() == nil; m = r.workers[0].next() {
			passed++
			if !proto.Equal(m.GetLossy(), lossy(room.MaxLossy)) {
				t.Fatalf("the worker got %v", m)
			}
		}
		if passed != room.LossyBurst {
			t.Errorf("%d were passed on", passed)
		}

		// A client that stops reading would be cut off by this much of anything else.
		const flood = 10000
		for range flood {
			s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Lossy{Lossy: lossy(room.MaxLossy)}})
		}
		s.deliver(11, "news")
		time.Sleep(time.Second)
		received := 0
		c.until(func(m *signalpb.ServerMessage) bool { received++; return m.GetFeed() != nil })
		if received < 10 || received > flood/2 {
			t.Errorf("the client got %d", received)
		}
	})
}

func TestAFullLinkRefusesOnlyTheFirstAttemptsOfTheRoomThatFilledIt(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		calm, _ := r.enter("calm", 1)
		senders := make([]*caller, 8)
		for i := range senders {
			senders[i], _ = r.enter("busy", uint32(i+1))
		}
		victim, _ := r.enter("busy", 9)
		r.workers[0].deaf <- struct{}{}
		bulky := &signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: strings.Repeat("x", 50<<10)}}}
		for _, c := range senders {
			for counter := range uint64(10) {
				c.request(&signalpb.Request{Counter: counter + 1, Attachment: 1, Change: bulky})
			}
		}
		time.Sleep(10 * time.Millisecond)
		victim.request(&signalpb.Request{Counter: 101, Attachment: 1})
		if got := victim.next().GetRefusal(); got.GetCounter() != 101 || got.GetError().GetRetryAfterMs() == 0 {
			t.Fatalf("got %v, want a refusal with a time to retry", got)
		}
		victim.sendLossy(10)
		victim.request(&signalpb.Request{Counter: 102, Attachment: 1, Retry: true})
		calm.request(&signalpb.Request{Counter: 103, Attachment: 1})
		calm.quiet()
		synctest.Wait() // The gateway has then read the lossy message too, while the link is still full.
		<-r.workers[0].deaf
		var order []uint64
		for !slices.Contains(order, 102) {
			m := r.workers[0].next()
			if m.GetRequest() == nil {
				t.Fatalf("the worker got %v", m)
			}
			order = append(order, m.GetRequest().GetCounter())
		}
		if at := slices.Index(order, 103); at < 0 || at > len(order)-10 || slices.Contains(order, 101) {
			t.Errorf("the worker got requests in the order %v", order)
		}
		victim.quiet()
	})
}

func TestADeliveryWithoutAnEventIsOnlyCountedAndWaitsForTheNextMessage(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		for position := range uint64(3) {
			s.send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Delivery{Delivery: &clusterpb.Delivery{Position: 20 + position}}})
			time.Sleep(time.Second)
		}
		c.quiet()
		if c.position != 22 || c.feeds != 1 || len(c.events) > 0 {
			t.Errorf("the pong came with %d feeds, up to position %d, holding %v", c.feeds, c.position, c.events)
		}
	})
}

func TestAGatewayThatIsBehindRefusesNewcomersAndServesThoseWhoAreIn(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.behind.Store(int64(time.Second))
		time.Sleep(2 * time.Second)
		r.enter("r", 3) // A delay that may pass keeps nobody out.
		r.behind.Store(int64(time.Minute))
		time.Sleep(time.Minute) // Nor is anybody taken for silent whose input may be waiting.
		if got := r.join("r", false).closed(signalpb.Error_CODE_UNAVAILABLE); got.GetRetryAfterMs() == 0 {
			t.Errorf("a newcomer got %v, with no time to retry", got)
		}
		c.sendLossy(10)
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		if got := r.workers[0].next(); got.GetRequest() == nil {
			t.Errorf("the worker got %v, want the request", got)
		}
		// A resume is a call in progress, and a repeated join may have committed.
		for _, arrive := range []func() *caller{func() *caller { return c.resume(r.url) }, func() *caller { return r.join("r", true) }} {
			next := arrive()
			r.workers[0].next().accept(1)
			next.attached()
		}
		r.behind.Store(0)
		time.Sleep(100 * time.Millisecond)
		r.enter("r", 2)
	})
}

func TestAGatewayThatStaysBehindStillClosesDeadConnections(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		stranger := r.dial()
		r.behind.Store(int64(time.Second))
		within(t, 18*time.Second, "the end of both", func() {
			stranger.hungUp()
			c.evicted("silent")
		})
		r.join("r", false).closed(signalpb.Error_CODE_UNAVAILABLE)
	})
}

func TestAPublisherIsNotToldOfAPauseThatHasBeenCalledOff(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		s.deliver(11, strings.Repeat("x", 1<<20)) // What follows has to wait.
		for _, demand := range []*signalpb.Demand{{Track: 5, Layers: 1}, {Track: 6, Layers: 3}, {Track: 5, Layers: 7}} {
			s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Demand{Demand: demand}})
		}
		s.deliver(12, "news")
		time.Sleep(time.Second)
		var got []uint32
		c.until(func(m *signalpb.ServerMessage) bool {
			if demand := m.GetDemand(); demand != nil {
				got = append(got, demand.GetTrack(), demand.GetLayers())
			}
			return c.position == 12
		})
		if !slices.Equal(got, []uint32{6, 3, 5, 7}) {
			t.Errorf("got the tracks and layers %v", got)
		}
	})
}

func TestASlowModeratorGetsOnlyTheNewestGuestList(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		s.deliver(11, strings.Repeat("x", 1<<20)) // What follows has to wait.
		for _, identity := range []string{"ada", "bob", "eve"} {
			s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Guests{Guests: &signalpb.Guests{Guests: []*signalpb.Guest{{Identity: identity}}}}})
		}
		s.deliver(12, "news")
		time.Sleep(time.Second)
		var got []string
		c.until(func(m *signalpb.ServerMessage) bool {
			for _, guest := range m.GetGuests().GetGuests() {
				got = append(got, guest.GetIdentity())
			}
			return c.position == 12
		})
		if !slices.Equal(got, []string{"eve"}) {
			t.Errorf("got the lists %v", got)
		}
	})
}
