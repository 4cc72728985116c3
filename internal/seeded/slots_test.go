package seeded

import (
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// growAndWatch has each client add a video slot and an audio slot, and from then on watch only in the new video slot.
func growAndWatch(r *Room) {
	for _, c := range r.Clients {
		old := c.slot
		c.slot += 2
		c.submit(&signalpb.Change{Kind: &signalpb.Change_GrowSlots{GrowSlots: &signalpb.GrowSlots{VideoSlots: 2 + c.slot/2, AudioSlots: c.slot / 2}}})
		c.submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{Slot: c.slot, Track: c.watching}}})
		c.submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: &signalpb.Subscription{Slot: old}}})
		c.trouble(0)
	}
}

func TestAddedSlotsKeepThePromises(t *testing.T) {
	t.Parallel()
	routed := func(w *World, r *Room) {
		c := r.Clients[len(r.Clients)-1]
		w.Until(func() bool { return len(c.transport.route.AddedSlots) == int(c.slot) })
	}
	for name, script := range map[string]func(*World, *Room){
		"through a crash, a drain and new keys": func(w *World, r *Room) {
			for _, fault := range []func(){r.crash, func() { r.Owner().Drain() }, r.Clients[0].reconnect, r.crash} {
				growAndWatch(r)
				w.Run(3 * second)
				fault()
				w.Run(3 * second)
			}
		},
		"added during a handshake": func(w *World, r *Room) {
			r.Clients[0].reconnect()
			growAndWatch(r)
			w.Run(3 * second)
			r.crash()
		},
		"added during a drain": func(w *World, r *Room) {
			for wait := range 8 {
				r.Owner().Drain()
				for range wait {
					w.Run(4 * ms)
				}
				growAndWatch(r)
				w.Run(4 * second)
			}
		},
		"used by a zombie, and never logged": func(w *World, r *Room) {
			growAndWatch(r)
			routed(w, r)
			r.Owner().Isolate(4 * second)
			w.Run(6 * second)
		},
		"used through an outage, and never logged": func(w *World, r *Room) {
			growAndWatch(r)
			routed(w, r)
			w.Store.Depose(5 * second)
			w.Run(4 * second)
			r.crash()
		},
		"added after the store may have lost a successor": func(w *World, r *Room) {
			check := restoreDisks(w, r)
			w.Run(3 * second)
			growAndWatch(r)
			w.Run(5 * second)
			check()
		},
	} {
		t.Run(name, func(t *testing.T) { schedule(t, newestShortBlocks(), script) })
	}
}
