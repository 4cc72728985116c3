package seeded

import "time"

// StrikeStandby draws a fault that involves a room's standby, or else any other fault.
func (w *World) StrikeStandby() {
	r := pick(w, w.Rooms...)
	standby := r.Standby()
	if standby == nil || w.chance(0.4) {
		pick(w, w.Inject, w.Inject, w.Strain, w.LateCopy)()
		return
	}
	length := w.upTo(pick(w, 500*ms, 5*time.Second))
	fail := func(sw *Worker) {
		pick(w, sw.Kill, sw.Drain, sw.CutLinks, func() { sw.Pause(length) }, func() { sw.Isolate(length) })()
	}
	soon := func(then func()) {
		w.Run(w.upTo(pick(w, ms, 100*ms, 2*time.Second)))
		then()
	}
	switch w.random.IntN(5) {
	case 0: // Alone, this excuses no gap.
		fail(standby)
	case 1:
		fail(standby)
		soon(func() { fail(r.Owner()) })
	case 2:
		fail(r.Owner())
		soon(func() { fail(standby) })
	case 3: // Nobody can be told of the new owner.
		for _, c := range r.Clients {
			c.Disconnect(w.upTo(400 * ms))
		}
		fail(r.Owner())
	case 4: // Somebody misses the nomination.
		pick(w, r.Clients...).Deafen(length)
		fail(r.Owner())
	}
}
