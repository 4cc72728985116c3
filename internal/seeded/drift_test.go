//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/logpb"
)

// gain makes a worker's monotonic clock run fast or slow from now on.
func (sw *Worker) gain(ppm int64) {
	steady, began := sw.Now, sw.Now()
	sw.Now = func() time.Duration { return steady() + time.Duration(int64(steady()-began)*ppm/1e6) }
}

// requireRoomOnTime compares the date of a change with the shard's clock, from which a successor would start.
func (d *desk) requireRoomOnTime() {
	asked := d.w.clock().UnixMicro()
	d.admin(`metadata {value: "now"}`)
	var entry logpb.Entry
	records := d.log().Records
	mustUnmarshal(records[len(records)-1].Entry, &entry)
	ahead := time.Duration(entry.TimeUs-asked) * time.Microsecond
	d.w.Require(ahead.Abs() < 30*ms, "P5", "the room's clock is %v ahead of its shard's", ahead)
}

func TestARoomsClockDoesNotDriftWithItsWorkers(t *testing.T) {
	t.Parallel()
	for _, ppm := range []int64{-400, 400} {
		d := newDesk()
		d.arrive(d.asking("ada"))
		d.owner().gain(ppm)
		d.w.Run(4 * time.Minute)
		d.requireRoomOnTime()
		d.w.Verdict(t)
	}
}

// That is chrony's fastest slew, unless its maxslewrate is set.
func TestARoomsClockDoesNotFollowAFastSlew(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "ahead of its shard's")
	d := newDesk()
	d.arrive(d.asking("ada"))
	d.owner().gain(83_333)
	d.w.Run(10 * time.Second)
	d.requireRoomOnTime()
	d.w.Verdict(t)
}
