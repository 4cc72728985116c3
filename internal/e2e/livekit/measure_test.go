//go:build faults

package livekit

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/livekit/access"
)

var rounds = flag.Int("rounds", 0, "how often each measurement is made; with 0 they are skipped")

func measuring(t *testing.T) {
	if *rounds == 0 {
		t.Skip("run `make bench-livekit`")
	}
}

// TestMeasureEachProcessFailing prints what it costs a call, on either path, when the very process that serves it fails.
// One that is paused stays so until the call is whole again.
func TestMeasureEachProcessFailing(t *testing.T) {
	measuring(t)
	for path, relays := range map[string]int{"relayed": 2, "direct": 0} {
		for _, role := range []cluster.Role{cluster.Worker, cluster.Gateway, cluster.Relay}[:2+relays/2] {
			for what, fault := range map[string]func(*cluster.Process) error{"kill": kill, "pause": pause, "drain": drain} {
				t.Run(fmt.Sprint(path, "/", role, "/", what), func(t *testing.T) {
					each(t, defaults, func(t *testing.T, kind sdk) {
						s := newStudio(t, cluster.Config{Gateways: 2, Workers: 2, Relays: relays})
						s.measure(s.inviteByProxy(kind), fault, what == "pause", role)
					})
				})
			}
		}
	}
}

func TestMeasureAHostFailing(t *testing.T) {
	measuring(t)
	each(t, defaults, func(t *testing.T, kind sdk) {
		s := newStudio(t, relayed)
		s.measure(s.inviteByProxy(kind), kill, false, cluster.Worker, cluster.Gateway, cluster.Relay)
	})
}

func (s *studio) measure(g *guest, fault func(*cluster.Process) error, paused bool, roles ...cluster.Role) {
	s.count(g)
	var media, data []int64
	for range *rounds {
		// A fault must not keep step with frames or timers.
		time.Sleep(unrelated + rand.N(time.Second))
		var serving []*cluster.Process
		for _, role := range roles {
			serving = append(serving, s.serving(role))
		}
		from := time.Now()
		for _, p := range serving {
			s.check(fault(p))
		}
		s.recovers(g)
		for _, p := range serving {
			if paused {
				s.check(p.Kill())
			}
			s.revive(p)
		}
		s.recovers(g)
		media = append(media, gapsBetween(&g.person, &s.host.person, from).longest().Milliseconds())
		data = append(data, max(g.longestGap(from, "data host", nil), s.host.longestGap(from, "data ada", nil)).Milliseconds())
	}
	fmt.Printf("%s: ms without media %v, without data %v; %d rejoins\n", s.Name(), media, data, len(s.host.all("left ada")))
}

// recovers waits until the numbers of count flow, and then media too.
func (s *studio) recovers(g *guest) {
	s.Helper()
	from := time.Now().Add(time.Second / 2)
	g.sees(from, settled, "data host")
	s.host.sees(from, settled, "data "+g.identity)
	s.flows(g)
}

// TestMeasureACrowd prints what each role spends on meetings of four, on either path, and what a worker's kill then costs them.
func TestMeasureACrowd(t *testing.T) {
	measuring(t)
	const people, size, span = 40, 4, 20 * time.Second
	for round := range 2 * *rounds {
		t.Run([]string{"direct", "relayed"}[round%2], func(t *testing.T) {
			s := newStudio(t, cluster.Config{Gateways: 1, Workers: 2, Relays: round % 2})
			usage := func(role cluster.Role) (sum cluster.Usage) {
				for _, p := range s.cluster.Processes(role) {
					u, err := p.Usage()
					s.check(err)
					sum.CPU, sum.Resident = sum.CPU+u.CPU, sum.Resident+u.Resident
				}
				return sum
			}
			empty := usage(cluster.Gateway).Resident
			var guests []*guest
			for i := range people {
				g := s.start(sdk{"go", 1}, s.url(), s.tokenWith(s.key(), fmt.Sprint(i), access.Grants{Room: fmt.Sprint(i / size)}), fmt.Sprint(i))
				g.sees(time.Time{}, 1, "joined")
				guests = append(guests, g)
			}
			time.Sleep(unrelated)
			gateway, worker, relay := usage(cluster.Gateway), usage(cluster.Worker), usage(cluster.Relay)
			time.Sleep(span)
			fmt.Printf("%s: CPU in %v: gateway %v, workers %v, relay %v. The gateway has grown by %d KiB for each client\n", t.Name(), span,
				usage(cluster.Gateway).CPU-gateway.CPU, usage(cluster.Worker).CPU-worker.CPU, usage(cluster.Relay).CPU-relay.CPU, (gateway.Resident-empty)/people>>10)

			from := time.Now()
			s.check(s.cluster.Processes(cluster.Worker)[0].Kill())
			time.Sleep(2 * unrelated)
			var gaps []time.Duration
			for i := 0; i < people; i += 2 {
				a, b := guests[i], guests[i+1]
				for _, medium := range []string{"sound ", "picture "} {
					a.sees(from.Add(unrelated), settled, medium+b.identity)
					b.sees(from.Add(unrelated), settled, medium+a.identity)
				}
				gaps = append(gaps, gapsBetween(&a.person, &b.person, from).longest())
			}
			fmt.Printf("%s: the longest gap after a kill is %v\n", t.Name(), slices.Max(gaps))
		})
	}
}
