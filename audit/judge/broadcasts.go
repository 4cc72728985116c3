package judge

import (
	"slices"

	"github.com/lanternwork/lantern/audit/record"
)

// checkListening holds a WHEP player's sound to P6, and lets no frame come twice.
func (v *Verdict) checkListening(l record.Listening) {
	check, limit := Recovery, recoveryLimit
	if l.Planned {
		check, limit = Drain, drainLimit
	}
	v.count("frames through relays", len(l.Heard))
	last := l.From
	for _, heard := range append(slices.Clip(l.Heard), record.Heard{At: l.To}) {
		if wait := (span{From: last, To: heard.At}); wait.Length() >= limit {
			v.late(check, wait, wait.Length()-limit, "a player had no sound for %v, through %s", ms(wait.Length()), l.Through)
		}
		last = heard.At
	}
	played := map[uint32]bool{}
	for _, heard := range l.Heard {
		if played[heard.Number] {
			v.fail(Media, heard.At, "a player was sent frame %d twice, through %s", heard.Number, l.Through)
		}
		played[heard.Number] = true
	}
}
