package worker

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// handoffStateTimeout is how long a successor waits for word from an old owner that the store
	// has not failed. Media flows for most of that wait, so it can be generous.
	handoffStateTimeout = 400 * time.Millisecond
	// A relay ends when every client has moved and it has been idle for relayIdle. A client
	// that sends nothing for relaySilence is not waited for.
	relayIdle, relaySilence = 400 * time.Millisecond, mediaSilence + 2*tickInterval
	// settleTime is how long a handoff is looked after at every busy tick.
	settleTime = 5 * time.Second
)

// predecessor is a new owner's end of a drain. It takes the room's handoff state from
// the old owner, and keeps that relaying until the clients have moved.
type predecessor struct {
	owner *owner
	// stream is nil unless a drain is under way. heard is when it last brought anything.
	stream conn
	heard  time.Duration
	// relaying is set from the handoff state on, which came at began. renewed is when the old owner was last asked to go on.
	relaying       bool
	began, renewed time.Duration
}

func (p *predecessor) ask() { p.stream = p.owner.worker.handoffLinks.ask(p.owner, p.owner.claim) }

func (p *predecessor) close() {
	if p.stream != nil {
		p.stream.Close()
	}
	p.stream, p.relaying = nil, false
}

func (p *predecessor) tick(now time.Duration) {
	switch o := p.owner; {
	case o.phase == starting && now-p.heard > handoffStateTimeout: //mutant:handoff-timeout
		p.gone()
	case o.phase == starting:
		o.tickWithin(busyTickInterval)
	case p.relaying:
		p.tendRelay(now)
	}
}

// tendRelay keeps the old owner relaying while any client's media still goes through it.
// A client cannot be told its new route without signalling, and may be unable to use it.
func (p *predecessor) tendRelay(now time.Duration) {
	needed := false
	for _, person := range p.owner.people {
		// Once the room has been drained on, only the next owner hears its clients. This relay then lasts as long as that one.
		if person.relayed && p.owner.forwarding() && now-max(person.peer.LastHeard(), p.began) > relaySilence {
			person.relayed, person.relayLapsed = false, true
		}
		needed = needed || person.relayed
	}
	if !needed && now-p.heard > relayIdle {
		p.gone()
		return
	}
	if now-p.renewed >= tickInterval/2 {
		p.renewed = now
		p.stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Relay{Relay: &clusterpb.Relay{}}})
	}
	if now-p.began < settleTime {
		p.owner.tickWithin(busyTickInterval)
	}
}

// gone gives up on the old owner. A takeover never changes from a drain to a crash, since only a
// crash claim brings new index blocks. So a room that has no handoff state yet is claimed again.
func (p *predecessor) gone() {
	o := p.owner
	if o.phase == starting {
		o.log.Warn("no handoff state came", "from", o.claim.GetPrevious().GetName())
		o.release(clusterpb.Release_REASON_RECLAIM)
	}
	if !p.relaying {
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
	p.close()
	o.media.EndRelay()
}

func (p *predecessor) receive(stream conn, m *clusterpb.Handoff) {
	o := p.owner
	switch kind := m.Kind.(type) {
	case *clusterpb.Handoff_Precopy:
		if precopy := p.unwrap(stream, kind.Precopy); precopy != nil {
			o.media.TakePrecopy(precopy)
			stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Ready{Ready: true}})
		}
	case *clusterpb.Handoff_HandoffState:
		if state := p.unwrap(stream, kind.HandoffState); state != nil {
			p.importState(state)
		}
	case *clusterpb.Handoff_Relay: // What clients sent to the old owner's address.
		o.media.FromPrevious(kind.Relay)
		if !slices.ContainsFunc(kind.Relay.Datagrams, func(d *clusterpb.Datagram) bool { return o.people[d.Participant] != nil }) {
			return // Nobody who has left may keep the relay going.
		}
	}
	p.heard = o.clock()
}

// unwrap returns nil, and ends the stream, if parts come too late or do not decode.
func (p *predecessor) unwrap(stream conn, parts *clusterpb.Parts) *clusterpb.HandoffState {
	decoded, errs := make([]clusterpb.HandoffState, len(parts.Encoded)), make([]error, len(parts.Encoded))
	actor.Together(parts.Encoded, func(i int, part []byte) { errs[i] = proto.Unmarshal(part, &decoded[i]) })
	if p.owner.phase != starting || errors.Join(errs...) != nil {
		stream.Close()
		return nil
	}
	state := &clusterpb.HandoffState{}
	for i := range decoded {
		part := &decoded[i]
		state.Members, state.Layers = append(state.Members, part.Members...), append(state.Layers, part.Layers...)
		if i == 0 {
			state.TalkerSlots = part.TalkerSlots
		}
		if part.Demands != nil {
			state.Demands = part.Demands
		}
	}
	return state
}

// importState starts the room from a handoff state.
func (p *predecessor) importState(state *clusterpb.HandoffState) {
	o := p.owner
	p.relaying, p.began, o.reception.seamless = true, o.clock(), true
	for _, member := range state.Members {
		if person := o.people[member.Participant]; person != nil {
			person.relayed = person.keyed && member.Live
		}
	}
	o.media.Import(state, p.stream)
	for id, layers := range state.Demands {
		if d := o.demands.byTrack[id]; d != nil {
			d.importState(layers, p.began)
		}
	}
	o.begin()
}
