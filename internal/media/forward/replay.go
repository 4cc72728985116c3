package forward

import (
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/index"
)

// A crash loses the replay windows. So the log ties each stream's timestamps to the
// time at which they would arrive with the least delay, and a successor refuses
// every packet that was due before it took over.
const (
	// The log is put right at once if a packet comes this much sooner than it predicts.
	maxEarly = 10 * time.Millisecond
	// It is put right if all come maxLate after that for lateTimeout, or at once if they come farLate after it.
	maxLate, farLate = 30 * time.Millisecond, 200 * time.Millisecond
	lateTimeout      = 3 * time.Second

	// A stream that has been refused for this long may be live, with timestamps that broke unlogged.
	refusalTimeout = 500 * time.Millisecond
)

// replayGuard is a stream's state from a crash until one of its packets is shown to be new.
type replayGuard struct {
	unproven bool
	// trusted says that the log had the stream's last index.
	trusted  bool
	refusals refusals
	// refused is the timestamp of the last.
	refused uint32
}

// refusals is the first and the last of a run.
type refusals struct{ since, at time.Duration }

func (r *refusals) add(connected, now time.Duration) {
	// What came right after the takeover may have been on its way to the old owner.
	if now-r.at > refusalTimeout && r.at-connected < refusalTimeout {
		r.since = now
	}
	r.at = now
}

func (r *refusals) persist(now time.Duration) bool {
	return r.at-r.since >= refusalTimeout && now-r.at <= 2*refusalTimeout
}

// replayed judges an authentic packet that no replay window covers. in is nil for an unknown stream.
func (u *uplink) replayed(in *inbound, header *rtp.Header, index uint64, payload []byte, now time.Duration) bool {
	if in != nil && in.unproven && in.onlySeemsOld(index, header.Timestamp, payload, now) {
		in.redate(header.Timestamp, now)
		return false
	}
	if in != nil && in.unproven && in.endsPause(index, payload) && in.clockStood(index, header.Timestamp, payload) {
		return u.precedes(header, now) || !in.wake(header.Timestamp, now)
	}
	// What was asked for is no replay. Audio is sent again as it was, so its replay window has kept holes for that.
	if in != nil && index < in.retransmission.to && in.layer != nil && in.lateBy(header.Timestamp, u.member.room.started+maxEarly) >= 0 {
		if asked := in.mayRequestRetransmission(header.Timestamp, now); asked || index < in.indexes.Highest() {
			return !asked
		}
	}
	// A retransmission can only fill a hole of this owner's.
	logged := in != nil && in.unproven && !in.rtx && in.layer != nil
	unheardOf := in == nil || !in.unproven && !in.indexes.Locked()
	unlogged := u.inherited && unheardOf
	if !logged && !unlogged {
		return false
	}
	var due time.Duration
	var key bool
	if logged {
		sentIn := media.CodecOf(in.layer.track.info, u.member.transport, header.PayloadType)
		due, key = now-in.lateBy(header.Timestamp, now), codec.Inspect(sentIn, payload).OpensKeyframe()
	}
	// Whatever was sent before a packet that this owner has accepted went to an earlier one.
	// Video that is no older than that packet was only overtaken, by another layer's.
	overtaken := logged && !in.layer.track.audio() && due > u.sequences.firstDue-shortestFrame
	if !overtaken && u.precedes(header, now) {
		return true
	}
	if !logged {
		return false
	}
	fence := u.member.room.started + maxEarly
	if key {
		// A publisher makes a keyframe as soon as it hears of the takeover. To refuse that
		// over an error in the prediction would freeze every viewer until the next.
		fence = u.member.room.started - maxLate
	}
	if due > fence && in.answersTooLate(index, header.Timestamp, now) {
		return true
	}
	in.unproven = due <= fence
	if in.unproven {
		in.refuse(header.Timestamp, now)
	}
	return in.unproven
}

// precedes reports whether a packet was sent before the first that this owner accepted, and notes its refusal.
func (u *uplink) precedes(header *rtp.Header, now time.Duration) bool {
	sequence, ok := u.sequenceOf(header)
	if ok = ok && u.sequences.precedes(sequence); ok {
		u.preceding.add(u.member.connected, now) // After a long loss a live number seems so too.
	}
	return ok
}

// predatesTurn reports that a video packet's instant may have gone, in this layer or another, to a crashed owner. One that was only cut off has shown it.
func (l *layer) predatesTurn(p *Packet, now time.Duration) bool {
	m := l.track.publisher
	if !m.uplink.inherited || l.in.logged.at == 0 || now-m.connected > eagerSpan {
		return false
	}
	// The keyframe that answers this owner can be due as soon as the least round trip allows, and a measured one has jitter in it.
	due := now - l.in.lateBy(p.Timestamp, now)
	turned := min(m.connected+max(m.roundTrip*3/4, maxEarly), m.uplink.began+maxEarly)
	direct := l.at(l.direct)
	ofEarlierFrame := p.Index < l.direct && (direct == nil || direct.Timestamp != p.Timestamp)
	if p.resent && (l.direct == 0 || ofEarlierFrame) {
		return due < turned
	}
	// It has waited in the publisher's pacer, while another layer has gone past it.
	return due < min(m.room.started, m.uplink.sequences.firstDue)-sameInstant
}

// refuse notes a packet that was due before the takeover. A screen's frame may take seconds to come, so each counts once.
func (in *inbound) refuse(timestamp uint32, now time.Duration) {
	t := in.layer.track
	if t.audio() || timestamp != in.refused {
		in.refusals.add(t.publisher.connected, now)
	}
	in.refused = timestamp
	if t.screen() {
		in.layer.forgoRetransmission(now)
	}
}

// trustPauses frees paused streams from the test of their timestamps, which a browser stops
// during a mute. The log has their last index, so their replay windows are whole.
func (u *uplink) trustPauses() {
	for _, in := range u.member.sources.inbound {
		if in.paused && in.mutedAudio() {
			in.unproven, in.trusted = false, true
		}
	}
}

// NeedsKeys reports that a stream keeps coming, but cannot be told from a replay.
// Under new keys there is nothing to replay, so the member should make a new transport.
func (m *Member) NeedsKeys(now time.Duration) bool {
	for _, in := range m.sources.inbound {
		if in.unproven && in.refusals.persist(now) {
			return true
		}
	}
	return m.uplink.preceding.persist(now)
}

// sequences is the span of transport-wide sequence numbers that a member has
// sent to this owner. It is 0 to 0 before the first.
type sequences struct {
	first, newest uint64
	// firstDue is when the log expected the first.
	firstDue time.Duration
}

func (s *sequences) start(sequence uint16, due time.Duration) {
	*s = sequences{indexBase + uint64(sequence), indexBase + uint64(sequence), due}
}

// add takes a later packet's number. One that leads its stream and seems long before the first has followed a long loss.
func (s *sequences) add(sequence uint16, leads bool) {
	const overtaken = 512
	if leads && s.precedes(sequence+overtaken) {
		s.newest += uint64(sequence - uint16(s.newest))
	}
	s.newest = max(s.newest, index.Extend(s.newest, sequence))
}

func (s *sequences) precedes(sequence uint16) bool { return index.Extend(s.newest, sequence) < s.first }

// lateBy returns how far a timestamp seen at some time lags the log's prediction.
func (in *inbound) lateBy(timestamp uint32, at time.Duration) time.Duration {
	rate := in.layer.track.rate
	return rate.between(timestamp, in.logged.timestamp+rate.ticks(at-in.logged.at))
}

// noteDelay takes a frame's arrival, and keeps it if it had less delay than any since the last checkpoint.
func (in *inbound) noteDelay(timestamp uint32, now time.Duration) {
	if q := in.quickest; q.at == 0 || (now-q.at).Microseconds()*int64(in.layer.track.rate) < int64(int32(timestamp-q.timestamp))*1000 {
		in.quickest = sighting{timestamp: timestamp, at: now}
	}
}

// correction returns what to add to the log's prediction, or 0 if that is good
// enough. It judges the frames that have come since the last call.
func (in *inbound) correction(now time.Duration) time.Duration {
	q := in.quickest
	in.quickest = (sighting{})
	if q.at == 0 || in.layer == nil {
		return 0
	}
	late := in.lateBy(q.timestamp, q.at)
	farOff := late < -maxEarly || late > farLate
	lateForLong := late > maxLate && now-in.punctual > lateTimeout
	if farOff || lateForLong || !in.labelled {
		in.punctual = now
		return late
	}
	if late <= maxLate {
		in.punctual = now
	}
	return 0
}
