package forward

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
)

// Many senders stop a stream's RTP clock while they send nothing, so what follows a pause seems to have been
// due long ago, as a replay does. The log therefore marks a stream that has stopped. A successor that sees such a
// stream go on from its last timestamp dates it afresh, by the earliest time at which it can have resumed unlogged.
const (
	// maxUnlogged is how long an owner that has the store takes at most to log that a stream has resumed.
	maxUnlogged = 500 * time.Millisecond
	// A stream that was flowing at a takeover reaches the successor within turnSpan.
	turnSpan = 300 * time.Millisecond
)

// stoppage is a stream's state from a pause until the log has heard of its end.
type stoppage struct {
	// stopped says that the stream rested at its logged packet, and woke that it has since gone on.
	stopped, woke bool
	// marked is what the log was told.
	marked bool
	// doubt is how much of the stream an earlier owner may have forwarded unlogged, and loggedDoubt what the log has of that.
	doubt, loggedDoubt time.Duration
}

// DoubtLog tells a crashed owner's successor that the log may lack what streams have done since some time.
func (r *Room) DoubtLog(since time.Duration) {
	for _, m := range r.members {
		for _, in := range m.sources.inbound {
			if in.stopped && in.unproven {
				in.doubt += r.started - since + maxUnlogged
			}
		}
	}
}

// endsPause reports whether a packet is a stopped stream's first with any media.
func (in *inbound) endsPause(index uint64, payload []byte) bool {
	return in.stopped && !in.woke && in.layer != nil && len(payload) > 0 && index > in.logged.index
}

// clockStood reports whether such a packet goes on from the logged timestamp.
func (in *inbound) clockStood(index uint64, timestamp uint32, payload []byte) bool {
	t := in.layer.track
	skipped := t.rate.between(in.logged.timestamp, timestamp)
	if t.audio() {
		skipped -= time.Duration(index-in.logged.index-1) * min(codec.OpusDuration(payload), audioFrame)
	}
	return skipped < inboundSilence
}

// redate moves the prediction of a stream that wakes under a successor.
func (in *inbound) redate(timestamp uint32, now time.Duration) {
	t := in.layer.track
	resumed := now - t.rate.between(in.logged.timestamp, timestamp)
	if now-t.room.started < turnSpan {
		resumed = cmp.Or(t.publisher.fetcher.crashed, t.room.started) - maxUnlogged
	}
	if in.doubt > 0 {
		resumed = min(resumed, t.room.started) - in.doubt
	}
	if !t.audio() {
		in.layer.forgoFetch(now)
	}
	in.woke, in.logged.at, in.fetch, in.layer.clock = true, max(in.logged.at, resumed), fetch{}, clock{}
}

// hasStopped returns the mark that the log should have.
func (in *inbound) hasStopped(now time.Duration) bool {
	switch {
	case in.rtx || in.layer == nil:
		return false
	case in.indexes.Locked() || in.trusted:
		return now-in.newest.at > inboundSilence
	}
	return in.stopped && !in.woke
}
