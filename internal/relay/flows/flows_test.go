package flows

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

var alice, mallory = ice.ID{1}, ice.ID{2}

func address(port uint16) tunnel.Client {
	return tunnel.Client{Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)}
}

// Each epoch has a worker of its own.
func worker(epoch uint64) udp.Path {
	return udp.Path{Remote: netip.AddrPortFrom(netip.MustParseAddr("10.0.0.1"), uint16(epoch))}
}

func flowID(transport ice.ID, epoch uint64) uint64 { return epoch<<8 | uint64(transport[0]) }

func password(transport ice.ID) string { return "password of " + transport.Ufrag(0) }

func check(transport ice.ID, password string) []byte {
	return stun.MustBuild(stun.BindingRequest, stun.NewUsername(transport.Ufrag(0)+":client"), stun.NewShortTermIntegrity(password)).Raw
}

// rig drives a table as a relay does.
type rig struct {
	*Table
	now      time.Duration
	sequence uint64
	// superseded says that the last announcement was answered so.
	superseded bool
}

func newRig() *rig { return &rig{Table: New(), now: time.Hour} }

// announcement says that the owner sends to a client, or with none that it seeks it.
func (r *rig) announcement(transport ice.ID, epoch uint64, to ...tunnel.Client) *clusterpb.Flow {
	r.sequence++
	a := &clusterpb.Flow{Transport: transport[:], Passwords: []string{password(transport)}, Epoch: epoch, Sequence: r.sequence, Id: flowID(transport, epoch), Seeking: true}
	for _, client := range to {
		a.Client, a.Seeking = client.Append(nil), false
	}
	return a
}

func (r *rig) take(a *clusterpb.Flow, from udp.Path) (answered bool) {
	if !r.Refresh(a, from, r.now) {
		r.Announce(a, from, r.now)
	}
	h, _, answered := r.Answer(a, from, r.now)
	r.superseded = answered && h.Superseded() && h.Flow == a.Id
	return answered && !h.Superseded()
}

func (r *rig) announce(transport ice.ID, epoch uint64, to ...tunnel.Client) (answered bool) {
	return r.take(r.announcement(transport, epoch, to...), worker(epoch))
}

func (r *rig) check(from tunnel.Client, stream Stream, packet []byte) {
	if c, ok := r.Verify(packet, new(ice.Message)); ok && r.Judge(from, stream, c, r.now) == Newcomer {
		r.Admit(from, stream, c)
	}
}

func (r *rig) join(transport ice.ID, from tunnel.Client) {
	r.announce(transport, 1)
	r.check(from, nil, check(transport, password(transport)))
	r.up(from)
	r.announce(transport, 1, from)
}

// up returns the flow that a client's packet is passed on under, or 0.
func (r *rig) up(from tunnel.Client) uint64 {
	id, owner, ok := r.Up(from, netip.Addr{}, r.now)
	if !ok || owner != worker(id>>8) {
		return 0
	}
	return id
}

func (r *rig) down(transport ice.ID, epoch uint64, to tunnel.Client) bool {
	_, _, ok := r.Down(tunnel.Header{Flow: flowID(transport, epoch), Client: to}, worker(epoch).Remote)
	return ok
}

func (r *rig) wait(d time.Duration) {
	r.now += d
	r.Expire(r.Due(r.now).Due, r.now)
}

func TestOnlyAnAuthenticCheckAdmitsAnAddress(t *testing.T) {
	r := newRig()
	r.join(alice, address(1))
	r.join(mallory, address(2))
	r.check(address(3), nil, check(alice, password(mallory)))
	if r.up(address(3)) != 0 {
		t.Error("another flow's password was good enough")
	}
	r.check(address(3), nil, check(alice, password(alice)))
	if r.up(address(3)) != flowID(alice, 1) {
		t.Error("her own was not")
	}
}

func TestAnOldOwnerIsShutOut(t *testing.T) {
	r := newRig()
	r.join(alice, address(1))
	if !r.announce(alice, 2) {
		t.Error("the successor was not told of the client")
	}
	for _, silence := range []time.Duration{0, lapseAfter, forgetAfter / 2} {
		r.wait(silence)
		r.up(address(1))
		if r.announce(alice, 1) || r.down(alice, 1, address(1)) || !r.down(alice, 2, address(1)) {
			t.Errorf("after %v the old owner had the client back", silence)
		}
		if !r.superseded {
			t.Error("it was not told")
		}
	}
}

// Only the first relay has heard the successor.
func TestARelayThatTheSuccessorCannotReachShutsTheOldOwnerOut(t *testing.T) {
	first, second := newRig(), newRig()
	first.join(alice, address(1))
	first.announce(alice, 2)
	if first.down(alice, 1, address(1)) {
		t.Fatal("the owner was not replaced")
	}
	first.announce(alice, 2, address(1))
	second.announce(alice, 1, address(1))
	second.Succeed(first.Successions(first.now), second.now)
	second.up(address(1))
	if second.down(alice, 1, address(1)) {
		t.Error("the second relay passes on the old owner's packets")
	}
	second.announce(alice, 2, address(1))
	if !second.down(alice, 2, address(1)) {
		t.Error("it does not serve the successor, once it hears that")
	}
}

// To such a relay, the old owner looks like one that keeps its calls through a store outage.
func TestARelayThatIsCutOffWithTheOldOwnerShutsItOut(t *testing.T) {
	knownbug.Expect(t, "the second relay passes on the old owner's packets")
	first, second := newRig(), newRig()
	first.join(alice, address(1))
	first.announce(alice, 2, address(1))
	second.announce(alice, 1, address(1))
	second.up(address(1))
	if second.down(alice, 1, address(1)) {
		t.Error("the second relay passes on the old owner's packets")
	}
}

func TestAPacketNeedsTheOwnersFlowAndAddress(t *testing.T) {
	r := newRig()
	r.join(alice, address(1))
	r.take(r.announcement(alice, 2), worker(1))
	if r.down(alice, 1, address(1)) {
		t.Error("a worker that has claimed its own room again sent under the old epoch")
	}
	if r.down(alice, 2, address(1)) {
		t.Error("a packet passed from an address that has announced nothing")
	}
}

func TestAReplayedAnnouncementRedirectsNothing(t *testing.T) {
	r := newRig()
	r.join(alice, address(1))
	a := r.announcement(alice, 1, address(1))
	r.take(a, worker(1))
	r.take(a, worker(66))
	if r.up(address(1)) == 0 {
		t.Error("the client's packets no longer go to its owner")
	}
}

func TestANewRelayLearnsAClientFromItsOwnerAndWaitsToHearIt(t *testing.T) {
	r := newRig()
	r.announce(alice, 1, address(1))
	if r.announce(alice, 2) || r.down(alice, 2, address(1)) {
		t.Error("the relay took on a client that sends to another")
	}
	if r.up(address(1)) != flowID(alice, 2) || !r.down(alice, 2, address(1)) {
		t.Error("the client needed a check")
	}
}

func TestAnAddressStaysWithTheFlowThatUsesIt(t *testing.T) {
	r := newRig()
	r.join(alice, address(1))
	r.join(mallory, address(1))
	if r.up(address(1)) != flowID(alice, 1) || r.down(mallory, 1, address(1)) {
		t.Error("a check in her name took her address")
	}
	r.wait(holdFor)
	r.join(mallory, address(1))
	if r.up(address(1)) != flowID(mallory, 1) {
		t.Error("the address of somebody who has left could not be used again")
	}
	r.wait(carriedFor)
	r.announce(mallory, 1, address(1))
	r.join(alice, address(1))
	if r.up(address(1)) != flowID(alice, 1) {
		t.Error("nor could that of somebody who has fallen silent")
	}
}

type connection struct{ closed bool }

func (*connection) Send([]byte) {}
func (c *connection) Close()    { c.closed = true }

func TestReplayedChecksAreBoundedAndNeverPushTheClientOut(t *testing.T) {
	r, first := newRig(), new(connection)
	r.join(alice, address(1))
	r.check(tunnel.Client{Address: address(1).Address, Stream: true}, first, check(alice, password(alice)))
	admitted := 0
	for port := range uint16(1000) {
		r.wait(time.Millisecond)
		r.check(address(2+port), nil, check(alice, password(alice)))
		if r.up(address(2+port)) != 0 {
			admitted++
		}
	}
	if admitted > maxClients+newcomerRate || len(r.byClient) != maxClients || !first.closed || !r.down(alice, 1, address(1)) {
		t.Errorf("%d were admitted and %d kept; the oldest closed: %v; the client reached: %v", admitted, len(r.byClient), first.closed, r.down(alice, 1, address(1)))
	}
}

func TestAFlowWaitsForASuccessorAndIsThenForgotten(t *testing.T) {
	r := newRig()
	r.join(alice, address(1))
	r.wait(forgetAfter - time.Second)
	if r.up(address(1)) != 0 {
		t.Error("packets still go to a worker that is long gone")
	}
	for range 1000 {
		r.wait(time.Second)
		r.up(address(1))
	}
	if !r.announce(alice, 2) || r.up(address(1)) != flowID(alice, 2) {
		t.Error("a successor that came after a long outage did not get the client")
	}
	r.wait(forgetAfter)
	if len(r.byTransport)+len(r.byClient) != 0 {
		t.Error("the table is not empty")
	}
}

func TestEpochsOnlyRiseWhateverArrives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, newest := newRig(), map[ice.ID]uint64{}
		for range rapid.IntRange(1, 200).Draw(t, "steps") {
			who, epoch := rapid.SampledFrom([]ice.ID{alice, mallory}).Draw(t, "who"), rapid.Uint64Range(1, 4).Draw(t, "epoch")
			client := address(rapid.Uint16Range(1, 10).Draw(t, "port"))
			[]func(){
				func() { r.announce(who, epoch) },
				func() { r.announce(who, epoch, client) },
				func() { r.check(client, nil, check(who, password(who))) },
				func() { r.wait(holdFor) },
			}[rapid.IntRange(0, 3).Draw(t, "step")]()
			r.up(client)
			for epoch := range uint64(5) {
				if r.down(who, epoch, client) {
					if epoch < newest[who] {
						t.Fatalf("epoch %d passed after %d", epoch, newest[who])
					}
					newest[who] = epoch
				}
			}
			listed := 0
			for _, f := range r.byTransport {
				listed += len(f.clients)
			}
			if listed != len(r.byClient) {
				t.Fatalf("flows list %d clients of %d", listed, len(r.byClient))
			}
		}
	})
}

func FuzzVerify(f *testing.F) {
	authentic := check(alice, password(alice))
	f.Add(authentic)
	f.Add(check(alice, "a guess"))
	r := newRig()
	r.join(alice, address(1))
	f.Fuzz(func(t *testing.T, packet []byte) {
		passed := bytes.Clone(packet)
		if _, ok := r.Verify(passed, new(ice.Message)); ok && !bytes.Contains(packet, authentic[len(authentic)-20:]) {
			t.Error("a forgery passed")
		}
		if !bytes.Equal(passed, packet) {
			t.Error("the packet was changed")
		}
	})
}

func TestAConnectionWithNoOwnerEndsThoughItSendsOn(t *testing.T) {
	r, from := newRig(), address(1)
	from.Stream = true
	r.join(alice, from)
	for range forgetAfter / time.Second {
		r.up(from)
		r.wait(time.Second)
	}
	if r.Has(from, nil) {
		t.Error("the relay still holds the connection")
	}
}

func TestANewRelayFindsAClientWhereTheLogHasIt(t *testing.T) {
	fresh, seasoned := newRig(), newRig()
	seasoned.join(alice, address(2))
	for r, want := range map[*rig]uint64{fresh: flowID(alice, 2), seasoned: 0} {
		a := r.announcement(alice, 2, address(1))
		a.Seeking = true
		r.take(a, worker(2))
		if r.up(address(1)) != want {
			t.Errorf("a packet from the logged address goes up under the flow %d, want %d", r.up(address(1)), want)
		}
	}
}

func TestASearchIsAnsweredOnlyForTheNewestOwner(t *testing.T) {
	r, public := newRig(), netip.MustParseAddr("203.0.113.1")
	r.announce(alice, 1, address(1))
	r.announce(alice, 2)
	if _, _, ok := r.Found(tunnel.NewSearch(alice, flowID(alice, 1)), public, r.now); ok {
		t.Error("the old owner's search is answered")
	}
	answer, owner, _ := r.Found(tunnel.NewSearch(alice, flowID(alice, 2)), public, r.now)
	if answer != (tunnel.Header{Flow: flowID(alice, 2), Client: address(1)}) || owner != worker(2) {
		t.Fatalf("the answer is %v, to %v", answer, owner)
	}
	if to, _, ok := r.Down(answer, worker(2).Remote); !ok || to.Local != public {
		t.Errorf("the client is sent to by %v", to)
	}
}
