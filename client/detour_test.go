package client

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	wire "github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// answerAt answers the last of some checks that went to an address, and returns it, or nil if there is none.
func (r *rig) answerAt(to netip.AddrPort, checks []sentDatagram) *stun.Message {
	for _, d := range slices.Backward(checks) {
		if m := (&stun.Message{Raw: d.data}); d.to == to && m.Decode() == nil && m.Contains(stun.AttrICEControlling) {
			r.receiver(stun.MustBuild(m, stun.BindingSuccess, stun.NewShortTermIntegrity("password")).Raw, to)
			return m
		}
	}
	return nil
}

func TestAClientThatLosesItsRouteGoesByTheStandbyUntilItIsBack(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		time.Sleep(probeAfter - silence)
		if r.answerAt(workerOf(2), r.takeDatagrams(stun.IsMessage)) != nil {
			r.t.Fatal("the standby was asked before it had time to take the room over")
		}
		time.Sleep(2 * silence)
		if m := r.answerAt(workerOf(2), r.takeDatagrams(stun.IsMessage)); m == nil || !m.Contains(wire.AttrDetour) {
			r.t.Fatalf("the standby was sent %v", m)
		}
		r.wantSendingTo(2)
		r.step(func(time.Duration) {
			if !r.transport.ice.lost {
				r.t.Error("the worker is no longer reported as out of reach")
			}
		})
		r.answerAt(workerOf(2), r.takeDatagrams(stun.IsMessage))
		time.Sleep(beatInterval)
		if m := r.answerAt(workerOf(1), r.takeDatagrams(stun.IsMessage)); m == nil || m.Contains(stun.AttrUseCandidate) {
			r.t.Fatalf("the worker was sent %v", m)
		}
		r.wantSendingTo(1)
	})
}

func TestAClientThatCannotTurnToItsRelayInAnOutageTakesADetour(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		r.step(func(time.Duration) { r.session.route.RelayAddresses = []string{"192.0.2.9:1"} })
		r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Waiting{Waiting: &signalpb.Waiting{Reason: signalpb.Waiting_REASON_OUTAGE}}})
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		time.Sleep(probeAfter + silence)
		if m := r.answerAt(workerOf(2), r.takeDatagrams(stun.IsMessage)); m == nil || !m.Contains(wire.AttrDetour) {
			r.t.Fatalf("the standby was sent %v", m)
		}
	})
}

// goByFirstStandby leaves the client on a detour by worker 2, with a pair to worker 3 as well.
func (r *rig) goByFirstStandby() {
	r.nameBothStandbys()
	r.arrive(r.audio(1, 1), r.audio(1, 2))
	time.Sleep(probeAfter + silence)
	r.answerAt(workerOf(2), r.takeDatagrams(stun.IsMessage))
	r.answerAt(workerOf(2), r.takeDatagrams(stun.IsMessage))
	r.arrive(r.audio(1, 3))
	r.wantSendingTo(2)
}

// Bug 4132.
func TestAClientOnADetourMovesToANewFirstStandbyAtOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		r.goByFirstStandby()
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: routeWith(1, 3, 2)}})
		time.Sleep(time.Millisecond)
		checks := r.takeDatagrams(stun.IsMessage)
		r.answerAt(workerOf(2), checks)
		r.wantSendingTo(2)
		if m := r.answerAt(workerOf(3), checks); m == nil || !m.Contains(wire.AttrDetour) {
			r.t.Fatalf("the next standby was sent %v", m)
		}
		r.wantSendingTo(3)
	})
}

// Bug 4130.
func TestAClientGoesByTheSecondStandbyIfTheFirstLeadsNowhere(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameBothStandbys()
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		time.Sleep(probeAfter + silence)
		if r.answerAt(workerOf(3), r.takeDatagrams(stun.IsMessage)) != nil {
			r.t.Fatal("both were asked at once")
		}
		time.Sleep(probeAfter)
		r.answerAt(workerOf(3), r.takeDatagrams(stun.IsMessage))
		r.wantSendingTo(3)
	})
}
