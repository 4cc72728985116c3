package media_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/linktest"
)

var (
	firstStorm = flag.Uint64("storm", 0, "the first seed of TestEveryTileComesBackAfterAStorm")
	storms     = flag.Uint64("storms", 0, "how many seeds it plays, if not as many as -seeds says")
)

// cameras are the simulator's kinds of media: light, hd, and one layer alone.
var cameras = [][]uint32{{24_000, 48_000, 96_000}, hd, {500_000}}

// storm is a meeting on links and machines that misbehave at random, and its story.
type storm struct {
	*call
	viewer  *peer
	story   strings.Builder
	crashed bool
}

func oneOf[T any](s *storm, values ...T) T { return values[s.random.IntN(len(values))] }

func (s *storm) upTo(most time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(most/ms))+1) * ms
}

func (s *storm) tell(format string, values ...any) {
	fmt.Fprintf(&s.story, "\n%8v  %s", s.now-start, fmt.Sprintf(format, values...))
}

func newStorm(seed uint64) *storm {
	s := &storm{call: newCall(seed)}
	s.viewer = s.join(0)
	rates, temporal, talkers := cameras[seed%uint64(len(cameras))], oneOf(s, false, true), oneOf(s, 0, 1, 3)
	for slot := range oneOf(s, 1, videoSlots, videoSlots) {
		p := s.join(0)
		p.rates = rates
		s.viewer.watch(slot, p.publish(slot < talkers, temporal), uint32(s.random.IntN(len(rates))))
	}
	s.tell("layers of %v, temporal %v, %d talking, watching %v", rates, temporal, talkers, s.viewer.logged.Subscriptions)
	return s
}

// inject spoils one thing. Links stay spoiled until they are struck again, or the storm ends.
func (s *storm) inject() {
	who := oneOf(s, 0, s.random.IntN(len(s.peers)))
	p, way := s.peers[who], oneOf(s, "down", "down", "up")
	link := map[string]*linktest.Link{"down": &p.down, "up": &p.up}[way]
	switch s.random.IntN(8) {
	case 0, 1:
		link.Loss = oneOf(s, 0, 0.05, 0.2, 0.5, 0.9, 1)
		s.tell("%d %s loses %v", who, way, link.Loss)
	case 2, 3:
		link.Rate, link.Queue = oneOf(s, 0, 50_000, 200_000, 500_000, mbit, 3*mbit), oneOf(s, 20*ms, 200*ms, 2*time.Second)
		s.tell("%d %s carries %d behind %v", who, way, link.Rate, link.Queue)
	case 4:
		link.Delay, link.Jitter = s.upTo(time.Second), oneOf(s, 0, 5*ms, 50*ms, 300*ms)
		s.tell("%d %s takes %v and up to %v", who, way, link.Delay, link.Jitter)
	case 5:
		link.Stalled = s.now + s.upTo(5*time.Second)
		s.tell("%d %s stalls until %v", who, way, link.Stalled-start)
	case 6:
		s.stall = [2]time.Duration{s.now, s.now + s.upTo(oneOf(s, 300*ms, 3*time.Second))}
		s.tell("the worker stalls until %v", s.stall[1]-start)
	case 7:
		// A second crash could change a slot's SSRC, which these clients cannot follow.
		drain := oneOf(s, false, true) || s.crashed
		s.crashed = s.crashed || !drain
		s.handOff(drain)
		s.tell("a handoff; drained: %v", drain)
	}
}

// pass mends every link, perhaps over a longer route, and waits until nothing is held back.
func (s *storm) pass() {
	over := s.stall[1]
	for _, p := range s.peers {
		delay := oneOf(s, ms, 40*ms, 40*ms, 100*ms)
		for _, link := range []*linktest.Link{&p.down, &p.up} {
			over = max(over, max(link.Stalled, link.Drained)+link.Delay)
			link.Rate, link.Queue, link.Loss, link.Delay, link.Jitter = oneOf(s, 0, 10*mbit), 200*ms, 0, delay, 5*ms
		}
	}
	s.tell("it passes, and the viewer is %v away", s.viewer.down.Delay)
	s.run(over - s.now)
}

func TestEveryTileComesBackAfterAStorm(t *testing.T) {
	for seed := *firstStorm; seed < *firstStorm+cmp.Or(*storms, linktest.Seeds(30)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(seed)
			s.run(oneOf(s, 0, 2*time.Second))
			for range 1 + s.random.IntN(12) {
				s.inject()
				s.run(s.upTo(oneOf(s, 300*ms, 4*time.Second)))
			}
			s.pass()
			s.run(10 * time.Second)
			_, _, settled := s.viewer.summary()
			t.Logf("back after %v", settled)
			s.run(2 * time.Second)
			for i, tile := range s.viewer.tiles() {
				if tile.layer != int(s.viewer.logged.Subscriptions[i].Layer) || tile.usable < 57 {
					t.Fatalf("tiles %+v, after:%s", s.viewer.tiles(), s.story.String())
				}
			}
		})
	}
}

// Three talkers take more than the least estimate, so the pacer never has a moment's rest.
func TestVideoComesBackWhenAudioAloneIsOverTheEstimate(t *testing.T) {
	eachSeed(t, 0, func(t *testing.T, c *call, v *peer) {
		v.down.Loss = 0.5
		c.run(4 * time.Second)
		if len(v.member.Paused()) != len(chosen) {
			t.Fatalf("only tracks %v are paused", v.member.Paused())
		}
		v.down.Loss = 0
		c.run(8 * time.Second)
		c.run(time.Second)
		if layers, usable, _ := v.summary(); !slices.Equal(layers, chosen) || usable < 87 || v.member.Paused() != nil {
			t.Errorf("tiles %+v, paused %v", v.tiles(), v.member.Paused())
		}
	})
}
