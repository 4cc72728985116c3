package client

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/stun/v4"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/knownbug"
	wire "github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// nameStandby has the owner of an epoch name that of the next, which checks the client once it has been checked.
func (r *rig) nameStandby(epoch uint64) {
	route := routeOf(epoch)
	route.Standby, route.StandbyAddresses = epoch+1, routeOf(epoch+1).Addresses
	r.say(&signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Route{Route: route}})
	time.Sleep(standbyRetry)
	if !slices.ContainsFunc(r.takeDatagrams(stun.IsMessage), func(d sentDatagram) bool { return d.to == workerOf(epoch+1) }) {
		r.t.Fatal("the standby was not checked")
	}
	if !r.checkFrom(workerOf(epoch + 1)) {
		r.t.Fatal("the standby was not answered")
	}
}

// checkFrom reports whether the client answers an authentic check.
func (r *rig) checkFrom(from netip.AddrPort, attributes ...stun.Setter) bool {
	var password string
	r.step(func(time.Duration) { password = r.transport.standbys.password })
	check := stun.MustBuild(slices.Concat([]stun.Setter{stun.BindingRequest, stun.TransactionID}, attributes, []stun.Setter{stun.NewShortTermIntegrity(password)})...)
	r.receiver(check.Raw, from)
	return len(r.takeDatagrams(func(d []byte) bool { return stun.IsMessage(d) && d[0] == 1 })) > 0
}

func (r *rig) nominate(epoch uint64, from netip.AddrPort) bool {
	return r.checkFrom(from,
		stun.RawAttribute{Type: wire.AttrEpoch, Value: binary.BigEndian.AppendUint64(nil, epoch)},
		stun.RawAttribute{Type: wire.AttrSuccession, Value: []byte("proof")})
}

func (r *rig) wantSendingTo(epoch uint64) {
	r.t.Helper()
	var to netip.AddrPort
	r.step(func(time.Duration) { to = r.transport.ice.sendTo })
	if to != workerOf(epoch) || r.sockets != 1 {
		r.t.Errorf("media goes from socket %d to %v, and not from the first to %v", r.sockets, to, workerOf(epoch))
	}
}

func TestANominationAndItsAttachedComeInEitherOrder(t *testing.T) {
	for _, nominationFirst := range []bool{true, false} {
		inCall(t, func(r *rig) {
			r.step(func(now time.Duration) {
				r.cfg.Trace.CheckDelay = func() time.Duration { return 0 }
				r.alarm.phase = beatInterval - now%beatInterval // A routine check would look like a restart.
			})
			r.nameStandby(1)
			if !nominationFirst {
				r.attach(2, false)
				r.wantSendingTo(1)
			}
			r.nominate(2, workerOf(2))
			r.wantSendingTo(2)
			if nominationFirst {
				r.attach(2, false)
			}
			time.Sleep(2 * stall)
			if slices.ContainsFunc(r.takeDatagrams(stun.IsMessage), func(d sentDatagram) bool { return d.to == workerOf(2) }) {
				r.t.Error("ICE was restarted all the same")
			}
			r.wantSendingTo(2)
		})
	}
}

// A former standby may get the room, and send to a client that does not follow its nomination.
func TestMediaOfANewGenerationHasTheEpochOfItsNomination(t *testing.T) {
	inCall(t, func(r *rig) {
		const epoch = 7<<32 | 4
		r.attach(2, true)
		r.nameStandby(2)
		r.nominate(epoch, workerOf(4))
		r.arrive(r.audio(4, 5000))
		time.Sleep(2 * drainHold)
		if r.Session().Epoch != epoch {
			r.t.Errorf("the epoch is %x", r.Session().Epoch)
		}
	})
}

func TestANominationTellsOfSlotsWithNewSSRCs(t *testing.T) {
	inCall(t, func(r *rig) {
		const ssrcsChanged = audioSSRC + 4096
		r.nameStandby(1)
		ssrcs := stun.RawAttribute{Type: wire.AttrSSRCs, Value: binary.BigEndian.AppendUint32(nil, ssrcsChanged)}
		var password string
		r.step(func(time.Duration) { password = r.transport.standbys.password })
		r.receiver(stun.MustBuild(
			stun.BindingRequest, stun.TransactionID, stun.RawAttribute{Type: wire.AttrEpoch, Value: binary.BigEndian.AppendUint64(nil, 2)},
			stun.RawAttribute{Type: wire.AttrSuccession, Value: []byte("proof")}, ssrcs, stun.NewShortTermIntegrity(password),
		).Raw, workerOf(2))
		var answer wire.Message
		if sent := r.takeDatagrams(func(d []byte) bool { return d[0] == 1 }); len(sent) != 1 || !answer.Parse(sent[0].data) || !slices.Equal(answer.SSRCs(), []uint32{ssrcsChanged}) {
			r.t.Errorf("%d answers confirm %v", len(sent), answer.SSRCs())
		}
		r.receiver(r.protect(2, ssrcsChanged, 1000, false, []byte("\x00new")), workerOf(2))
		r.wantGiven("epoch 2 frame new")
	})
}

func TestOnlyTheStandbyOfALaterEpochMovesMedia(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		if r.nominate(2, workerOf(9)) {
			r.t.Error("a copy from another address was answered")
		}
		r.wantSendingTo(1)
		r.nominate(3, workerOf(2))
		if r.nominate(1, workerOf(1)) || r.nominate(2, workerOf(2)) {
			r.t.Error("an earlier epoch was answered")
		}
		r.wantSendingTo(2)
	})
}

// The store may go back to the last standby while the client has no gateway to tell it so.
func TestAFormerStandbyThatStillHasItsPairMovesMedia(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		route := routeOf(1)
		route.Standby, route.StandbyAddresses = 7, routeOf(7).Addresses
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}})
		if r.checkFrom(workerOf(2)) {
			r.t.Error("a former standby's pair is kept alive")
		}
		r.nominate(2, workerOf(2))
		r.wantSendingTo(2)
		if r.nominate(3, workerOf(2)) {
			r.t.Error("the owner was taken for its own standby")
		}
	})
}

func TestANewSocketChecksTheStandbyAgain(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		if err := r.Rebind(); err != nil {
			r.t.Fatal(err)
		}
		time.Sleep(standbyRetry)
		if !slices.ContainsFunc(r.takeDatagrams(stun.IsMessage), func(d sentDatagram) bool { return d.socket == 2 && d.to == workerOf(2) }) {
			r.t.Error("the standby knows only the old socket")
		}
	})
}

// routeWith returns the route of an epoch's owner, with the workers of two other epochs as its standbys. 0 stands for none.
func routeWith(epoch, first, second uint64) *signalpb.Route {
	route := routeOf(epoch)
	route.Standby, route.StandbyAddresses = first, routeOf(first).Addresses
	route.SecondStandby, route.SecondStandbyAddresses = second, routeOf(second).Addresses
	return route
}

// checked returns the workers, of those of some epochs, that the client checks within the time that it may take.
func (r *rig) checked(epochs ...uint64) []uint64 {
	time.Sleep(secondSpread)
	// The rig's owner answers no routine check, and one that goes on to a standby as a detour makes no pair.
	sent := r.takeDatagrams(func(d []byte) bool {
		m := &stun.Message{Raw: d}
		return m.Decode() == nil && !m.Contains(wire.AttrDetour)
	})
	return slices.DeleteFunc(epochs, func(epoch uint64) bool {
		return !slices.ContainsFunc(sent, func(d sentDatagram) bool { return d.to == workerOf(epoch) })
	})
}

func (r *rig) nameBothStandbys() {
	r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: routeWith(1, 2, 3)}})
	if checked := r.checked(2, 3); len(checked) != 2 || !r.checkFrom(workerOf(2)) || !r.checkFrom(workerOf(3)) {
		r.t.Fatalf("the standbys %v were checked, or one was not answered", checked)
	}
}

// Bug 4151.
func TestTwoTakeoversInARowNeedNoRoute(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameBothStandbys()
		r.nominate(2, workerOf(2))
		r.wantSendingTo(2)
		r.nominate(3, workerOf(3))
		r.wantSendingTo(3)
	})
}

func TestTheSecondStandbyKeepsItsPairUnderTheNextOwner(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameBothStandbys()
		r.nominate(2, workerOf(2))
		r.takeDatagrams(stun.IsMessage)
		r.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Route{Route: routeWith(2, 3, 4)}})
		if checked := r.checked(3, 4); !slices.Equal(checked, []uint64{4}) {
			r.t.Errorf("the standbys %v were checked, and only 4 is new", checked)
		}
	})
}

// Bug 4601.
func TestAStandbyThatIsPostedPastAFrozenGatewayIsChecked(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameBothStandbys()
		posted := must(proto.Marshal(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: routeWith(1, 4, 2)}}))
		r.step(func(now time.Duration) { r.transport.followPosted(posted, now) })
		if checked := r.checked(2, 3, 4); !slices.Equal(checked, []uint64{4}) {
			r.t.Errorf("the standbys %v were checked, and 4 is new", checked)
		}
	})
}

// Bug 4600.
func TestAClientThatMissedATakeoverLeavesASilentGatewayAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		nominated bool
		pings     int
	}{"it was not moved": {false, 1}, "it was moved": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			inCall(t, func(r *rig) {
				r.nameBothStandbys()
				r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
				if c.nominated {
					r.nominate(2, workerOf(2))
				}
				r.step(func(time.Duration) { r.transport.ice.checkAt = 0 }) // An unanswered routine check would bring a ping too.
				first, before := r.conn(), r.tally()
				r.set(true, 0)
				r.checkFrom(workerOf(3), stun.RawAttribute{Type: wire.AttrTakenOver, Value: binary.BigEndian.AppendUint64(nil, 2)})
				time.Sleep(silence + 20*time.Millisecond)
				if left, pings := r.conn() != first, r.tally().pings-before.pings; left == c.nominated || pings != c.pings {
					t.Errorf("it sent %d pings; it left its gateway: %v", pings, left)
				}
			})
		})
	}
}

// Bug 4600. Nobody is left to tell her that the silence is no stall of her own network.
func TestAnIdleClientLeavesAGatewayThatFrozeWithAllThreeWorkersWithinTwoSeconds(t *testing.T) {
	knownbug.Expect(t, "left its gateway after")
	inCall(t, func(r *rig) {
		r.nameBothStandbys()
		r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0 }) // An unanswered routine check would bring a ping too.
		first := r.conn()
		r.set(true, 0)
		if took := r.until(func() bool { return r.conn() != first }); took > 2*time.Second {
			t.Errorf("it left its gateway after %v", took)
		}
	})
}

func TestAMissedTakeoverEndsTheWaitToDial(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameBothStandbys()
		dialled := r.crashLargeGateway()
		r.tally()
		r.checkFrom(workerOf(3), stun.RawAttribute{Type: wire.AttrTakenOver, Value: binary.BigEndian.AppendUint64(nil, 2)})
		time.Sleep(time.Millisecond)
		if !dialled() {
			r.t.Error("it waits, though only a gateway can lead it to its owner")
		}
	})
}
