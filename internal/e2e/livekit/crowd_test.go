//go:build faults

package livekit

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/media/handshake"
)

var phones = flag.Int("phones", 100, "how many clients the crowd on one gateway has")

// Each phone in a room of crowdRoom sends the others a packet in every crowdPeriod, and one of them talks.
const crowdRoom, crowdPeriod = 5, 2 * time.Second

// crowd is some phones that all use one gateway at a time.
type crowd struct {
	*studio
	phones  []*phone
	gateway atomic.Pointer[cluster.Process]
}

func (c *crowd) enter() {
	dtls, err := handshake.NewServer(func() func() { return func() {} })
	c.check(err)
	joins := new(errgroup.Group)
	joins.SetLimit(32)
	for i := range *phones / crowdRoom * crowdRoom {
		p := &phone{
			ctx: c.Context(), identity: fmt.Sprint("phone", i), dtls: dtls, gateway: func() string { return c.gateway.Load().URL() },
			talks: i%crowdRoom == 0, numbers: map[string]uint32{}, counts: map[string]int{},
		}
		p.token = c.tokenWith(c.key(), p.identity, access.Grants{Room: fmt.Sprint("room", i/crowdRoom)})
		c.phones = append(c.phones, p)
		joins.Go(p.join)
	}
	c.check(joins.Wait())
	c.awaitSound()
}

// awaitSound waits until every listener has heard her talker again.
func (c *crowd) awaitSound() {
	from := time.Now()
	for _, p := range c.phones {
		c.await(p.identity+" to hear", func() bool { return p.talks || c.look(p, func() int { return p.heard.Compare(from) }) > 0 })
	}
}

// chat returns a function that ends it, and waits until everybody has had every packet.
func (c *crowd) chat() (finish func()) {
	ctx, stop := context.WithCancel(c.Context())
	var senders sync.WaitGroup
	for i, p := range c.phones {
		senders.Go(func() {
			for time.Sleep(crowdPeriod * time.Duration(i) / time.Duration(len(c.phones))); ctx.Err() == nil; time.Sleep(crowdPeriod) {
				p.send()
			}
		})
	}
	return func() {
		stop()
		senders.Wait()
		for i, p := range c.phones {
			due := -int(p.sequence)
			for _, other := range c.phones[i/crowdRoom*crowdRoom:][:crowdRoom] {
				due += int(other.sequence)
			}
			c.await(p.identity+" to have every packet", func() bool {
				return c.look(p, func() (got int) {
					for _, count := range p.counts {
						got += count
					}
					return got
				}) == due
			})
		}
	}
}

// look reads a phone's state, and ends the test if that has a problem.
func (c *crowd) look(p *phone, read func() int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.check(p.problem)
	return read()
}

// spread returns the median, the 99th percentile and the worst of some milliseconds.
func (c *crowd) spread(of func(*phone) time.Duration) string {
	var all []int
	for _, p := range c.phones {
		all = append(all, c.look(p, func() int { return int(of(p).Milliseconds()) }))
	}
	slices.Sort(all)
	return fmt.Sprintf("%d, %d and %d ms", all[len(all)/2], all[len(all)*99/100], all[len(all)-1])
}

// lose ends the crowd's gateway and some more processes, and waits until everybody has resumed at the next gateway.
func (c *crowd) lose(what string, fault func(*cluster.Process) error, next *cluster.Process, more ...*cluster.Process) {
	silence := func(p *phone) (d time.Duration) {
		d, p.silence = p.silence, 0
		return d
	}
	slowest := func(p *phone) (d time.Duration) {
		d, p.slowest = p.slowest, 0
		return d
	}
	c.Logf("before the %s: silences of %s, and the slowest packets took %s", what, c.spread(silence), c.spread(slowest))
	lost, from := append([]*cluster.Process{c.gateway.Swap(next)}, more...), time.Now()
	for _, p := range lost {
		c.check(fault(p))
	}
	for _, p := range c.phones {
		c.await(p.identity+" to resume", func() bool { return c.look(p, func() int { return p.resumed.Compare(from) }) > 0 })
	}
	c.awaitSound()
	time.Sleep(2 * crowdPeriod)
	resumed := c.spread(func(p *phone) time.Duration { return p.resumed.Sub(from) })
	c.Logf("after the %s: resumes in %s, silences of %s, and the slowest packets took %s", what, resumed, c.spread(silence), c.spread(slowest))
	for _, p := range lost {
		c.revive(p)
	}
}

// With -phones and -v, it also gives the figures of docs/livekit.md.
func TestACrowdOutlastsItsGateways(t *testing.T) {
	t.Parallel()
	c := &crowd{studio: &studio{trial: trial{t}, cluster: clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 2, Workers: 2, Relays: 2, Loops: 1})}}
	first, second := c.cluster.Process("g1"), c.cluster.Process("g2")
	usage := func() cluster.Usage {
		u, err := first.Usage()
		c.check(err)
		return u
	}
	c.gateway.Store(first)
	empty := usage()
	c.enter()
	finish, full := c.chat(), usage()
	const span = 2 * crowdPeriod
	time.Sleep(span)
	count, after := len(c.phones), usage()
	t.Logf("each of %d took %v of the gateway's CPU to join, and takes %v a second and %d KiB", count,
		(full.CPU-empty.CPU)/time.Duration(count), (after.CPU-full.CPU)/time.Duration(count)/(span/time.Second), int(after.Resident-empty.Resident)/count>>10)
	c.lose("kill", kill, second)
	c.lose("stop", drain, first)
	c.lose("kill with a worker and a relay", kill, second, c.cluster.Process("w1"), c.cluster.Process("r1"))
	finish()
}
