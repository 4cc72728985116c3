package seeded

import (
	"testing"
	"time"
)

// A stall must not feed itself: with the time that follows it, it may take few more messages than a calm time as long.
func TestAStallAddsFewMessagesAndMovesNoRoom(t *testing.T) {
	t.Parallel()
	const stall, watched = second, 5 * second
	for name, behind := range map[string]func(*World) []*process{
		"gateways": func(w *World) (all []*process) {
			for _, g := range w.Gateways {
				all = append(all, &g.process)
			}
			return all
		},
		"workers": func(w *World) (all []*process) {
			for _, sw := range w.Workers {
				all = append(all, &sw.process)
			}
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			scheduleWith(t, 1, nil, func(w *World, r *Room) {
				for range 30 {
					r.Visit()
				}
				w.Run(watched)
				count := func(story func()) int {
					before := w.Seen[messagesOnLinks]
					story()
					w.Run(watched)
					return w.Seen[messagesOnLinks] - before
				}
				calm, epoch := count(func() {}), r.Claim.Epoch
				jammed := count(func() { w.jam(stall, behind(w)) })
				t.Logf("%d messages in place of %d", jammed, calm)
				w.Require(r.Claim.Epoch == epoch, "P6", "a stall has moved a room")
				w.Require(10*jammed < 12*calm, "flow", "a stall takes %d messages in place of %d", jammed, calm)
			})
		})
	}
}

// jam holds up all that some processes send and are sent on their links. Media goes on.
func (w *World) jam(length time.Duration, behind []*process) {
	w.tell("the links of %d processes stall for %v", len(behind), length)
	w.upset(length)
	for _, p := range behind {
		for _, c := range p.conns {
			c.stall(length)
			c.other.stall(length)
		}
	}
}
