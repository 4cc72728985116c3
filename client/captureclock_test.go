package client

import (
	"testing"
	"time"
)

func TestTheNextTalkerIsNotDatedByTheLeadThatASlotHasKept(t *testing.T) {
	const rate, pause = 48000, 3 * time.Second
	ticks := func(at time.Duration) uint32 { return uint32(at.Milliseconds() * rate / 1000) }
	for name, c := range map[string]struct{ lead, kept, reportDelay time.Duration }{
		"a long lead is kept":          {lead: 5 * time.Second, kept: 4900 * time.Millisecond},
		"a short one ends in a pause":  {lead: 500 * time.Millisecond},
		"no lead, and a report's wait": {reportDelay: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			roomTime, local := time.Duration(time.Now().Unix())*time.Second, time.Minute
			var clock captureClock
			clock.captured(&Packet{Origin: Origin{Track: 1}}, rate, local)
			clock.report(ticks(roomTime+c.lead), roomTime, local+c.reportDelay)
			got := clock.captured(&Packet{Origin: Origin{Track: 2}, Timestamp: ticks(roomTime + pause + c.kept)}, rate, local+pause)
			if off := got.Sub(time.Unix(0, int64(roomTime+pause))); off != 0 {
				t.Errorf("her first frame is %v off", off)
			}
		})
	}
}
