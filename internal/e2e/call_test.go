package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// timeout is far above every timing target, which the benchmarks hold.
const timeout = time.Minute

// recovery is as long as a gateway lets a client be silent, so a handoff that had to wait for that fails.
const recovery = 15 * time.Second

// call is one room in a cluster of its own.
type call struct {
	*cluster.Cluster
	t *testing.T
}

func startCall(t *testing.T, workers int) *call {
	t.Helper()
	return startCallIn(t, cluster.Config{Gateways: 1, Workers: workers})
}

func startCallIn(t *testing.T, cfg cluster.Config) *call {
	t.Helper()
	t.Parallel()
	cfg.StoreNodes, cfg.Loops = 1, 1
	return &call{clustertest.Start(t, cfg), t}
}

func (c *call) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *call) context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// await polls until problem returns nil.
func (c *call) await(problem func() error) {
	c.t.Helper()
	c.awaitWithin(timeout, problem)
}

// awaitWithin does not count the time for which the machine stood still.
func (c *call) awaitWithin(limit time.Duration, problem func() error) {
	c.t.Helper()
	c.check(c.problemAfter(limit, problem))
}

// problemAfter returns nil as soon as a problem has gone, or else what it is once the machine has run for the limit.
func (c *call) problemAfter(limit time.Duration, problem func() error) error {
	machine, began := standstill.Watch(c.t), time.Now()
	for ; problem() != nil; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > limit && machine.Elapsed() > limit {
			return problem()
		}
	}
	return nil
}

// dropsAfter is how long a worker must be held up before it drops what it had queued.
const dropsAfter = 300 * time.Millisecond

// longStops returns the standstills in which a worker may have dropped what it had queued.
func longStops(machine *standstill.Watcher) []standstill.Span {
	return slices.DeleteFunc(machine.Spans(), func(s standstill.Span) bool { return s.To.Sub(s.From) < dropsAfter })
}

// framesExcused is how many frames each stream may have lost because the machine stood still.
func framesExcused(machine *standstill.Watcher, interval time.Duration) (frames int) {
	for _, s := range longStops(machine) {
		frames += int(s.To.Sub(s.From)/interval) + 1
	}
	return frames
}

// revive starts a process again once it has exited.
func (c *call) revive(p *cluster.Process) {
	c.t.Helper()
	c.check(p.Restart(c.context()))
	c.check(p.Ready(c.context()))
}

// person is a client, with a record of what it was given.
type person struct {
	*client.Client
	t    *testing.T
	call *call
	name string
	wire *wire

	mu        sync.Mutex
	onMessage func(*signalpb.ServerMessage)
	epoch     uint64
	events    []*signalpb.Event
	slots     map[[2]int]*playback
	played    map[view]int
	past      map[uint32]uint32 // by track, the frame number up to which none may be played again
	repaired  int
}

// view is a layer of a track under an epoch.
type view struct {
	track, layer uint32
	epoch        uint64
}

type option func(*client.Config, *token.Claims)

// checkingAfter makes a client as slow as a browser to start ICE, and leaves it no other way to move.
func checkingAfter(delay time.Duration) option {
	return func(cfg *client.Config, claims *token.Claims) {
		withoutStandby(cfg, claims)
		cfg.Trace.CheckDelay = func() time.Duration { return delay }
	}
}

func (c *call) join(name string, options ...option) *person {
	c.t.Helper()
	p := c.invite(name, options...)
	c.check(p.Join(c.context()))
	c.check(p.WaitMedia(c.context()))
	return p
}

func (c *call) dial(ctx context.Context, url string) (client.Conn, error) {
	return client.DialWebSocket(ctx, url, c.HTTPClient())
}

// invite returns a person who has yet to join.
func (c *call) invite(name string, options ...option) *person {
	c.t.Helper()
	p := &person{t: c.t, call: c, name: name, wire: new(wire), slots: map[[2]int]*playback{}, played: map[view]int{}}
	claims := token.Claims{Room: "standup", Identity: name, Grants: token.Grants{Publish: true, Subscribe: true}}
	cfg := client.Config{
		Gateways: c.Gateways(), VideoSlots: 4, Listen: p.wire.listen, Dial: c.dial,
		OnEvent: p.event, OnFrame: p.frame, OnPacket: p.packet,
		Trace: client.Trace{Keys: p.wire.setKeys, Received: p.received, Admitted: p.admitted},
	}
	for _, apply := range options {
		apply(&cfg, &claims)
	}
	signed, err := c.Token(claims)
	c.check(err)
	if cfg.Token == "" {
		cfg.Token = signed
	}
	closed := make(chan struct{})
	cfg.OnClose = func(error) { close(closed) }
	p.Client, err = client.New(cfg)
	c.check(err)
	c.t.Cleanup(func() {
		p.Close()
		<-closed
		p.wire.close()
		p.wire.audit(c.t, name)
		if c.t.Failed() {
			fmt.Fprintf(c.t.Output(), "%s: %+v %+v\n", name, p.Session(), p.Stats())
		}
	})
	return p
}

func (p *person) must(r *client.Request) {
	p.t.Helper()
	if err := r.Wait(p.call.context()); err != nil {
		p.t.Fatalf("%s: %v: %v", p.name, r.Change, err)
	}
}

// owner is the worker that attached p last.
func (p *person) owner() *cluster.Process { return p.call.Process(p.Session().Worker) }

// handOff does something to the room's owner, and waits until p has another.
func (p *person) handOff(fault func(*cluster.Process) error) *cluster.Process {
	p.t.Helper()
	owner, epoch := p.owner(), p.Session().Epoch
	p.call.check(fault(owner))
	p.call.awaitWithin(recovery, func() error {
		if s := p.Session(); s.Epoch <= epoch || s.Worker == owner.Name {
			return fmt.Errorf("%s is still with %s", p.name, owner.Name)
		}
		return nil
	})
	return owner
}

// killAtNextAttached kills whichever worker next attaches p, before p gets its turn back.
func (p *person) killAtNextAttached() <-chan *cluster.Process {
	killed := make(chan *cluster.Process, 1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.onMessage = func(m *signalpb.ServerMessage) {
		if a := m.GetAttached(); a != nil {
			p.onMessage = nil
			worker := p.call.Process(a.Worker)
			if err := worker.Kill(); err != nil {
				p.t.Error(err)
			}
			killed <- worker
		}
	}
	return killed
}

func receive[T any](t *testing.T, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(timeout):
		t.Fatal("nothing happened")
		panic("unreachable")
	}
}

// plays waits for five more frames of a layer, under p's newest epoch.
func (p *person) plays(s *source, layer int) {
	p.t.Helper()
	p.playsFrames(s, layer, 5)
}

func (p *person) playsFrames(s *source, layer, frames int) {
	p.t.Helper()
	var watched view
	var from int
	p.call.awaitWithin(recovery, func() error {
		v := view{s.ID(), uint32(layer), p.Session().Epoch}
		p.mu.Lock()
		defer p.mu.Unlock()
		if v != watched {
			watched, from = v, p.played[v]
		}
		if p.played[v] < from+frames {
			return fmt.Errorf("%s does not play %+v; so far %+v", p.name, v, p.played)
		}
		return nil
	})
}

// watch subscribes and waits for the picture.
func (p *person) watch(slot int, s *source, layer int) {
	p.t.Helper()
	p.must(p.Subscribe(slot, s.ID(), layer))
	p.plays(s, layer)
}

// sees waits for an event.
func (p *person) sees(what string, match func(*signalpb.Event) bool) {
	p.t.Helper()
	p.call.await(func() error {
		if p.count(match) == 0 {
			return fmt.Errorf("%s has not seen %s", p.name, what)
		}
		return nil
	})
}

func (p *person) count(match func(*signalpb.Event) bool) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(p.events), func(e *signalpb.Event) bool { return !match(e) }))
}

func (p *person) tally() (skips, repaired int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slot := range p.slots {
		skips += slot.skips
	}
	return skips, p.repaired
}

func (p *person) received(m *signalpb.ServerMessage) {
	p.wire.addRoute(m.GetRoute())
	p.wire.addRoute(m.GetAttached().GetRoute())
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.onMessage != nil {
		p.onMessage(m)
	}
}

func (p *person) admitted(m *signalpb.ServerMessage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.Epoch != 0 {
		p.given(m.Epoch)
	}
}

func (p *person) given(epoch uint64) {
	if epoch < p.epoch {
		p.t.Errorf("%s was given epoch %d after %d", p.name, epoch, p.epoch)
	}
	p.epoch = epoch
}

func (p *person) event(e *signalpb.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.events); n > 0 && e.Position <= p.events[n-1].Position {
		p.t.Errorf("%s was given position %d after %d", p.name, e.Position, p.events[n-1].Position)
	}
	p.events = append(p.events, e)
}

func (p *person) packet(packet *client.Packet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.given(packet.Epoch)
	if packet.Retransmitted {
		p.repaired++
	}
}

func (p *person) frame(f *client.Frame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.given(f.Epoch)
	key := [2]int{0, f.Slot}
	if f.Video {
		key[0] = 1
	}
	if p.slots[key] == nil {
		p.slots[key] = new(playback)
	}
	s, err := p.slots[key].play(f)
	if err != nil {
		p.t.Errorf("%s, %+v: %v", p.name, f.Origin, err)
	}
	if s.number <= p.past[f.Track] {
		p.t.Errorf("%s played %+v, which is long past", p.name, s)
	}
	p.played[view{f.Track, s.layer, f.Epoch}]++
}

// pair is the smallest call: ada sends sound and one layer of video, and bob gets both.
type pair struct {
	ada, bob           *person
	camera, microphone *source
}

func (c *call) pair(options ...option) pair {
	c.t.Helper()
	p := pair{ada: c.join("ada", options...), bob: c.join("bob", options...)}
	p.camera, p.microphone = p.ada.camera(), p.ada.microphone()
	p.bob.must(p.bob.Subscribe(0, p.camera.ID(), 0))
	p.flows()
	return p
}

func (p pair) flows() {
	p.bob.t.Helper()
	p.bob.plays(p.camera, 0)
	p.bob.plays(p.microphone, 0)
}

// keptTheirKeys checks that nobody needed a second handshake or join.
func keptTheirKeys(t *testing.T, people ...*person) {
	t.Helper()
	for _, p := range people {
		if s := p.Stats(); s.Reconnects > 0 || s.Rejoins > 0 || p.Err() != nil {
			t.Errorf("%s started over: %v, %+v", p.name, p.Err(), s)
		}
	}
}
