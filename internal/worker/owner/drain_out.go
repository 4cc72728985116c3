package owner

import (
	"time"

	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A room takes no changes while it is copied. If that lasts for precopyTimeout, or the
	// successor answers nothing for precopySilence, it moves as in a crash.
	precopyTimeout, precopySilence = 5 * time.Second, time.Second
	// drainDeadline is how long a stopping worker goes on relaying, while the store has a quorum.
	drainDeadline = time.Minute
	// A successor says every second that it still needs the relay.
	successorSilence = 6 * time.Second
	// A replaced owner that is never asked for its handoff state stops once its clients
	// have been gone for this long. Without the store no successor can start, and a pause is not taken for that.
	replacedIdle, replacedIdleInOutage = 2 * time.Second, ResumeWindow
)

// outgoingDrain is an old owner's end of a drain. It hands the room over, to one worker only, and then relays for it.
type outgoingDrain struct {
	owner *Owner
	// stream is nil until the successor has asked. heard is when it last brought anything.
	stream handoff.Conn
	heard  time.Duration
	// deadline ends the relay. It is on the awake clock, or 0.
	deadline time.Duration
	// inquired is when the store was last asked what has become of the room.
	inquired time.Duration
	// transfer is nil except from the successor's request until the cut.
	transfer *handoff.Transfer
	// vouched says that this owner has vouched for a lineage of the store. It hands nothing over before the log has committed through heldUntil.
	vouched   bool
	heldUntil uint64
}

func (d *outgoingDrain) Post(task func()) { d.owner.Post(task) }

func (d *outgoingDrain) close() {
	d.endTransfer()
	if d.stream != nil {
		d.stream.Close()
	}
	d.stream = nil
}

func (d *outgoingDrain) tick(now time.Duration) {
	o := d.owner
	switch {
	case o.phase == Relaying && (now-max(d.heard, o.since) > successorSilence || d.pastDeadline()):
		o.stop()
	case d.transfer != nil && (now-o.since > precopyTimeout || now-d.heard > precopySilence):
		o.log.Warn("a drain's pre-copy did not cross in time")
		d.endTransfer()
		d.stream.Close()
	case d.transfer != nil:
		d.transfer.KeepAlive()
	case o.phase == Replaced && now-o.since > replacedIdle:
		o.media.AskHeard()
	}
	d.inquire(now)
	if (o.phase == Replaced || o.phase == Relaying) && now-o.since < settleTime {
		o.tickWithin(busyTickInterval)
	}
}

// pastDeadline reports that a stopping worker has relayed for as long as it may.
// A relay costs little, so any other goes on until nobody needs it.
func (d *outgoingDrain) pastDeadline() bool {
	o := d.owner
	if d.deadline == 0 && o.host.Stopping.Load() {
		d.deadline = o.awake + drainDeadline
	}
	return d.deadline != 0 && o.awake > d.deadline
}

// inquire has the store repeat its Revoke while no handoff is under way. The drain may
// have failed, and the room's next owner may have no way to say so.
func (d *outgoingDrain) inquire(now time.Duration) {
	o := d.owner
	awaitsSuccessor, due := o.phase == Replaced && d.transfer == nil, now-max(d.inquired, o.since) >= TickInterval/2
	if awaitsSuccessor && due && o.storeUp() {
		d.inquired = now
		o.toStore(Release(o.name, o.epoch, clusterpb.Release_REASON_RECLAIM))
	}
}

// stopIfDeserted ends a replaced owner whose successor must have failed. While
// clients still send here it goes on, until somebody else runs the room.
func (d *outgoingDrain) stopIfDeserted(heard time.Duration) {
	o, idle := d.owner, replacedIdle
	if !o.storeUp() {
		idle = replacedIdleInOutage
	}
	if o.phase == Replaced && o.clock()-heard >= idle {
		o.stop()
	}
}

// Asked begins to hand the room over, unless the claim is for a crash.
func (d *outgoingDrain) Asked(stream handoff.Conn, request *clusterpb.HandoffRequest) {
	o, claim := d.owner, handoff.ClaimIn(request)
	if claim.GetCause() == logpb.Claim_CAUSE_FAILED {
		o.superseded(claim, request.Notice == nil)
		stream.Close()
		return
	}
	if !o.forwarding() || d.stream != nil || !d.mayHandOver(claim) {
		stream.Close()
		return
	}
	o.enter(Replaced)
	o.revoked.Store(true)
	o.transports.enterLineage(claim.GetLineage()) //mutant:drain-history
	d.stream, o.reception.next = stream, claim
	d.transfer, d.heard = o.host.Handoffs.NewTransfer(stream), o.clock()
	o.media.Precopy()
}

// mayHandOver reports that a claim's log is sure to have what this owner did to the keys. Without its break, the successor
// would find keys that were dropped. Without its word for an earlier lineage, it would skip to SSRCs that a lost claim may have had.
func (d *outgoingDrain) mayHandOver(claim *logpb.Claim) bool {
	o := d.owner
	return o.journal.Committed() >= d.heldUntil && (!d.vouched || o.state.Vouch(claim.GetLineage()) == nil)
}

func (d *outgoingDrain) precopied(parts *clusterpb.Parts) {
	if d.transfer != nil {
		d.take(d.transfer.Send(parts))
	}
}

func (d *outgoingDrain) take(step handoff.Step) {
	switch step {
	case handoff.PrecopyAgain:
		d.owner.media.Precopy()
	case handoff.Cut:
		d.endTransfer()
		d.owner.enter(Relaying)
		d.owner.media.Export()
	case handoff.Wait:
	}
}

func (d *outgoingDrain) endTransfer() {
	if d.transfer != nil {
		d.transfer.End()
		d.transfer = nil
	}
}

// exported sends the handoff state of a room that has stopped for good.
func (d *outgoingDrain) exported(parts *clusterpb.Parts) {
	o := d.owner
	if o.phase != Relaying {
		return
	}
	own := &clusterpb.HandoffState{Demands: map[uint32]uint32{}, Calls: exportProgress(o.people)}
	o.summaries.export(own)
	for id, d := range o.demands.byTrack {
		own.Demands[id] = d.layers
	}
	parts.Encoded = append(parts.Encoded, mustMarshal(own))
	d.stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_HandoffState{HandoffState: parts}})
	o.media.RelayTo(d.stream)
	o.reception.detachAll()
}

func (d *outgoingDrain) Receive(stream handoff.Conn, m *clusterpb.Handoff) {
	if stream != d.stream {
		return
	}
	d.heard = d.owner.clock()
	switch {
	case m.GetReady() && d.transfer != nil:
		d.take(d.transfer.Answered())
	case m.GetRelay() != nil: // What the successor sends to clients that have not moved.
		d.owner.media.FromNext(m.GetRelay())
	}
}

func (d *outgoingDrain) Gone(stream handoff.Conn) {
	if d.stream != stream {
		return
	}
	d.endTransfer()
	if d.owner.phase == Relaying {
		d.owner.stop()
	}
}
