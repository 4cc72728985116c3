package worker

import (
	"maps"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// handoffStateTimeout is how long a successor waits for word from the old owner before
	// it treats it as crashed. Media flows for most of that wait, so it can be generous.
	handoffStateTimeout = 400 * time.Millisecond
	// Each pre-copy holds what came while the last one crossed, so they shrink. The
	// cut waits for none that is smaller than smallPrecopy bytes.
	maxPrecopies, smallPrecopy = 4, 128 << 10
	// A relay ends when every client has moved and it has been idle for relayIdle. A client
	// that sends nothing for relaySilence is not waited for.
	relayIdle, relaySilence = 400 * time.Millisecond, mediaSilence + 2*tickInterval
	// drainDeadline is how long a stopping worker goes on relaying, while the store has a quorum.
	drainDeadline = time.Minute
	// A successor says every second that it still needs the relay.
	successorSilence = 6 * time.Second
	// A replaced owner that is never asked for its handoff state stops once its clients
	// have been gone for this long.
	replacedIdle = 2 * time.Second
)

// handoff is an owner's dealings with the owners before and after it.
type handoff struct {
	claim *logpb.Claim
	cause string
	// proof is for the clients' Routes, if the room came here by a crash.
	proof []byte
	// seamless says that the room began with a handoff state.
	seamless bool

	// stream leads to the old owner of a drain. It becomes previous with the handoff state.
	stream conn
	// previous relays for the clients in unmoved. heard is when it last sent anything.
	previous conn
	unmoved  map[uint32]bool
	heard    time.Duration
	// began is when the room began to run, and renewed when previous was last asked to go on.
	began, renewed time.Duration

	next      conn
	successor *logpb.Claim
	// heardNext is when next last sent anything. deadline is on the awake clock, or 0.
	heardNext, deadline time.Duration
	// precopies counts those sent, and waiting says that the last needs an answer.
	precopies int
	waiting   bool
}

func (h *handoff) close() {
	for _, c := range []conn{h.stream, h.next} {
		if c != nil {
			c.Close()
		}
	}
	h.stream, h.previous, h.next = nil, nil, nil
}

func (o *owner) tickHandoff(now time.Duration) {
	switch h := &o.handoff; {
	case o.phase == starting && now-h.heard > handoffStateTimeout:
		o.noHandoffState()
	case o.phase == relaying && (now-max(h.heardNext, o.since) > successorSilence || o.pastDeadline()):
		o.stop()
	case o.phase == replaced && now-o.since > replacedIdle:
		o.media.AskHeard()
	}
	if o.handoff.previous != nil {
		o.tendRelay(now)
	}
}

// pastDeadline reports that a stopping worker has relayed for as long as it may.
// A relay costs little, so any other goes on until nobody needs it.
func (o *owner) pastDeadline() bool {
	h := &o.handoff
	if h.deadline == 0 && o.worker.stopping.Load() {
		h.deadline = o.awake + drainDeadline
	}
	return h.deadline != 0 && o.awake > h.deadline
}

// tendRelay keeps the old owner relaying while any client's media still goes through it.
// A client cannot be told its new route without signalling, and may be unable to use it.
func (o *owner) tendRelay(now time.Duration) {
	h := &o.handoff
	maps.DeleteFunc(h.unmoved, func(id uint32, _ bool) bool {
		p := o.people[id]
		return p == nil || now-max(p.peer.LastHeard(), h.began) > relaySilence
	})
	if len(h.unmoved) == 0 && now-h.heard > relayIdle {
		o.previousGone()
	} else if now-h.renewed >= tickInterval/2 {
		h.renewed = now
		h.previous.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Relay{Relay: &clusterpb.Relay{}}})
	}
}

// noHandoffState has the room claimed again, as after a crash.
func (o *owner) noHandoffState() {
	o.log.Warn("no handoff state came", "from", o.handoff.claim.GetPrevious().GetName())
	o.release(clusterpb.Release_REASON_RECLAIM)
}

func (o *owner) previousGone() {
	if o.phase == starting {
		o.noHandoffState()
	} else if h := &o.handoff; h.previous != nil {
		if len(h.unmoved) > 0 {
			drainsUnreached.Add(float64(len(h.unmoved)))
			o.log.Warn("a drain's relay ended before everybody had moved", "participants", len(h.unmoved))
		}
		h.previous.Close()
		h.previous, h.unmoved = nil, nil
		o.media.EndRelay()
	}
}

func (o *owner) nextGone(next conn) {
	if o.phase == relaying && o.handoff.next == next {
		o.stop()
	}
}

func (o *owner) fromPrevious(previous conn, m *clusterpb.Handoff) {
	switch kind := m.Kind.(type) {
	case *clusterpb.Handoff_Precopy:
		o.takePrecopy(previous, kind.Precopy)
	case *clusterpb.Handoff_HandoffState:
		o.importState(previous, kind.HandoffState)
	case *clusterpb.Handoff_Relay: // What clients sent to the old owner's address.
		o.media.FromPrevious(kind.Relay)
	}
	o.handoff.heard = o.clock()
}

func (o *owner) fromNext(next conn, m *clusterpb.Handoff) {
	h := &o.handoff
	if next != h.next {
		return
	}
	h.heardNext = o.clock()
	switch {
	case m.GetReady() && h.waiting:
		h.waiting = false
		o.media.Precopy()
	case m.GetRelay() != nil: // What the successor sends to clients that have not moved.
		o.media.FromNext(m.GetRelay())
	}
}

// stopIfDeserted ends a replaced owner whose successor must have failed. While
// clients still send here it goes on, as the store may be down.
func (o *owner) stopIfDeserted(heard time.Duration) {
	if o.phase == replaced && o.clock()-heard >= replacedIdle {
		o.stop()
	}
}
