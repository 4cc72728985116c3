package check

import "time"

// keptForStragglers is how long a source's last frames are remembered. Later than that, a late packet cannot be told from a replay.
const keptForStragglers = 30 * time.Second

// takeLate reports whether a packet that comes after its source's time is merely late. It is not if it was captured after that time, or has come before.
func (p *Participant) takeLate(in *inflow, frame *Frame, offset, size int, now time.Duration) bool {
	if frame.Captured > in.allowed || now-in.allowed > keptForStragglers || in.take(frame, offset, size) == nil {
		return false
	}
	wait := Span{in.allowed + frame.Sent - frame.Captured, now}
	p.stragglers = append(p.stragglers, gap{Span: wait, length: wait.length(), slot: in.slot, track: in.track, straggler: true})
	return true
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
