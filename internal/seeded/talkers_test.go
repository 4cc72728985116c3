//go:build !race

package seeded

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestSomebodyWhoStopsTalkingUnseenIsNotShownAsTalking(t *testing.T) {
	for name, fault := range map[string]func(*Room){
		"a kill":    func(r *Room) { r.Owner().Kill() },
		"a pause":   func(r *Room) { r.Owner().Pause(2 * second) },
		"a drain":   func(r *Room) { r.Owner().Drain() },
		"an outage": func(r *Room) { r.Clients[0].Disconnect(3 * second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := New(1, index.DefaultSettings())
			r, shown := w.Rooms[0], []uint32(nil)
			c := r.Clients[0]
			var tapped *simConn
			w.every(ms, nil, func() {
				if tapped != c.conn {
					tapped = c.conn
					listen(tapped, func(m *signalpb.ServerMessage) {
						c.receive(m)
						if m.GetTalkers() != nil {
							shown = m.GetTalkers().Tracks
						}
					})
				}
			})
			w.Run(4500 * ms)
			expect(t, "somebody is shown at first", slices.Contains(shown, c.watches.tracks[0].id), true)
			fault(r)
			r.trouble(w.Now + 10*second)
			w.Run(ms)
			for _, talker := range r.Clients {
				talker.tracks[0] = talker.tracks[1] // Only its camera goes on.
			}
			w.Run(5 * second)
			expect(t, "talkers shown", len(shown), 0)
			w.Verdict(t)
		})
	}
}

func TestASuccessorSaysWhenEverybodyWhoMightTalkIsBack(t *testing.T) {
	t.Parallel()
	w := New(1, index.DefaultSettings())
	w.Run(4500 * ms)
	r := w.Rooms[0]
	r.Clients[0].Disconnect(5 * second)
	r.Owner().Kill()
	w.Run(4 * second)
	expect(t, "complete while a talker has yet to return", r.running().Status().TalkersComplete, false)
	for _, talker := range r.Clients {
		talker.tracks[0] = talker.tracks[1] // Only its camera goes on.
	}
	r.trouble(w.Now + 10*second)
	w.Run(6 * second)
	expect(t, "complete once she has", r.running().Status().Talkers.GetComplete(), true)
	w.Verdict(t)
}

// Until then, a listener takes a talker's pause for a part of the crash's gap.
func TestASuccessorSaysPromptlyThatEverybodyIsBack(t *testing.T) {
	t.Parallel()
	w := New(1, index.DefaultSettings())
	w.Run(4500 * ms)
	r := w.Rooms[0]
	r.Clients[0].Disconnect(250 * ms)
	r.Owner().Kill()
	w.Run(1200 * ms)
	expect(t, "complete", r.running().Status().TalkersComplete, true)
	w.Run(2 * second)
	w.Verdict(t)
}
