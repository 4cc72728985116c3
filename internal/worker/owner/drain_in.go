package owner

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// A relay ends when every client has moved and it has been idle for relayIdle.
	relayIdle = 400 * time.Millisecond
	// settleTime is how long a handoff is looked after at every busy tick.
	settleTime = 5 * time.Second
)

// incomingDrain is a new owner's end of a drain. It takes the room's handoff state from
// the old owner, and keeps that relaying until the clients have moved.
type incomingDrain struct {
	owner *Owner
	// stream is nil unless a drain is under way. heard is when it last brought anything.
	stream handoff.Conn
	heard  time.Duration
	// relaying is set from the handoff state on, which came at began. renewed is when the old owner was last asked to go on.
	relaying       bool
	began, renewed time.Duration
}

func (d *incomingDrain) ask() { d.stream = d.owner.host.Handoffs.Ask(d, d.owner.name, d.owner.claim) }

func (d *incomingDrain) Post(task func()) { d.owner.Post(task) }

func (d *incomingDrain) Gone(handoff.Conn) { d.giveUp() }

func (d *incomingDrain) close() {
	if d.stream != nil {
		d.stream.Close()
	}
	d.stream, d.relaying = nil, false
}

func (d *incomingDrain) tick(now time.Duration) {
	switch o := d.owner; {
	case o.phase == Starting && now-d.heard > handoff.Timeout(d.stream): //mutant:handoff-timeout
		d.giveUp()
	case o.phase == Starting:
		o.tickWithin(busyTickInterval)
	case d.relaying:
		d.tendRelay(now)
	}
}

// tendRelay keeps the old owner relaying while any client's media still goes through it.
// A client cannot be told its new route without signalling, and may be unable to use it.
func (d *incomingDrain) tendRelay(now time.Duration) {
	needed := false
	for _, person := range d.owner.people {
		// Once the room has been drained on, only the next owner hears its clients. This relay then lasts as long as that one.
		if person.relayed && d.owner.forwarding() && now-max(person.peer.LastHeard(), d.began) > handoff.RelaySilence {
			person.relayed, person.relayLapsed = false, true
		}
		needed = needed || person.relayed
	}
	if !needed && now-d.heard > relayIdle {
		d.giveUp()
		return
	}
	if now-d.renewed >= TickInterval/2 {
		d.renewed = now
		d.stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Relay{Relay: &clusterpb.Relay{}}})
	}
	if now-d.began < settleTime {
		d.owner.tickWithin(busyTickInterval)
	}
}

// giveUp stops waiting for the old owner. A takeover never changes from a drain to a crash, since only a
// crash claim brings new index blocks. So a room that has no handoff state yet is claimed again.
func (d *incomingDrain) giveUp() {
	o := d.owner
	if o.phase == Starting {
		o.log.Warn("no handoff state came", "from", o.claim.GetPrevious().GetName())
		o.release(clusterpb.Release_REASON_RECLAIM)
	}
	if !d.relaying {
		return
	}
	unmoved := 0
	for _, person := range o.people {
		if person.relayed {
			person.relayed, unmoved = false, unmoved+1
		}
	}
	if unmoved > 0 {
		drainsUnreached.Add(float64(unmoved))
		o.log.Warn("a drain's relay ended before everybody had moved", "participants", unmoved)
	}
	d.close()
	o.media.EndRelay()
}

func (d *incomingDrain) Receive(stream handoff.Conn, m *clusterpb.Handoff) {
	o := d.owner
	switch kind := m.Kind.(type) {
	case *clusterpb.Handoff_Precopy:
		if precopy := d.unwrap(stream, kind.Precopy); precopy != nil {
			o.media.TakePrecopy(precopy)
			stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Ready{Ready: true}})
		}
	case *clusterpb.Handoff_HandoffState:
		if state := d.unwrap(stream, kind.HandoffState); state != nil {
			d.importState(state)
		}
	case *clusterpb.Handoff_Relay: // What clients sent to the old owner's address.
		o.media.FromPrevious(kind.Relay)
		if !slices.ContainsFunc(kind.Relay.Datagrams, func(d *clusterpb.Datagram) bool { return o.people[d.Participant] != nil }) {
			return // Nobody who has left may keep the relay going.
		}
	}
	d.heard = o.clock()
}

// unwrap returns nil, and ends the stream, if parts come too late or do not decode.
func (d *incomingDrain) unwrap(stream handoff.Conn, parts *clusterpb.Parts) *clusterpb.HandoffState {
	state, err := handoff.Decode(parts)
	if d.owner.phase != Starting || err != nil {
		stream.Close()
		return nil
	}
	return state
}

// importState starts the room from a handoff state.
func (d *incomingDrain) importState(state *clusterpb.HandoffState) {
	o := d.owner
	d.relaying, d.began, o.reception.seamless = true, o.clock(), true
	for _, member := range state.Members {
		if person := o.people[member.Participant]; person != nil {
			person.relayed = person.keyed && member.Live
		}
	}
	o.media.Import(state, d.stream)
	for id, layers := range state.Demands {
		if demand := o.demands.byTrack[id]; demand != nil {
			demand.importState(layers, d.began)
		}
	}
	o.summaries.importState(state)
	importProgress(o.people, state.Calls)
	o.begin()
}
