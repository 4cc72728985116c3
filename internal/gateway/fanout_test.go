package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Events come for kept lists, for whole lists and for one person, between other messages, while the lists' members leave.
func TestEachOfACrowdGetsHerOwnEventsInTheWorkersOrder(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		const people, last = 40, 900
		random := rand.New(rand.NewPCG(1, 2))
		callers, sessions, want := make([]*caller, people), make([]session, people), make([][]string, people)
		for i := range callers {
			callers[i], sessions[i] = r.enter("r", uint32(i+1))
		}
		var lists [4][]int
		for position := uint64(11); position <= last; position++ {
			text := fmt.Sprint(position)
			padded := text + strings.Repeat(" ", 9000*(random.IntN(40)/39))
			event := &signalpb.Event{Position: position, Actor: 1 + random.Uint32N(people), Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: padded}}}
			delivery := &clusterpb.Delivery{Position: position, Event: marshal(event)}
			m := &clusterpb.FromWorker{Audience: people, Kind: &clusterpb.FromWorker_Delivery{Delivery: delivery}}
			to, list, named := random.Perm(people)[:people-random.IntN(8)], random.IntN(len(lists)), true
			switch choice := random.IntN(20); choice {
			case 0:
			case 1:
				to, m.Audience = to[:1], 0
			case 2:
				refusal := &signalpb.Refusal{Error: &signalpb.Error{Message: text}}
				to, m.Kind = to[:3], &clusterpb.FromWorker_Message{Message: &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: refusal}}}
			default:
				named = choice == 3 || lists[list] == nil
				if named {
					lists[list] = to
				}
				to = lists[list]
				delivery.Subscription, delivery.List, delivery.Listed = sessions[0].GetSubscription(), uint32(list), uint32(len(to))
			}
			for _, i := range to {
				want[i] = append(want[i], text)
				if named {
					m.Sessions = append(m.Sessions, sessions[i].GetSession())
				}
			}
			sessions[0].conn.Send(m)
			if position == last/2 {
				_ = callers[0].ws.CloseNow()
				r.workers[0].next()
			}
		}
		for i := 1; i < people; i++ {
			var got []string
			callers[i].until(func(m *signalpb.ServerMessage) bool {
				for _, event := range m.GetFeed().GetEvents() {
					got = append(got, strings.TrimSpace(event.GetMetadata().GetValue()))
				}
				if m.GetRefusal() != nil {
					got = append(got, m.GetRefusal().GetError().GetMessage())
				}
				return len(got) >= len(want[i])
			})
			if !slices.Equal(got, want[i]) {
				t.Fatalf("client %d got %v, want %v", i, got, want[i])
			}
		}
	})
}

func TestADeliveryToAnUnknownListLeavesNoHole(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		_, s := r.enter("r", 1)
		delivery := &clusterpb.Delivery{Position: 11, Subscription: s.GetSubscription(), List: 2, Listed: 20}
		s.conn.Send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Delivery{Delivery: delivery}})
		s.deliver(12, "later")
		if m := r.workers[0].next(); m.GetDetach() == nil {
			t.Fatalf("the worker got %v, want the session's end", m.ToWorker)
		}
		if again := r.workers[0].next().GetAttach(); again.GetPosition() != 10 {
			t.Errorf("the session attaches again with %v, want position 10", again)
		}
	})
}
