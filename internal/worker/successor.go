package worker

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// Each pre-copy holds what came while the last one crossed, so they shrink. The
	// cut waits for none that is smaller than smallPrecopy bytes.
	maxPrecopies, smallPrecopy = 4, 128 << 10
	// A room takes no changes while it is copied. If that lasts for precopyPatience, or the
	// successor answers nothing for precopySilence, it moves as in a crash.
	precopyPatience, precopySilence = 5 * time.Second, time.Second
	// drainDeadline is how long a stopping worker goes on relaying, while the store has a quorum.
	drainDeadline = time.Minute
	// A successor says every second that it still needs the relay.
	successorSilence = 6 * time.Second
	// A replaced owner that is never asked for its handoff state stops once its clients
	// have been gone for this long. Without the store no successor can start, and a pause is not taken for that.
	replacedIdle, replacedIdleInOutage = 2 * time.Second, resumeWindow
)

// successor is an old owner's end of a drain. It hands the room over, to one worker only, and then relays for it.
type successor struct {
	owner *owner
	// stream is nil until the successor has asked. heard is when it last brought anything.
	stream conn
	heard  time.Duration
	// deadline ends the relay. It is on the awake clock, or 0.
	deadline time.Duration
	// inquired is when the store was last asked what has become of the room.
	inquired time.Duration
	// precopy is nil except from the successor's request until the cut. rounds counts the pre-copies made.
	precopy *precopy
	rounds  int
	// vouched says that this owner has vouched for a history. It hands nothing over before the log has committed through heldUntil.
	vouched   bool
	heldUntil uint64
}

func (s *successor) close() {
	s.endPrecopy()
	if s.stream != nil {
		s.stream.Close()
	}
	s.stream = nil
}

func (s *successor) tick(now time.Duration) {
	o := s.owner
	switch {
	case o.phase == relaying && (now-max(s.heard, o.since) > successorSilence || s.pastDeadline()):
		o.stop()
	case s.precopy != nil && (now-o.since > precopyPatience || now-s.heard > precopySilence):
		o.log.Warn("a drain's pre-copy did not cross in time")
		s.endPrecopy()
		s.stream.Close()
	case s.precopy != nil:
		o.worker.precopies.keepAlive(s.precopy)
	case o.phase == replaced && now-o.since > replacedIdle:
		o.media.AskHeard()
	}
	s.inquire(now)
	if (o.phase == replaced || o.phase == relaying) && now-o.since < settleTime {
		o.tickWithin(busyTickInterval)
	}
}

// pastDeadline reports that a stopping worker has relayed for as long as it may.
// A relay costs little, so any other goes on until nobody needs it.
func (s *successor) pastDeadline() bool {
	o := s.owner
	if s.deadline == 0 && o.worker.stopping.Load() {
		s.deadline = o.awake + drainDeadline
	}
	return s.deadline != 0 && o.awake > s.deadline
}

// inquire has the store repeat its Revoke while no handoff is under way. The drain may
// have failed, and the room's next owner may have no way to say so.
func (s *successor) inquire(now time.Duration) {
	if o := s.owner; o.phase == replaced && s.precopy == nil && now-max(s.inquired, o.since) >= tickInterval/2 && o.storeUp() {
		s.inquired = now
		o.toStore(release(o.name, o.epoch, clusterpb.Release_REASON_RECLAIM))
	}
}

// stopIfDeserted ends a replaced owner whose successor must have failed. While
// clients still send here it goes on, until somebody else runs the room.
func (s *successor) stopIfDeserted(heard time.Duration) {
	o, idle := s.owner, replacedIdle
	if !o.storeUp() {
		idle = replacedIdleInOutage
	}
	if o.phase == replaced && o.clock()-heard >= idle {
		o.stop()
	}
}

// asked begins to hand the room over, unless the claim is for a crash.
func (s *successor) asked(stream conn, request *clusterpb.HandoffRequest) {
	o, claim := s.owner, claimIn(request)
	if claim.GetCause() == logpb.Claim_CAUSE_FAILED {
		o.superseded(claim, request.Notice == nil)
		stream.Close()
		return
	}
	if !o.forwarding() || s.stream != nil || !s.mayHandOver(claim) {
		stream.Close()
		return
	}
	o.enter(replaced)
	o.revoked.Store(true)
	o.transports.enterHistory(claim.GetHistory()) //mutant:drain-history
	s.stream, o.reception.next = stream, claim
	s.precopy, s.heard = &precopy{stream: stream}, o.clock()
	o.media.Precopy()
}

// mayHandOver reports that a claim's log is sure to have what this owner did to the keys. Without its break, the successor
// would find keys that were dropped. Without its word for an earlier history, it would skip to SSRCs that a lost claim may have had.
func (s *successor) mayHandOver(claim *logpb.Claim) bool {
	o := s.owner
	return o.journal.Committed() >= s.heldUntil && (!s.vouched || o.state.Vouch(claim.GetHistory()) == nil)
}

// precopied sends recent packets ahead of the handoff state, whose size is part of the gap.
func (s *successor) precopied(parts *clusterpb.Parts) {
	o := s.owner
	if s.precopy == nil {
		return
	}
	if s.rounds++; proto.Size(parts) > o.worker.smallPrecopy {
		o.worker.precopies.add(s.precopy, parts.Encoded)
		return
	}
	s.stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Precopy{Precopy: parts}})
	s.cut()
}

// crossed follows a large pre-copy, once the successor has all of it.
func (s *successor) crossed() {
	if s.rounds < maxPrecopies {
		s.owner.media.Precopy()
	} else {
		s.cut()
	}
}

func (s *successor) cut() {
	s.endPrecopy()
	s.owner.enter(relaying)
	s.owner.media.Export()
}

func (s *successor) endPrecopy() {
	if s.precopy != nil {
		s.owner.worker.precopies.drop(s.precopy)
		s.precopy = nil
	}
}

// exported sends the handoff state of a room that has stopped for good.
func (s *successor) exported(parts *clusterpb.Parts) {
	o := s.owner
	if o.phase != relaying {
		return
	}
	own := &clusterpb.HandoffState{Demands: map[uint32]uint32{}}
	for id, d := range o.demands.byTrack {
		own.Demands[id] = d.layers
	}
	parts.Encoded = append(parts.Encoded, mustMarshal(own))
	s.stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_HandoffState{HandoffState: parts}})
	o.media.RelayTo(s.stream)
	o.reception.detachAll()
}

func (s *successor) receive(stream conn, m *clusterpb.Handoff) {
	if stream != s.stream {
		return
	}
	s.heard = s.owner.clock()
	switch {
	case m.GetReady() && s.precopy != nil:
		if s.owner.worker.precopies.answered(s.precopy) {
			s.crossed()
		}
	case m.GetRelay() != nil: // What the successor sends to clients that have not moved.
		s.owner.media.FromNext(m.GetRelay())
	}
}

func (s *successor) gone(stream conn) {
	if s.stream != stream {
		return
	}
	if s.endPrecopy(); s.owner.phase == relaying {
		s.owner.stop()
	}
}
