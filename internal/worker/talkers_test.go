//go:build !race

package worker

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestSomebodyWhoStopsTalkingUnseenIsNotShownAsTalking(t *testing.T) {
	for name, fault := range map[string]func(*simRoom){
		"a kill":    func(r *simRoom) { r.owner().kill() },
		"a pause":   func(r *simRoom) { r.owner().pause(2 * second) },
		"a drain":   func(r *simRoom) { r.owner().drain() },
		"an outage": func(r *simRoom) { r.clients[0].disconnect(3 * second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, index.DefaultSettings())
			r, shown := w.rooms[0], []uint32(nil)
			c := r.clients[0]
			var tapped *simConn
			w.every(ms, nil, func() {
				if tapped != c.conn {
					tapped = c.conn
					listen(tapped, func(m *signalpb.ServerMessage) {
						if c.receive(m); m.GetTalkers() != nil {
							shown = m.GetTalkers().Tracks
						}
					})
				}
			})
			w.run(4500 * ms)
			expect(t, "somebody is shown at first", slices.Contains(shown, c.watches.tracks[0].id), true)
			fault(r)
			r.trouble(w.now + 10*second)
			w.run(ms)
			for _, talker := range r.clients {
				talker.tracks[0] = talker.tracks[1] // Only its camera goes on.
			}
			w.run(5 * second)
			expect(t, "talkers shown", len(shown), 0)
			w.verdict(t)
		})
	}
}

func TestASuccessorSaysWhenEverybodyWhoMightTalkIsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(1, index.DefaultSettings())
	w.run(4500 * ms)
	r := w.rooms[0]
	r.clients[0].disconnect(5 * second)
	r.owner().kill()
	w.run(4 * second)
	expect(t, "complete while a talker has yet to return", r.running().talkers.complete, false)
	for _, talker := range r.clients {
		talker.tracks[0] = talker.tracks[1] // Only its camera goes on.
	}
	r.trouble(w.now + 10*second)
	w.run(6 * second)
	expect(t, "complete once she has", r.running().talkers.message.GetMessage().GetTalkers().GetComplete(), true)
	w.verdict(t)
}
