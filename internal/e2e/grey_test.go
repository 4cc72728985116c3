package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/token"
)

// awaitMoves reports whether rooms moved in time. None moves between workers that both stutter, as
// all do while the machine often stands still, and for five minutes after three long standstills.
func (c *call) awaitMoves(machine *standstill.Watcher, limit time.Duration, problem func() error) (moved bool) {
	c.t.Helper()
	const long, enough = 100 * time.Millisecond, 3 // A loop is held up for somewhat longer than its core.
	err := c.problemAfter(limit, problem)
	stops := slices.DeleteFunc(machine.Spans(), func(s standstill.Span) bool { return s.To.Sub(s.From) < long })
	switch {
	case err == nil:
	case len(stops) >= enough:
		c.t.Logf("%s%v, but a core stood still %d times for over %v", standstill.NotJudged, err, len(stops), long)
	default:
		machine.Missed("%v", err)
	}
	return err == nil
}

// lossySocket loses every fifth datagram that it sends to one port.
type lossySocket struct {
	client.Socket
	port *atomic.Uint32
	sent atomic.Uint32
}

func (s *lossySocket) Send(datagrams [][]byte, to netip.AddrPort) {
	for i := range datagrams {
		if uint32(to.Port()) != s.port.Load() || s.sent.Add(1)%5 != 0 {
			s.Socket.Send(datagrams[i:i+1], to)
		}
	}
}

func TestAWorkerThatLosesWhatItReceivesIsEmptied(t *testing.T) {
	machine := standstill.Watch(t)
	c := startCall(t, 2)
	var port atomic.Uint32
	lossy := func(cfg *client.Config, _ *token.Claims) {
		listen := cfg.Listen
		cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
			socket, err := listen(receive)
			return &lossySocket{Socket: socket, port: &port}, err
		}
	}
	var people []*person
	for i := range 12 {
		people = append(people, c.join(fmt.Sprint("talker", i), lossy))
		people[i].microphone()
	}
	grey := people[0].owner()
	port.Store(uint32(grey.Media[0].Port()))
	c.awaitMoves(machine, 15*time.Second, func() error {
		if people[0].owner() == grey {
			return errors.New("the room is still on the worker")
		}
		return nil
	})
	keptTheirKeys(t, people...)
}

// narrowLink is one worker's way to all clients. It drops the media that it has no time for.
type narrowLink struct {
	port    atomic.Uint32
	packets *rate.Limiter
}

// A narrowLink queues up to queueLength packets, and drops some early once fewer than dropRamp places are free.
const queueLength, dropRamp = 250, 200

// carries drops at random. Voices have a fixed pace, so at the tail of a queue the same few would lose every time.
func (l *narrowLink) carries() bool {
	return l.packets.Tokens() > dropRamp*rand.Float64() && l.packets.Allow()
}

func (l *narrowLink) option(cfg *client.Config, _ *token.Claims) {
	listen := cfg.Listen
	cfg.Listen = func(receive client.Receiver) (client.Socket, error) {
		return listen(func(d []byte, from netip.AddrPort) {
			if uint32(from.Port()) != l.port.Load() || !datagram(d).isRTP() || l.carries() {
				receive(d, from)
			}
		})
	}
}

// Each room sends 100 packets a second. The link carries four fifths of those that the busier worker begins with.
func TestAWorkerWhoseLinkWasFullIsNotFilledAgain(t *testing.T) {
	args := map[cluster.Role][]string{cluster.Worker: {"--capacity", "80", "--bandwidth", "20"}}
	machine := standstill.Watch(t)
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 2, Args: args})
	link := &narrowLink{packets: rate.NewLimiter(rate.Inf, queueLength)}
	var people []*person
	openRooms := func(count int) {
		for range 2 * count {
			i := len(people)
			inRoom := func(_ *client.Config, claims *token.Claims) { claims.Room = fmt.Sprint("room", i/2) }
			people = append(people, c.join(fmt.Sprint("talker", i), inRoom, link.option))
			people[i].microphone()
		}
	}
	openRooms(20)
	narrow := c.Process("w1")
	rooms := func() int {
		return len(slices.DeleteFunc(slices.Clone(people), func(p *person) bool { return p.owner() != narrow })) / 2
	}
	awaitRooms := func(limit time.Duration, least, most int) bool {
		t.Helper()
		return c.awaitMoves(machine, limit, func() error {
			if n := rooms(); n < least || n > most {
				return fmt.Errorf("the worker has %d rooms, and not %d to %d", n, least, most)
			}
			return nil
		})
	}
	time.Sleep(2 * time.Second) // The last rooms' load is measured.
	if rooms() < 10 {
		narrow = c.Process("w2")
	}
	fit := rooms() * 4 / 5
	link.packets.SetLimit(rate.Limit(100 * fit))
	link.port.Store(uint32(narrow.Media[0].Port()))
	defer func() { keptTheirKeys(t, people...) }()
	if !awaitRooms(recovery, 0, 0) || !awaitRooms(health.MostAvoidance+recovery, 3, 20) {
		return
	}
	// It has the fewer rooms, so new ones would go there.
	for range 6 {
		time.Sleep(time.Second)
		openRooms(1)
		if n := rooms(); n > fit {
			t.Fatalf("it has been given %d rooms again, of which %d fit", n, fit)
		}
	}
}
