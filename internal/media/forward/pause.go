package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
)

// Many senders stop a stream's RTP clock while they send nothing, so what follows a pause seems to have been
// due long ago, as a replay does. An owner therefore logs, with every checkpoint, that such a stream is still silent.
// It can then have forwarded no more of it than fits between its last such entry and the takeover.
// A successor refuses just that much of a stream that goes on from its last timestamp, unless its tally shows more to be new.

// stoppage is a stream's state from a pause until the log has heard of its end.
type stoppage struct {
	// stopped says that the log has the stream resting at its logged packet, and woke that it has since gone on.
	stopped, woke bool
	// silentAt is when the log last knew it to be silent, or 0.
	silentAt time.Duration
	// doubt is how much of the stream crashed owners may have forwarded unlogged.
	doubt time.Duration
	// fence is how far past the logged timestamp that may have gone. It is 0 until the clock is known to have stood.
	fence time.Duration
}

// doubtPauses follows a crash.
func (u *uplink) doubtPauses() {
	started := u.member.room.started
	for _, in := range u.member.sources.inbound {
		if in.unproven && in.silentAt != 0 {
			in.doubt, in.silentAt = in.doubt+max(started-in.silentAt, 0), started
		}
	}
}

// endsPause reports whether a packet is a stopped stream's first with any media.
func (in *inbound) endsPause(index uint64, payload []byte) bool {
	asleep := in.stopped && !in.woke && in.layer != nil
	return asleep && len(payload) > 0 && index > in.logged.index
}

// clockStood reports whether such a packet, or an earlier one that was refused, goes on from the logged timestamp.
func (in *inbound) clockStood(index uint64, timestamp uint32, payload []byte) bool {
	t := in.layer.track
	skipped := t.rate.between(in.logged.timestamp, timestamp)
	if t.audio() {
		skipped -= time.Duration(index-in.logged.index-1) * min(codec.OpusDuration(payload), audioFrame)
	}
	if in.fence == 0 && in.silentAt != 0 && skipped < inboundSilence {
		in.fence = max(skipped, 0) + in.doubt + maxEarly
	}
	return in.fence != 0
}

// wake reports whether a packet of a stream whose clock stood is new, and if so dates the stream by it.
func (in *inbound) wake(timestamp uint32, now time.Duration) bool {
	left := in.fence - in.layer.track.rate.between(in.logged.timestamp, timestamp)
	if left < 0 {
		in.redate(timestamp, now)
		return true
	}
	in.noRetransmission(now)
	if left > refusalTimeout { // New keys would take longer than the rest.
		in.refuse(timestamp, now)
	}
	return false
}

// onlySeemsOld reports whether a packet is far behind the log's prediction, though its sender's report has shown it to be new.
func (in *inbound) onlySeemsOld(index uint64, timestamp uint32, payload []byte, now time.Duration) bool {
	return in.tally.showsNew(index) && in.layer != nil && len(payload) > 0 && in.lateBy(timestamp, now) > farLate
}

// redate dates a stream whose clock stood by its first new packet.
func (in *inbound) redate(timestamp uint32, now time.Duration) {
	in.noRetransmission(now)
	in.logged.at = now - in.layer.track.rate.between(in.logged.timestamp, timestamp)
	in.unproven, in.woke, in.layer.clock = false, true, clock{}
}

// noRetransmission is for a stream whose clock stood, since what it missed cannot be dated.
func (in *inbound) noRetransmission(now time.Duration) {
	if !in.layer.track.audio() {
		in.layer.forgoRetransmission(now)
	}
	in.retransmission = retransmission{}
}

// staysSilent reports that the log should hear that a stopped stream still rests. That costs an entry, so it leaves out what rests
// in most calls: muted tracks and spare layers. Our own clients need none, since their clocks run and they can be asked for new keys.
func (in *inbound) staysSilent(now time.Duration) bool {
	if !in.stopped || in.woke || in.layer == nil {
		return false
	}
	t := in.layer.track
	silentUnmuted := !t.muted && now-t.heard > inboundSilence
	return t.publisher.transport.Unsignalled || t.publisher.isThirdParty() && silentUnmuted
}
