package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var (
	kill  = (*cluster.Process).Kill
	pause = (*cluster.Process).Pause
	drain = (*cluster.Process).Drain
)

func comingOrGoing(e *signalpb.Event) bool {
	return e.GetJoined() != nil || e.GetLeft() != nil || e.GetEnded() != nil
}

func TestAnOwnerThatWakesAfterEveryTimeoutChangesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("sleeps through the resume window and the empty-room timeout")
	}
	c := startCall(t, 2)
	p := c.pair()
	zombie := p.bob.handOff(pause)
	p.flows()
	time.Sleep(32 * time.Second)
	c.check(zombie.Resume())
	p.bob.playsFrames(p.camera, 0, 45)

	if eve := c.join("eve"); len(eve.Roster().Participants) != 3 || len(eve.Roster().Tracks) != 2 {
		t.Errorf("the roster is %v", eve.Roster())
	}
	keptTheirKeys(t, p.ada, p.bob)
}

func TestAnOwnerThatWakesAtOnceIsIgnored(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair()
	c.check(p.bob.handOff(pause).Resume())
	p.bob.playsFrames(p.camera, 0, 20)
	p.flows()
	keptTheirKeys(t, p.ada, p.bob)
}

func TestADrainLosesNothing(t *testing.T) {
	c := startCall(t, 2)
	var people []*person
	var cameras []*source
	for i := range 5 {
		people = append(people, c.join(fmt.Sprint("p", i), checkingAfter(time.Duration(i)*60*time.Millisecond)))
		cameras = append(cameras, people[i].camera())
	}
	voice := people[0].microphone()
	everyView := func(do func(p *person, slot int, camera *source)) {
		for i, p := range people {
			for slot := range 4 {
				do(p, slot, cameras[(i+1+slot)%5])
			}
		}
	}
	everyView(func(p *person, slot int, camera *source) { p.must(p.Subscribe(slot, camera.ID(), 0)) })
	flows := func() {
		everyView(func(p *person, _ int, camera *source) { p.playsFrames(camera, 0, 1) })
		people[1].plays(voice, 0)
	}

	type record struct{ id, skips, keyframes, membership int }
	records := func() (all [5]record) {
		for i, p := range people {
			skips, _ := p.tally()
			_, keyframes := cameras[i].counts()
			all[i] = record{int(p.Session().Participant), skips, keyframes, p.count(comingOrGoing)}
		}
		return all
	}
	flows()
	machine, before := standstill.Watch(t), records()
	receive(t, people[0].handOff(drain).Exited())
	flows()
	after := records()
	excused := 4*framesExcused(machine, frameInterval) + framesExcused(machine, audioInterval)
	for i, got := range after {
		want := before[i]
		if lost := got.skips - want.skips; excused > 0 && lost <= excused {
			want.skips, want.keyframes = got.skips, min(got.keyframes, want.keyframes+len(longStops(machine)))
		}
		if got != want {
			t.Errorf("the drain changed %+v to %+v; the machine stood still for %v", before[i], got, machine.Total())
		}
	}
	keptTheirKeys(t, people...)
}

func TestTheSuccessorDiesInTheTakeover(t *testing.T) {
	c := startCall(t, 3)
	p := c.pair()
	killed := p.bob.killAtNextAttached()
	p.bob.handOff(kill)
	successor := receive(t, killed)
	receive(t, successor.Exited())
	p.flows()
	if p.bob.owner() == successor {
		t.Errorf("bob is still with %s", successor.Name)
	}
	keptTheirKeys(t, p.ada, p.bob)
}

func TestFiveTakeoversBeforeASubscribersFirstPacket(t *testing.T) {
	c := startCall(t, 2)
	p, eve := c.pair(), c.invite("eve")
	eve.wire.filter(dropping(datagram.isRTP), nil)
	c.check(eve.Join(c.context()))
	c.check(eve.WaitMedia(c.context()))
	eve.must(eve.Subscribe(0, p.camera.ID(), 0))
	for range 5 {
		c.revive(eve.handOff(kill))
		p.flows()
	}
	eve.wire.filter(nil, nil)
	eve.plays(p.camera, 0)
	eve.plays(p.microphone, 0)
	keptTheirKeys(t, p.ada, p.bob, eve)
}

func TestManyTakeoversThatASubscriberMisses(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair()
	p.bob.wire.filter(dropping(datagram.isRTP), nil)
	for range 6 { // enough to put audio out of SRTP's reach too
		c.revive(p.bob.handOff(kill))
	}
	p.bob.wire.filter(nil, nil)
	p.flows()
	if p.bob.Stats().SlotsRolled == 0 {
		t.Error("no slot rolled")
	}
	keptTheirKeys(t, p.ada, p.bob)
}

func TestTheOldOwnerDiesInADrain(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair(checkingAfter(100 * time.Millisecond))
	// The last comes while it relays for clients that have yet to move.
	for after := time.Millisecond; after < 100*time.Millisecond; after *= 2 {
		c.revive(p.bob.handOff(func(owner *cluster.Process) error {
			c.check(owner.Drain())
			time.Sleep(after)
			return owner.Kill()
		}))
		p.flows()
	}
	keptTheirKeys(t, p.ada, p.bob)
}

func TestTheSuccessorDiesInADrain(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair(checkingAfter(100 * time.Millisecond))
	for after := time.Millisecond; after < 100*time.Millisecond; after *= 2 {
		owner, successor := p.bob.owner(), c.Process("w1")
		if successor == owner {
			successor = c.Process("w2")
		}
		c.check(owner.Drain())
		time.Sleep(after)
		c.check(successor.Kill())
		c.revive(successor)
		c.revive(owner)
		p.flows()
	}
	keptTheirKeys(t, p.ada, p.bob)
}

func TestACrashInTheMiddleOfAJoin(t *testing.T) {
	// Each arranges for crash to be called at one point of eve's join.
	for name, arrange := range map[string]func(eve *person, owner *cluster.Process, crash func()){
		"before the owner reads it": func(eve *person, owner *cluster.Process, crash func()) {
			eve.call.check(owner.Pause())
			time.AfterFunc(100*time.Millisecond, crash)
		},
		"before ICE": func(eve *person, _ *cluster.Process, _ func()) { eve.killAtNextAttached() },
		"at the ClientHello": func(eve *person, _ *cluster.Process, crash func()) {
			eve.wire.filter(nil, func(d datagram, pass func()) {
				if d.isDTLS() {
					crash()
				}
				pass()
			})
		},
		"with the keys in the log and the last flight lost": func(eve *person, _ *cluster.Process, crash func()) {
			var once sync.Once
			eve.wire.filter(dropping(func(d datagram) (lost bool) {
				if d[0] == 20 { // ChangeCipherSpec
					once.Do(func() { crash(); lost = true })
				}
				return lost
			}), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCall(t, 2)
			p, eve := c.pair(), c.invite("eve")
			owner := p.bob.owner()
			arrange(eve, owner, sync.OnceFunc(func() { _ = owner.Kill() }))
			subscribed := eve.Subscribe(0, p.camera.ID(), 0)
			c.check(eve.Join(c.context()))
			eve.must(subscribed)
			receive(t, owner.Exited())

			eve.plays(p.camera, 0)
			if reconnected := eve.Stats().Reconnects > 0; reconnected == (name == "before the owner reads it") {
				t.Errorf("eve's counts are %+v", eve.Stats())
			}
			p.bob.watch(1, eve.camera(), 0)
			if n := p.bob.count(comingOrGoing); n != 1 {
				t.Errorf("bob saw %d joins and leaves, want eve's join alone", n)
			}
		})
	}
}

func TestFiftySubscribersResumeOneAfterAnother(t *testing.T) {
	c := startCall(t, 2)
	ada := c.join("ada")
	camera := ada.camera()
	var viewers []*person
	for i := range 50 {
		v := c.invite(fmt.Sprint("viewer", i), checkingAfter(time.Duration(i)*40*time.Millisecond))
		subscribed := v.Subscribe(0, camera.ID(), 0)
		c.check(v.Join(c.context()))
		v.must(subscribed)
		viewers = append(viewers, v)
	}
	for _, v := range viewers {
		v.playsFrames(camera, 0, 1)
	}

	camera.mu.Lock()
	camera.ignore, camera.requests = 2, nil // The library's own request, and the worker's first.
	camera.mu.Unlock()
	began := time.Now()
	viewers[0].handOff(kill)
	for _, v := range viewers {
		v.playsFrames(camera, 0, 1)
	}
	// The camera throttles its keyframes. The worker must merge the requests: it may
	// repeat one that brought nothing, but not pass on one for every viewer.
	requests, keyframes := camera.counts()
	if most := 4 * int(time.Since(began)/keyframeThrottle+1); requests > most {
		t.Errorf("%d requests brought %d keyframes in %v", requests, keyframes, time.Since(began))
	}
	keptTheirKeys(t, viewers...)
}

func TestEachViewerResumesOnItsLayer(t *testing.T) {
	c := startCall(t, 2)
	ada := c.join("ada")
	camera := ada.camera(simulcast()...)
	viewers := []*person{c.join("low"), c.join("middle"), c.join("high")}
	for layer, v := range viewers {
		v.watch(0, camera, layer)
	}
	// One word of extensions holds the transport-wide number, and no MID or RID.
	c.await(func() error {
		sent := ada.wire.current().sent
		for _, d := range sent[max(0, len(sent)-30):] {
			if d.isVP8() && d[15] != 1 {
				return fmt.Errorf("SSRC %d still sends its MID", d.ssrc())
			}
		}
		return nil
	})

	ada.handOff(kill)
	for layer, v := range viewers {
		v.plays(camera, layer)
	}
	var skips, repairs [3]int
	machine, resent := standstill.Watch(t), ada.Stats().Retransmitted
	ada.wire.filter(nil, losingVideo(13))
	for layer, v := range viewers {
		skips[layer], repairs[layer] = v.tally()
		v.wire.filter(losingVideo(17), nil)
	}
	for layer, v := range viewers {
		c.await(func() error {
			if _, repaired := v.tally(); repaired < repairs[layer]+3 || ada.Stats().Retransmitted == resent {
				return fmt.Errorf("%s has had %d retransmissions, and ada has sent %d", v.name, repaired, ada.Stats().Retransmitted)
			}
			return nil
		})
		v.playsFrames(camera, v.layer(0), 1)
		if now, _ := v.tally(); now-skips[layer] > framesExcused(machine, frameInterval) {
			t.Errorf("%s lost %d frames for good", v.name, now-skips[layer])
		}
	}
}

// losingVideo drops every nth first transmission of each video stream.
func losingVideo(n uint16) filter {
	return dropping(func(d datagram) bool { return d.isVP8() && d.sequence()%n == 0 })
}

// layer is the one that a video slot showed last.
func (p *person) layer(slot int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int(p.slots[[2]int{1, slot}].last().layer)
}

func TestATakeoverInTheMiddleOfALayerSwitch(t *testing.T) {
	c := startCall(t, 2)
	camera, bob := c.join("ada").camera(simulcast()...), c.join("bob")
	bob.watch(0, camera, 0)
	for i, layer := range []int{2, 1, 0, 1, 2, 0} {
		switched := bob.Subscribe(0, camera.ID(), layer)
		switch i {
		case 1: // before it is acknowledged
			c.revive(bob.handOff(kill))
		case 3: // while it waits for its keyframe
			bob.must(switched)
			c.revive(bob.handOff(kill))
		case 4:
			bob.must(switched)
			c.revive(bob.handOff(drain))
		}
		bob.must(switched)
		bob.plays(camera, layer)
	}
}
