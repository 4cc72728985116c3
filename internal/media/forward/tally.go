package forward

import (
	"cmp"
	"time"
)

// A sender report gives its sender's wall clock, which runs through any pause, and how many packets the stream has sent.
// One that was made after the takeover therefore shows which indexes no earlier owner can have had, whatever their timestamps say.

// A wall clock gains at most one part in this many, which is the fastest that NTP slews it.
const wallClockDrift = 2000

// tally ties a standard client's sender reports to a stream's indexes and to the room's clock.
type tally struct {
	// first is no lower than the index from which the sender counts, or is 0 if that is not known.
	first uint64
	// offset takes the sender's wall clock to the room's. It is 0 unless the newest report counted all packets that had come.
	offset time.Duration
	// logged is the offset that the log was told of.
	logged time.Duration
	// came counts the stream's packets under this owner, and raised says that the log has yet to hear of a higher first.
	came   uint32
	raised bool
	// earlier is how many the log says that the sender had counted before this owner.
	earlier uint32
	// newFrom is an index that the stream had not reached at the takeover, or 0.
	newFrom uint64
}

// noteReport takes a report that was made at some time of the sender's, after so many packets.
func (in *inbound) noteReport(made time.Duration, packets uint32, now time.Duration) {
	t := &in.tally
	if in.layer == nil || in.rtx || !in.layer.track.publisher.isThirdParty() {
		return
	}
	margin := farLate + (now-in.logged.at)/wallClockDrift
	fresh := t.offset != 0 && made+t.offset > in.layer.track.room.started+margin
	switch {
	case in.unproven:
	case !in.layer.track.publisher.uplink.inherited:
		t.noteSkips(packets, 0, in.indexes.Highest())
	case fresh: // Any other may be a replay.
		t.noteSkips(packets, t.earlier, in.indexes.Highest())
	}
	// ffmpeg reports before its first packet, and then not for 5 s.
	next, begun := t.first+uint64(packets), in.newest.at != 0
	complete := !begun || t.first != 0 && next > in.indexes.Highest()
	switch {
	case in.unproven:
		if complete && fresh {
			t.newFrom = cmp.Or(t.newFrom, next)
		}
	case in.layer.track.publisher.uplink.inherited && !in.indexes.Locked():
		// Until a live packet has come, a complete report may be a replay too, so it sets no clock.
	case !complete:
		t.offset = 0
	case t.offset == 0:
		t.offset = now - made
	default:
		t.offset = min(now-made, t.offset+ntpCreep)
	}
}

// noteSkips takes a report's count. One that covers all that came, and still falls short of the highest index, is from a sender that has skipped some.
func (t *tally) noteSkips(packets, earlier uint32, highest uint64) {
	if t.first != 0 && t.came > 0 && packets >= earlier+t.came && t.first+uint64(packets) <= highest {
		t.first, t.raised = highest+1-uint64(packets), true
	}
}

func (t *tally) showsNew(index uint64) bool { return t.newFrom != 0 && index >= t.newFrom }

// stale reports that the log is wrong about whether the reports can be used, about the first index, or about the sender's clock.
func (t *tally) stale() bool {
	return t.raised || (t.logged == 0) != (t.offset == 0) || (t.offset-t.logged).Abs() > maxLate
}
