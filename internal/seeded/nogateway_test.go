//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"
)

// loseGateways keeps the store and a room's clients from every gateway.
func (r *Room) loseGateways(length time.Duration) {
	r.cutSignalling(length)
	for _, g := range r.w.Gateways {
		g.Isolate(length)
	}
}

// Bug 3271. The gateways are lost before a worker restarts, or between that and a crash.
func TestACrashSoonAfterARestartNeedsNoGateway(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*Room){
		"the owner is killed":    func(r *Room) { r.Owner().Kill() },
		"the owner is drained":   func(r *Room) { r.Owner().Drain() },
		"the owner stalls":       func(r *Room) { r.Owner().Pause(second) },
		"the standby is killed":  func(r *Room) { r.Standby().Kill() },
		"the standby is drained": func(r *Room) { r.Standby().Drain() },
		"the standby stalls":     func(r *Room) { r.Standby().Pause(second) },
	} {
		for _, crashAt := range []time.Duration{200 * ms, 700 * ms, 1200 * ms, 2 * second, 4 * second, 10 * second} {
			for _, lostAt := range []time.Duration{-2 * second, 0, crashAt / 2} {
				t.Run(fmt.Sprintf("%s, gateways at %v, crash at %v", name, lostAt, crashAt), func(t *testing.T) {
					withStandbys(t, func(w *World, r *Room) {
						absence := crashAt - lostAt + 6*second
						if lostAt <= 0 {
							r.loseGateways(absence)
							w.Run(-lostAt)
						}
						began := w.Now
						restart(r)
						if lostAt > 0 {
							w.Run(lostAt - 100*ms)
							r.loseGateways(absence)
						}
						w.Run(began + crashAt - w.Now)
						for range 2 {
							r.Owner().Kill()
							w.Run(900 * ms)
							r.requireMovedTo(r.Owner())
							w.Run(3 * second)
						}
					})
				})
			}
		}
	}
}

// Bug 4600. The clients have no route that would have them pair anew.
func TestTheSecondStandbyTellsOfACrashAndOfNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*Room)
		each  int
	}{
		"a crash":          {func(r *Room) { r.Owner().Kill() }, 1},
		"a drain":          {func(r *Room) { r.Owner().Drain() }, 0},
		"a store's outage": {func(r *Room) { r.w.Store.Depose(second / 2) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withStandbys(t, func(w *World, r *Room) {
				for _, client := range r.Clients {
					client.transport.cutOffFrom = r.Standby()
					client.trouble(5 * second)
				}
				r.cutSignalling(2 * second)
				r.trouble(w.Now + 5*second)
				c.fault(r)
				w.Run(700 * ms)
				expect(t, "the checks that tell of it", w.Seen[takeoversAnnounced], c.each*len(r.Clients))
				for _, client := range r.Clients {
					client.transport.cutOffFrom = nil
				}
				w.Run(5 * second)
			})
		})
	}
}
