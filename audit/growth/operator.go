//go:build linux

package growth

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/audit/cluster"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// faultsPerShard is how many faults strike while one shard is added.
const faultsPerShard = 6

// operator adds shards on a bad day.
type operator struct {
	*users
	servers *cluster.Cluster
	random  *rand.Rand
	// struck has the names of the nodes that any fault has touched.
	struck sync.Map
}

func (o *operator) hasStruck(node string) bool {
	_, struck := o.struck.Load(node)
	return struck
}

// add starts two commands before each fault, one of which may undo the other, and kills them soon after it.
func (o *operator) add(ctx context.Context, shard int) error {
	if err := o.servers.StartShard(shard); err != nil {
		return err
	}
	set := func(count int, limit time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		err := o.servers.SetShards(ctx, count)
		o.transcript.Printf("shards set, for %d within %v: %v", count, limit, err)
		return err == nil
	}
	for round := range faultsPerShard {
		// An undisturbed command takes about 200 ms, so the first are cut short, and the last outlast their fault.
		var commands sync.WaitGroup
		for _, count := range []int{shard + 1, shard + o.random.IntN(2)} {
			limit := o.upTo(150 * time.Millisecond << round)
			commands.Go(func() { set(count, limit) })
		}
		o.rest(o.upTo(150 * time.Millisecond))
		undo, err := o.strike(shard)
		if err != nil {
			return err
		}
		o.rest(time.Second + o.upTo(3*time.Second))
		if err := undo(); err != nil {
			return err
		}
		commands.Wait()
	}
	o.check(cluster.Await(ctx, patience, func() bool { return set(shard+1, patience) }), "the command succeeds in the end", "shard %d", shard)
	if err := o.restartWith(ctx, shard); err != nil {
		return err
	}
	for _, gateway := range o.gateways {
		var status adminpb.Status
		o.check(cluster.Await(ctx, patience, func() bool {
			o.try(ctx, gateway, call{method: http.MethodGet, path: "/v1/status", answer: &status})
			return len(status.Shards) == shard+1 && !slices.ContainsFunc(status.Shards, func(s *adminpb.Shard) bool { return !s.Available })
		}), "every gateway has the new list", "%v", &status)
	}
	return nil
}

// restartWith restarts each worker and gateway in turn, with a shard in its settings.
func (o *operator) restartWith(ctx context.Context, shard int) error {
	o.servers.AddedToSettings = shard
	for _, n := range slices.Concat(o.servers.Of(record.Worker), o.servers.Of(record.Gateway)) {
		n.Signal(syscall.SIGTERM)
		if err := n.Stopped(2 * time.Minute); err != nil {
			return err
		}
		if err := n.Start(); err != nil {
			return err
		}
		o.check(cluster.Await(ctx, patience, func() bool { return n.Healthy(ctx, "/readyz") == nil }), "a server with the new list is ready", "%s", n.Name)
	}
	return nil
}

func (o *operator) upTo(d time.Duration) time.Duration {
	return time.Duration(o.random.Int64N(int64(d)))
}

// strike kills, pauses or cuts off one server, or a whole shard.
func (o *operator) strike(newest int) (undo func() error, err error) {
	one := func(nodes []*cluster.Node) []*cluster.Node { return nodes[o.random.IntN(len(nodes)):][:1] }
	shard := o.servers.Shard(newest * o.random.IntN(2))
	choices := [][]*cluster.Node{one(o.servers.Of(record.Gateway)), one(o.servers.Of(record.Worker)), one(shard), shard}
	victims, how := choices[o.random.IntN(len(choices))], o.random.IntN(3)
	each := func(do func(*cluster.Node) error) (err error) {
		for _, n := range victims {
			o.struck.Store(n.Name, true)
			err = errors.Join(err, do(n))
		}
		return err
	}
	signal := func(s syscall.Signal) error { return each(func(n *cluster.Node) error { n.Signal(s); return nil }) }
	switch {
	case how == 0 && o.servers.Hosts != nil:
		log.Printf("cut %v from %v", names(victims), names(shard))
		o.struck.Store(victims[0].Name, true)
		return o.servers.Hosts.Drop(names(shard), names(victims), "tcp,udp", 100)
	case how == 1:
		log.Printf("kill %v", names(victims))
		return func() error { return each((*cluster.Node).Start) }, each(func(n *cluster.Node) error { n.Kill(); return nil })
	}
	log.Printf("pause %v", names(victims))
	return func() error { return signal(syscall.SIGCONT) }, signal(syscall.SIGSTOP)
}

func names(nodes []*cluster.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
