package flows

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// A flow that is no longer announced keeps its client's address from other flows for holdFor,
	// and is passed to its owner for lapseAfter. It is remembered for as long as a room keeps the
	// place of somebody whose owner has crashed, and while its client sends by UDP.
	holdFor     = 4 * tunnel.Interval
	lapseAfter  = 10 * time.Second
	forgetAfter = 5 * time.Minute
	// carriedFor is how long after a client's last packet the relay counts it as its own. A viewer may report only every 7.5 s.
	carriedFor = 10 * time.Second
	// maxClients bounds a flow's addresses and streams, and newcomerRate how many it gains in a second, since each stops the loops.
	maxClients, newcomerRate = 8, 4
)

func transport(a *clusterpb.Flow) (id ice.ID) {
	copy(id[:], a.Transport)
	return id
}

// outdates reports whether the flow has had this announcement, or a later one.
func (f *flow) outdates(a *clusterpb.Flow) bool {
	if a.Epoch != f.epoch {
		return a.Epoch < f.epoch //mutant:relay-epoch
	}
	return a.Sequence <= f.sequence //mutant:relay-sequence
}

// choice returns where the owner sends after an announcement. One that is seeking leaves its predecessor's choice, which is newer than the log's.
func (f *flow) choice(a *clusterpb.Flow) tunnel.Client {
	if a.Seeking && f.chosen.Address.IsValid() {
		return f.chosen
	}
	chosen, _ := tunnel.ParseClient(a.Client)
	return chosen
}

// Refresh takes an announcement that changes nothing for packets, as nearly all are. If it returns false, call Announce.
func (t *Table) Refresh(a *clusterpb.Flow, from udp.Path, now time.Duration) bool {
	f := t.byTransport[transport(a)]
	switch {
	case f == nil:
		return false
	case f.outdates(a):
		return true
	case f.id != a.Id || f.owner != from || f.lapsed || t.lacks(f, f.choice(a), now):
		return false
	}
	f.note(a, now)
	return true
}

func (f *flow) note(a *clusterpb.Flow, now time.Duration) {
	f.inherited, f.found = f.inherited || a.Seeking || f.epoch != 0 && a.Epoch > f.epoch, !a.Seeking
	f.epoch, f.sequence, f.announced, f.chosen = a.Epoch, a.Sequence, now, f.choice(a)
	if last := f.sendsTo.Load(); last == nil || *last != f.chosen {
		f.sendsTo.Store(new(f.chosen))
	}
	if !a.Seeking {
		f.relayPort = uint16(a.RelayPort)
	}
}

// lacks reports whether an address that another relay has checked is to be added to a flow.
func (t *Table) lacks(f *flow, chosen tunnel.Client, now time.Duration) bool {
	c := t.byClient[chosen]
	return chosen.Address.IsValid() && !chosen.Stream && (c == nil || c.flow != f && !c.held(now))
}

// held reports whether a client is in use by its flow. Anybody with a flow of his own can send a check in its name.
func (c *client) held(now time.Duration) bool {
	return c.flow.chosen == c.Client && now-c.flow.announced < holdFor && !c.fellSilent(now) //mutant:relay-held
}

// Announce takes any announcement. A later epoch shuts out the earlier ones, for as long as the flow is remembered.
func (t *Table) Announce(a *clusterpb.Flow, from udp.Path, now time.Duration) {
	f := t.byTransport[transport(a)]
	switch {
	case f == nil:
		f = &flow{newcomers: rate.NewLimiter(newcomerRate, maxClients)}
		t.byTransport[transport(a)] = f
	case f.outdates(a):
		return
	}
	f.id, f.owner, f.lapsed, f.passwords = a.Id, from, false, a.Passwords
	f.note(a, now)
	if t.lacks(f, f.chosen, now) {
		t.add(&client{Client: f.chosen, flow: f}) //mutant:relay-learns
	}
}

// Answer returns what to tell the sender of an announcement that has been taken, and from which port. An old owner is told to stop,
// or a relay that had not heard its successor might yet believe it. One that seeks its client is told where that is,
// but only from the port that its predecessor sent to. Another relay would let it overtake packets that still wait there.
func (t *Table) Answer(a *clusterpb.Flow, from udp.Path, now time.Duration) (h tunnel.Header, port uint16, ok bool) {
	f := t.byTransport[transport(a)]
	if a.Epoch < f.epoch { //mutant:relay-tells-zombie
		return tunnel.Header{Flow: a.Id}, 0, true
	}
	if !a.Seeking || f.id != a.Id || f.owner != from || !t.carries(f, now) {
		return tunnel.Header{}, 0, false
	}
	return tunnel.Header{Flow: f.id, Client: f.chosen}, f.relayPort, true
}

func (t *Table) carries(f *flow, now time.Duration) bool {
	c := t.byClient[f.chosen]
	return c != nil && c.flow == f && c.heard.Load() != 0 && !c.fellSilent(now)
}

func (c *client) fellSilent(now time.Duration) bool {
	heard := time.Duration(c.heard.Load())
	return heard != 0 && now-heard >= carriedFor
}

// Verdict says whether the sender of a check may use its flow.
type Verdict int

// The verdicts.
const (
	Refused Verdict = iota
	// Known means that it belongs to the flow already.
	Known
	// Newcomer means that Admit should be called.
	Newcomer
)

// Judge decides on the sender of a check. stream is nil for UDP.
func (t *Table) Judge(from tunnel.Client, stream Stream, check Check, now time.Duration) Verdict {
	c := t.byClient[from]
	switch {
	case check.flow.lapsed:
		return Refused
	case c != nil && c.flow == check.flow && c.stream == stream:
		return Known
	case c != nil && c.flow != check.flow && c.held(now), !check.flow.newcomers.AllowN(time.Time{}.Add(now), 1):
		return Refused
	}
	return Newcomer
}

// Admit adds a newcomer to the flow of its check.
func (t *Table) Admit(from tunnel.Client, stream Stream, check Check) {
	t.add(&client{Client: from, flow: check.flow, stream: stream})
}

// Dismiss forgets a stream that the table Has, and that has ended.
func (t *Table) Dismiss(from tunnel.Client) { t.remove(t.byClient[from]) }

func (t *Table) add(c *client) {
	if last := t.byClient[c.Client]; last != nil {
		t.remove(last)
	}
	f := c.flow
	if len(f.clients) == maxClients {
		t.remove(f.clients[slices.IndexFunc(f.clients, func(old *client) bool { return old.Client != f.chosen })])
	}
	f.clients, t.byClient[c.Client] = append(f.clients, c), c
}

func (t *Table) remove(c *client) {
	delete(t.byClient, c.Client)
	c.flow.clients = slice.Without(c.flow.clients, c)
	if c.stream != nil {
		c.stream.Close()
	}
}

// Census is the state of a table's flows.
type Census struct {
	// Announced counts those that have an owner, and Carried those of them whose client sends to this relay.
	Announced, Carried int
	// Due names those that Expire should have.
	Due []ice.ID
}

// forgotten reports that a flow has long had no owner. Somebody who has been removed cannot keep her connections by sending on.
func (t *Table) forgotten(f *flow, now time.Duration) bool {
	return now-f.announced >= forgetAfter && (f.chosen.Stream || !t.carries(f, now))
}

// Due looks at every flow.
func (t *Table) Due(now time.Duration) (census Census) {
	for name, f := range t.byTransport {
		switch silent := now - f.announced; {
		case t.forgotten(f, now) || silent >= lapseAfter && !f.lapsed:
			census.Due = append(census.Due, name)
		case !f.lapsed:
			census.Announced++
			if t.carries(f, now) {
				census.Carried++
			}
		}
	}
	return census
}

// Expire lets the flows lapse that Due has just named, and forgets the oldest.
func (t *Table) Expire(names []ice.ID, now time.Duration) {
	for _, name := range names {
		f := t.byTransport[name]
		f.lapsed = true
		if t.forgotten(f, now) {
			for len(f.clients) > 0 {
				t.remove(f.clients[0])
			}
			delete(t.byTransport, name)
		}
	}
}
