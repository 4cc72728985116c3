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
	"time"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// faultsPerShard is how many faults strike while one shard is added.
const faultsPerShard = 6

// operator adds shards on a bad day.
type operator struct {
	*users
	servers *cluster.Cluster
	// hosts is nil on loopback.
	hosts  *cluster.Namespaces
	random *rand.Rand
	// struck has the names of the nodes that any fault has touched.
	struck sync.Map
}

func (o *operator) hasStruck(node string) bool {
	_, struck := o.struck.Load(node)
	return struck
}

// add starts two commands before each fault, one of which may undo the other, and kills them soon after it.
func (o *operator) add(ctx context.Context) error {
	shard, err := o.servers.AddShard(ctx)
	if err != nil {
		return err
	}
	set := func(count int, limit time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		args := []string{"shards", "set", "--log-level", "error", "--credentials", o.servers.Credentials(credentials.Admin)}
		for shard := range count {
			args = append(args, "--store", o.servers.StoreFlag(shard))
		}
		err := o.servers.Run(ctx, args...)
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
		undo, err := o.strike(ctx, shard)
		if err != nil {
			return err
		}
		o.rest(time.Second + o.upTo(3*time.Second))
		if err := undo(); err != nil {
			return err
		}
		commands.Wait()
	}
	o.check(crowd.Await(ctx, timeout, func() bool { return set(shard+1, timeout) }), "the command succeeds in the end", "shard %d", shard)
	if err := o.restartWith(ctx, shard); err != nil {
		return err
	}
	for _, gateway := range o.gateways {
		var status adminpb.Status
		o.check(crowd.Await(ctx, timeout, func() bool {
			o.try(ctx, gateway, call{method: http.MethodGet, path: "/v1/status", answer: &status})
			return len(status.Shards) == shard+1 && !slices.ContainsFunc(status.Shards, func(s *adminpb.Shard) bool { return !s.Available })
		}), "every gateway has the new list", "%v", &status)
	}
	return nil
}

// restartWith restarts each worker and gateway in turn, with a shard in its settings.
func (o *operator) restartWith(ctx context.Context, shard int) error {
	o.servers.AddToSettings(o.servers.StoreFlag(shard))
	for _, n := range slices.Concat(o.servers.Processes(cluster.Worker), o.servers.Processes(cluster.Gateway)) {
		stopping, cancel := context.WithTimeout(ctx, 2*time.Minute)
		err := errors.Join(n.Drain(), n.Restart(stopping))
		cancel()
		if err != nil {
			return err
		}
		o.check(crowd.Await(ctx, timeout, func() bool { return n.Check(ctx, "/readyz") == nil }), "a server with the new list is ready", "%s", n.Name)
	}
	return nil
}

func (o *operator) upTo(d time.Duration) time.Duration {
	return time.Duration(o.random.Int64N(int64(d)))
}

// strike kills, pauses or cuts off one server, or a whole shard.
func (o *operator) strike(ctx context.Context, newest int) (undo func() error, err error) {
	one := func(nodes []*cluster.Process) []*cluster.Process { return nodes[o.random.IntN(len(nodes)):][:1] }
	shard := o.servers.Shards()[newest*o.random.IntN(2)]
	choices := [][]*cluster.Process{one(o.servers.Processes(cluster.Gateway)), one(o.servers.Processes(cluster.Worker)), one(shard), shard}
	victims, how := choices[o.random.IntN(len(choices))], o.random.IntN(3)
	each := func(do func(*cluster.Process) error) (err error) {
		for _, n := range victims {
			o.struck.Store(n.Name, true)
			err = errors.Join(err, do(n))
		}
		return err
	}
	switch {
	case how == 0 && o.hosts != nil:
		log.Printf("cut %v from %v", names(victims), names(shard))
		o.struck.Store(victims[0].Name, true)
		return o.hosts.Drop(names(shard), names(victims), "tcp,udp", 100)
	case how == 1:
		log.Printf("kill %v", names(victims))
		restart := func(n *cluster.Process) error { return n.Restart(ctx) }
		return func() error { return each(restart) }, each((*cluster.Process).Kill)
	}
	log.Printf("pause %v", names(victims))
	return func() error { return each((*cluster.Process).Resume) }, each((*cluster.Process).Pause)
}

func names(nodes []*cluster.Process) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
