package client

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"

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
	r.step(func(time.Duration) { password = r.transport.standby.password })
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
	if r.step(func(time.Duration) { to = r.transport.ice.sendTo }); to != workerOf(epoch) || r.sockets != 1 {
		r.t.Errorf("media goes from socket %d to %v, and not from the first to %v", r.sockets, to, workerOf(epoch))
	}
}

func TestANominationAndItsAttachedComeInEitherOrder(t *testing.T) {
	for _, nominationFirst := range []bool{true, false} {
		inCall(t, func(r *rig) {
			r.step(func(time.Duration) { r.cfg.Trace.CheckDelay = func() time.Duration { return 0 } })
			if r.nameStandby(1); !nominationFirst {
				r.attach(2, false)
				r.wantSendingTo(1)
			}
			r.nominate(2, workerOf(2))
			if r.wantSendingTo(2); nominationFirst {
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
