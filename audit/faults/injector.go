//go:build linux

// Package faults fails a cluster's servers, one play after another, and records what it did.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// timeout is how long a server may take to come back or to stop.
	timeout = 20 * time.Second
	// rest keeps plays apart: a room whose owners keep dying within 3 s is rightly quarantined.
	rest = 3100 * time.Millisecond
)

// Injector runs plays against a cluster that a crowd is using.
type Injector struct {
	Cluster *cluster.Cluster
	// Hosts is nil on loopback.
	Hosts    *cluster.Namespaces
	Crowd    *crowd.Crowd
	Call     *crowd.Call
	Recorder *record.Recorder
	Random   *rand.Rand
	// Rooms counts those that were drawn. The distant one has the next number.
	Rooms int

	ctx     context.Context
	play    string
	struck  []*injection
	lastHit record.Time
	era     uint64
	err     error
}

// injection is a fault that is still in force.
type injection struct {
	record.Fault
	node *cluster.Process
	// undo ends a hindrance, which others may share.
	undo   func() error
	others []*cluster.Process
}

// Run plays those named, in that order. With no names it plays all that the cluster allows, shuffled.
func (d *Injector) Run(ctx context.Context, names []string) error {
	d.ctx = ctx
	d.settle()
	if len(names) == 0 {
		for _, p := range plays {
			if !p.needsHosts || d.Hosts != nil {
				names = append(names, p.name)
			}
		}
		d.Random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	for _, name := range names {
		i := slices.IndexFunc(plays, func(p play) bool { return p.name == name && (!p.needsHosts || d.Hosts != nil) })
		if i < 0 {
			return fmt.Errorf("there is no play %q on this network", name)
		}
		d.play = name
		plays[i].run(d)
		// Drains come last, since they may be waiting for the others.
		d.mend(func(b *injection) bool { return b.Action != record.Drain })
		d.mend(func(*injection) bool { return true })
		if !d.settle() || d.err != nil {
			break
		}
		d.sleep(max(d.lastHit+rest-d.Recorder.Now(), time.Second))
	}
	return errors.Join(d.err, ctx.Err())
}

// SaveDisks keeps a copy of each store node's disk, to come back with later.
func (d *Injector) SaveDisks() error {
	for _, n := range d.Cluster.Processes(cluster.Store) {
		d.check(n.SaveDisk())
		time.Sleep(300 * time.Millisecond)
	}
	return d.err
}

// nodes returns the servers that any play may strike. The relays have plays of their own.
func (d *Injector) nodes() []*cluster.Process {
	return slices.DeleteFunc(d.Cluster.Local(), func(n *cluster.Process) bool { return n.Role == cluster.Relay })
}

// check ends the run after an error. A fault may find its process gone, which is in the record if it is wrong.
func (d *Injector) check(err error) {
	if !errors.Is(err, os.ErrProcessDone) {
		d.err = errors.Join(d.err, err)
	}
}

func (d *Injector) sleep(t time.Duration) {
	select {
	case <-d.ctx.Done():
	case <-time.After(t):
	}
}

// wait sleeps for a random number of milliseconds.
func (d *Injector) wait(least, most int) {
	d.sleep(time.Duration(least+d.Random.IntN(most-least+1)) * time.Millisecond)
}

func (d *Injector) inject(action record.Action, n *cluster.Process, detail string, do func()) *injection {
	b := &injection{Fault: record.Fault{Play: d.play, Action: action, Role: record.Role(n.Role), Node: n.Name, Detail: detail}, node: n}
	b.From = d.Recorder.Now()
	do()
	b.Struck = d.Recorder.Now()
	d.struck, d.lastHit = append(d.struck, b), b.Struck
	log.Printf("%7.3f  %s: %s %s %s", b.From.Seconds(), d.play, action, n.Name, detail)
	return b
}

// The disks that a killed store node may come back with.
const (
	keptDisk    = record.KeptDisk
	emptyDisk   = "with an empty disk"
	oldDisk     = "with an old disk"
	damagedDisk = "with a damaged disk"
)

var signals = map[record.Action]func(*cluster.Process) error{
	record.Kill: (*cluster.Process).Kill, record.Pause: (*cluster.Process).Pause, record.Drain: (*cluster.Process).Drain,
}

func (d *Injector) hit(action record.Action, n *cluster.Process, detail string) *injection {
	return d.inject(action, n, detail, func() { d.check(signals[action](n)) })
}

// fail kills or pauses.
func (d *Injector) fail(n *cluster.Process) *injection {
	return d.hit(pick(d, record.Kill, record.Pause), n, "")
}

// cut parts a node from all hosts of some roles. The empty role stands for the clients.
func (d *Injector) cut(n *cluster.Process, roles ...cluster.Role) {
	var hosts []string
	for _, other := range d.nodes() {
		if other != n && slices.Contains(roles, other.Role) {
			hosts = append(hosts, other.Name)
		}
	}
	if slices.Contains(roles, clients) {
		hosts = append(hosts, cluster.Clients)
	}
	d.inject(record.Cut, n, fmt.Sprint("from ", hosts), func() { d.check(d.Hosts.Cut(n.Name, hosts)) })
}

// mend undoes the injections that are in force and match.
func (d *Injector) mend(matches func(*injection) bool) {
	healed := record.Time(0)
	d.struck = slices.DeleteFunc(d.struck, func(b *injection) bool {
		if !matches(b) {
			return false
		}
		if b.Action == record.Cut {
			if healed == 0 {
				healed = d.Recorder.Now()
				d.check(d.Hosts.Heal())
			}
			b.To = healed
		} else {
			d.undo(b)
		}
		log.Printf("%7.3f  %s: undid the %s of %s from %.3f", b.To.Seconds(), d.play, b.Action, b.Node, b.From.Seconds())
		for _, n := range append(b.others, b.node) {
			b.Role, b.Node = record.Role(n.Role), n.Name
			d.Recorder.Update(func(r *record.Record) { r.Faults = append(r.Faults, b.Fault) })
		}
		return true
	})
}

func (d *Injector) undo(b *injection) {
	n := b.node
	switch {
	case b.Action == record.Hinder:
		d.check(b.undo())
		b.To = d.Recorder.Now()
		return
	case b.Action == record.Pause:
		b.To = d.Recorder.Now()
		d.check(n.Resume())
		return
	case b.Detail == byAPI:
		d.admin(http.MethodDelete, "/v1/workers/"+n.Name+"/drain", new(adminpb.Workers))
		b.To = d.Recorder.Now()
		return
	case b.Detail == interrupted || b.Detail == waiting:
		b.To = d.Recorder.Now()
		return
	case b.Action == record.Drain:
		d.awaitExit(n, b.From)
	}
	d.check(n.Kill())
	<-n.Exited()
	switch b.Detail {
	case emptyDisk:
		d.check(n.EmptyDisk())
	case oldDisk:
		d.check(n.RollBackDisk())
	case damagedDisk:
		how, err := n.DamageDisk(d.Random)
		d.check(err)
		log.Printf("%s: %s", d.play, how)
	case keptDisk:
		d.check(n.SaveDisk())
	}
	b.To = d.Recorder.Now()
	d.check(n.Restart(d.ctx))
}

// awaitExit waits for a process that was sent SIGTERM at some time.
func (d *Injector) awaitExit(n *cluster.Process, told record.Time) {
	select {
	case <-n.Exited():
	case <-time.After(timeout):
		d.Recorder.Incident(told, true, "%s is still running %v after SIGTERM", n.Name, timeout)
	}
}

// settle waits until every node is ready, and every store node votes.
func (d *Injector) settle() bool {
	from, trouble := d.Recorder.Now(), error(nil)
	settled := crowd.Await(d.ctx, timeout, func() bool {
		for _, n := range d.nodes() {
			if err := n.Check(d.ctx, "/readyz"); err != nil {
				trouble = fmt.Errorf("%s: %w", n.Name, err)
				return false
			}
		}
		shard := d.shard()
		if era := uint64(shard.GetEra()); era != 0 && era != d.era {
			if d.era != 0 {
				d.Recorder.Incident(from, false, "the store began a new era in %s, with a majority of its disks whole", d.play)
			}
			d.era = era
		}
		trouble = fmt.Errorf("the store: %v", shard)
		return len(shard.GetNodes()) == len(d.Cluster.Processes(cluster.Store)) &&
			!slices.ContainsFunc(shard.GetNodes(), func(n *adminpb.Node) bool { return !n.Voting || !n.Reachable })
	})
	if !settled && d.ctx.Err() == nil {
		d.Recorder.Incident(from, true, "not well %v after %s: %v", timeout, d.play, trouble)
	}
	return settled
}

// probe holds the servers that no injection has touched to their health checks.
func (d *Injector) probe() {
	for _, n := range d.nodes() {
		if slices.ContainsFunc(d.struck, func(b *injection) bool { return b.node == n }) {
			continue
		}
		path, from := "/livez", d.Recorder.Now()
		if n.Role == cluster.Gateway {
			path = "/readyz"
		}
		if err := n.Check(d.ctx, path); err != nil && d.ctx.Err() == nil {
			d.Recorder.Incident(from, os.IsTimeout(err), "%s of %s during %s: %v", path, n.Name, d.play, err)
		}
	}
}

func (d *Injector) admin(method, path string, answer proto.Message) bool {
	return crowd.Await(d.ctx, 5*time.Second, func() bool {
		status, body := d.Crowd.Admin(d.ctx, method, path, "", nil)
		if status != http.StatusOK {
			return false
		}
		if err := protojson.Unmarshal(body, answer); err != nil {
			d.Recorder.Incident(d.Recorder.Now(), false, "%s %s gave %.200s: %v", method, path, body, err)
		}
		return true
	})
}

func (d *Injector) shard() *adminpb.Shard {
	var status adminpb.Status
	if !d.admin(http.MethodGet, "/v1/status", &status) || len(status.Shards) == 0 {
		return nil
	}
	return status.Shards[0]
}

func pick[T any](d *Injector, among ...T) T { return among[d.Random.IntN(len(among))] }
