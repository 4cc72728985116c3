package check

import (
	"fmt"
	"time"
)

// keptForStragglers is how long a source's last frames are remembered. Later than that, a late packet cannot be told from a replay.
const keptForStragglers = 30 * time.Second

// takeLate takes a packet that comes after its source's time, and says why that is not merely late, or is empty. The inflow may be nil.
func (p *Participant) takeLate(in *inflow, frame *Frame, offset, size int, now time.Duration) (wrong string) {
	switch {
	case in == nil || now-in.allowed > keptForStragglers:
		return fmt.Sprintf("nor in the last %v", keptForStragglers)
	case frame.Captured > in.allowed:
		return "nor when it was captured"
	}
	for record := in; record != nil; record = record.previous {
		if _, fresh := record.take(frame, offset, size); !fresh {
			return "and that frame had come before"
		}
	}
	wait := Span{in.allowed + frame.Sent - frame.Captured, now}
	p.stragglers = append(p.stragglers, gap{Span: wait, length: wait.length(), slot: in.slot, track: in.track, straggler: true})
	return ""
}

// follow links an inflow to the last of the same track, which may be nil, and lets go of those that are too old.
func (in *inflow) follow(previous *inflow, now time.Duration) {
	in.previous = previous
	for ; in.previous != nil; in = in.previous {
		if now-in.previous.allowed > keptForStragglers {
			in.previous = nil
			return
		}
	}
}

// judgeStragglers counts each packet that is late by more than the machines took. No fault excuses one.
func (t *trial) judgeStragglers(p *Participant) {
	for _, g := range p.stragglers {
		owed := t.owed(g)
		if owed <= mediaGrace {
			continue
		}
		if t.surelyOwed(g) > mediaGrace {
			t.summary.Sure++
		}
		t.room.run.found(LateMedia, g.To, p.name, "%s brought a frame %.0f ms after it had ceased to be due; the machines took %.0f ms of that",
			streamName(g.slot, g.track), millis(g.length), millis(g.length-owed))
	}
}
