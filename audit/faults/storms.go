//go:build linux

package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/adminpb"
)

var servers = []cluster.Role{cluster.Store, cluster.Gateway, cluster.Worker}

// A storm draws its faults, so that it finds combinations that nobody thought of. Only one store
// node may lose its disk in it, since a majority that does so rightly starts a new era.
type storm struct {
	*Injector
	// victims are the roles that it strikes. One that is named twice is struck twice as often.
	victims []cluster.Role
	loser   *cluster.Process
	// spareClients keeps the clients out of cuts. With neither signalling nor media for 30 s they are rightly removed.
	spareClients bool
}

// squall strikes and mends by turns for about 10 s.
func squall(victims ...cluster.Role) func(*Injector) {
	return func(d *Injector) {
		s := storm{Injector: d, victims: victims}
		defer s.begin()()
		for end := d.Recorder.Now() + 10*time.Second; d.Recorder.Now() < end && d.ctx.Err() == nil; d.wait(0, pick(d, 100, 600, 1500)) {
			if d.Random.IntN(5) >= len(d.struck) {
				s.strike()
			} else if one := pick(d, d.struck...); one.Action != record.Drain || one.node.Role != cluster.Worker {
				d.mend(func(b *injection) bool { return b == one })
			}
		}
	}
}

// siege holds a few faults for longer than the resume window.
func siege(d *Injector) {
	s := storm{Injector: d, victims: servers, spareClients: true}
	defer s.begin()()
	for range pick(d, 2, 3, 4) {
		s.strike()
		d.wait(0, 1000)
	}
	d.wait(32_000, 35_000)
}

// longSilence leaves everybody without signalling past the resume window. It ends as rooms move, so
// that requests which have queued meanwhile reach owners who have yet to fetch their history.
func longSilence(d *Injector) {
	s := storm{Injector: d}
	defer s.begin()()
	gateways, workers := d.Cluster.Processes(cluster.Gateway), d.Cluster.Processes(cluster.Worker)
	undo, err := d.Hosts.Drop(names(gateways), names(workers), "tcp", 100)
	d.check(err)
	cut := s.hinder(gateways[0], "and the others lose every worker")
	cut.undo, cut.others = undo, workers
	d.wait(33_000, 35_000)
	for _, n := range d.halfTheFleet() {
		d.hit(record.Kill, n, "")
	}
}

// begin returns what ends the storm.
func (s *storm) begin() func() {
	from := s.Recorder.Now()
	return func() {
		s.mend(func(b *injection) bool { return b.Action != record.Drain || b.node.Role != cluster.Worker })
		during := record.Span{From: from, To: s.Recorder.Now()}
		s.Recorder.Update(func(r *record.Record) { r.Storms = append(r.Storms, during) })
		s.lastHit = during.To + time.Second // The judge wants all well before the next play.
	}
}

func (s *storm) strike() {
	role := pick(s.Injector, s.victims...)
	switch kind := s.Random.IntN(10); {
	case kind < 4 && s.Hosts != nil:
		s.impairNetwork(role)
	case kind == 4 && role != cluster.Store:
		s.Crowd.Rush(s.Random.IntN(s.Rooms-1)+1, rush, s.Random)
	default:
		for _, n := range s.some(role) {
			// A process has one fault at a time.
			if !slices.ContainsFunc(s.struck, func(b *injection) bool { return b.node == n && b.Detail != onTheNetwork }) {
				s.impairProcess(n)
			}
		}
	}
}

// some draws nodes of a role: mostly one, which is often the leader or has rooms, and otherwise any number.
func (s *storm) some(role cluster.Role) []*cluster.Process {
	nodes := s.Cluster.Processes(role)
	s.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	switch n := s.Random.IntN(3); {
	case n == 0:
		return nodes[:1+s.Random.IntN(len(nodes))]
	case role == cluster.Worker:
		return []*cluster.Process{s.worker()}
	case role == cluster.Store && n == 1:
		if leader := s.leader(); leader != nil {
			return []*cluster.Process{leader}
		}
	}
	return nodes[:1]
}

// leader asks once, since there may be none, or no gateway to ask.
func (s *storm) leader() *cluster.Process {
	ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
	defer cancel()
	var status adminpb.Status
	if _, body := s.Crowd.Admin(ctx, http.MethodGet, "/v1/status", "", nil); protojson.Unmarshal(body, &status) != nil || len(status.Shards) == 0 {
		return nil
	}
	return s.Cluster.Process(status.Shards[0].Leader)
}

func (s *storm) impairProcess(n *cluster.Process) {
	d, store := s.Injector, n.Role == cluster.Store
	switch kind := s.Random.IntN(7); {
	case kind == 0:
		stop := pick(d, 10*time.Millisecond, 40*time.Millisecond, 150*time.Millisecond)
		starve := func(ctx context.Context) error { return n.Stutter(ctx, stop, stop+2*time.Millisecond) }
		s.hinder(n, fmt.Sprint("starved for ", stop, " at a time")).undo = cluster.Meanwhile(s.ctx, starve)
	case kind == 1 && store && s.Hosts != nil:
		delay := pick(d, 30*time.Millisecond, 300*time.Millisecond, 3*time.Second)
		slow := func(ctx context.Context) error { return n.SlowDisk(ctx, delay) }
		s.hinder(n, fmt.Sprint("syncs take ", delay)).undo = cluster.Meanwhile(s.ctx, slow)
	case kind <= 2:
		s.hit(record.Pause, n, "")
	default:
		disk := ""
		if store {
			disk = keptDisk
			if (s.loser == nil || s.loser == n) && s.Random.IntN(2) == 0 {
				s.loser, disk = n, pick(d, emptyDisk, oldDisk, damagedDisk)
			}
		}
		s.hit(pick(d, record.Kill, record.Kill, record.Drain), n, disk)
	}
}

func (s *storm) hinder(n *cluster.Process, detail string) *injection {
	return s.inject(record.Hinder, n, detail, func() {})
}

// onTheNetwork is the detail of the injections that stand for one lossy or cut path.
const onTheNetwork = "on the network"

// impairNetwork loses packets between some nodes of a role and some other hosts.
func (s *storm) impairNetwork(role cluster.Role) {
	near := s.some(role)
	far := s.across(near)
	for _, b := range s.drop(near, far, !s.spareClients && s.Random.IntN(4) == 0, pick(s.Injector, 100, 100, 100, 30, 5)) {
		b.others = slices.Concat(near[1:], far)
	}
}

// cutAnyNode parts one node from drawn hosts. It is no storm: the others are enough for every promise.
func cutAnyNode(d *Injector) {
	s := storm{Injector: d}
	near := s.some(pick(d, servers...))[:1]
	s.drop(near, s.across(near), false, 100)
	d.wait(6000, 7000)
}

// cutFromClients is as strict. A webhook that it holds up is tried again within seconds.
func cutFromClients(d *Injector) {
	s := storm{Injector: d}
	s.drop(s.some(pick(d, cluster.Gateway, cluster.Worker))[:1], nil, true, 100)
	d.wait(4000, 5000)
}

// ailAnyStore gives one store node any fault of a process.
func ailAnyStore(d *Injector) {
	s := storm{Injector: d}
	s.impairProcess(pick(d, d.stores()[:2]...))
	d.wait(4000, 7000)
}

// across draws the nodes at the other end of a cut.
func (s *storm) across(near []*cluster.Process) (far []*cluster.Process) {
	d := s.Injector
	for roles := pick(d, 1, 1, 2, 3); roles > 0 || len(far) == 0; roles-- {
		role := pick(d, append([]cluster.Role{near[0].Role}, servers...)...)
		far = append(far, pick(d, s.some(role), s.Cluster.Processes(role))...)
		far = slices.DeleteFunc(far, func(n *cluster.Process) bool { return slices.Contains(near, n) })
	}
	return far
}

// drop loses a share of the TCP, the UDP or both, one way or both.
func (s *storm) drop(near, far []*cluster.Process, clientsToo bool, percent int) (struck []*injection) {
	d, here, there := s.Injector, names(near), names(far)
	if clientsToo {
		there = append(there, cluster.Clients)
	}
	protocol := pick(d, "tcp,udp", "tcp,udp", "tcp,udp", "tcp", "udp")
	for _, path := range pick(d, [][2][]string{{here, there}}, [][2][]string{{there, here}}, [][2][]string{{here, there}, {there, here}}) {
		b := s.hinder(near[0], fmt.Sprintf("loses %d%% of %s from %v to %v", percent, protocol, path[0], path[1]))
		undo, err := s.Hosts.Drop(path[0], path[1], protocol, percent)
		s.check(err)
		b.Detail, b.undo, struck = onTheNetwork, undo, append(struck, b)
	}
	return struck
}

func names(nodes []*cluster.Process) (all []string) {
	for _, n := range nodes {
		if !slices.Contains(all, n.Name) {
			all = append(all, n.Name)
		}
	}
	return all
}
