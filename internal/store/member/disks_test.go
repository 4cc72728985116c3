package member

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// retire stops a node, and returns the machine that it was. The node itself is left with an empty disk and a new address.
func (n *testNode) retire(old *testStore) *testNode {
	kill(n)
	machine := &testNode{store: old, cfg: n.cfg, writing: make(longLock, 1)}
	machine.cfg.Data = n.saveDisk()
	n.store.t.Cleanup(func() { kill(machine) })
	n.setDisk("")
	n.move()
	return machine
}

// Each machine is replaced in turn, and the three old ones then boot with their first --peers.
func TestReplacedMachinesDoNotRunTheStoreASecondTime(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"as they were left", "with their first stamps", "emptied"} {
		t.Run(disks, func(t *testing.T) {
			t.Parallel()
			s := startStore(t, 3)
			era, old := s.era(), &testStore{t: t, network: s.network, set: s.set, addresses: maps.Clone(s.addresses)}
			defer s.keepWriting()()
			first, err := os.ReadFile(filepath.Join(s.nodes[2].cfg.Data, stampFile))
			must(t, err)
			for _, n := range s.nodes {
				old.nodes = append(old.nodes, n.retire(old))
				start(n)
				s.await(s.nodes...)
				// The last machine runs on throughout, so only its log need tell of the changes.
				if n != s.nodes[2] {
					other := s.nodes[1-slices.Index(s.nodes, n)]
					kill(other)
					start(other)
					s.await(s.nodes...)
				}
			}
			switch disks {
			case "with their first stamps":
				must(t, os.WriteFile(filepath.Join(old.nodes[2].cfg.Data, stampFile), first, 0o600))
			case "emptied":
				for _, n := range old.nodes {
					n.setDisk("")
				}
			}
			start(old.nodes...)
			old.awaitObstacle(map[bool]string{false: "most of the store's disks are missing", true: "no node has data"}[disks == "emptied"])
			old.checkHalted(old.nodes...)
			s.checkWhole(era, s.nodes...)
		})
	}
}

// awaitObstacle waits until every node waits, and a comparison of their logs is refused for a reason.
func (s *testStore) awaitObstacle(reason string) {
	s.t.Helper()
	p := newPeers(s.network, s.addresses, s.set)
	s.eventually(reason, func() bool {
		if slices.ContainsFunc(s.nodes, (*testNode).serves) {
			s.t.Fatal("the nodes serve")
		}
		_, err := compare(p.survey(s.t.Context(), "", nil), slices.Sorted(maps.Keys(s.addresses)), ruling{}, time.Now())
		return err != nil && strings.Contains(err.Error(), reason)
	})
}

// With plain etcd the two would found an empty cluster that accepts writes.
func TestMostDisksEmptyWaitForAnOperator(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era := s.era()
	kill(s.nodes...)
	s.nodes[0].setDisk("")
	s.nodes[1].setDisk("")
	start(s.nodes[:2]...)
	s.checkHalted(s.nodes[:2]...)
	start(s.nodes[2])
	s.awaitObstacle("`lantern recover --gone s1,s2`")
	s.checkHalted(s.nodes...)

	if _, _, err := s.init(0); err == nil || !strings.Contains(err.Error(), "not every node is empty") {
		t.Errorf("Init = %v", err)
	}
	if _, err := s.recover("s2", "s3"); err == nil || !strings.Contains(err.Error(), "s3 is not gone") {
		t.Errorf("naming the disk that is left: %v", err)
	}
	if newEra, err := s.recover("s1", "s2"); err != nil || !newEra || s.era() <= era {
		t.Fatalf("Recover = %t, %v", newEra, err)
	}
	s.await(s.nodes...)
	era = s.era()
	kill(s.nodes...)
	start(s.nodes...)
	s.await(s.nodes...)
	if s.era() != era {
		t.Errorf("a restart after the recovery went from era %d to %d", era, s.era())
	}
}

func TestRecoverWritesOffOnlyTheDisksThatItIsGiven(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, lagging, unmounted := s.era(), s.nodes[0], s.nodes[1]
	kill(lagging)
	s.write(10)
	kill(s.nodes...)
	volume := unmounted.saveDisk()
	unmounted.setDisk("")
	start(lagging, unmounted)
	if _, err := s.recover("s3"); err == nil || !strings.Contains(err.Error(), "`lantern recover --gone s2,s3`") {
		t.Fatalf("Recover = %v", err)
	}
	kill(unmounted)
	unmounted.setDisk(volume)
	start(unmounted)
	s.checkHalted(lagging, unmounted) // The command that failed has left no order behind.
	if newEra, err := s.recover("s3"); err != nil || newEra {
		t.Fatalf("with the volume, Recover = %t, %v", newEra, err)
	}
	s.checkWhole(era, lagging, unmounted)
}

// Each new disk takes the place of an old one, whether it joins a quorum or follows a comparison.
func TestDisksThatAreLostOneAtATimeNeedNoOperator(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era := s.era()
	defer s.keepWriting()()
	for _, n := range slices.Concat(s.nodes, s.nodes) {
		kill(s.nodes...)
		n.setDisk("")
		start(s.nodes...)
		s.checkWhole(era, s.nodes...)
	}
}

func TestWhichDiskHasANamesVote(t *testing.T) {
	const old, fresh = 11, 13
	voter := func(disk uint64) replication.Member { return replication.Member{Name: "a", Voter: true, Disk: disk} }
	learner := func(disk uint64) replication.Member { return replication.Member{Name: "a", Disk: disk} }
	for name, c := range map[string]struct {
		members replication.Members
		want    uint64
	}{
		"a new disk is catching up":        {replication.Members{voter(old), learner(fresh)}, old},
		"the old disk has lost its vote":   {replication.Members{learner(fresh)}, noDisk},
		"both have a vote":                 {replication.Members{voter(old), voter(fresh)}, noDisk},
		"the new disk has the vote":        {replication.Members{voter(fresh)}, fresh},
		"the same disk is between runs":    {replication.Members{learner(old)}, old},
		"it has given up an attempt":       {nil, old},
		"an early release wrote this list": {replication.Members{voter(0)}, 0},
	} {
		if got := diskOf("a", c.members, old); got != c.want {
			t.Errorf("%s: got %d", name, got)
		}
	}
}

func TestALeaderLogsTheDisksThatItsListLacks(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	unrecorded := func(m *Member) bool {
		return slices.ContainsFunc(m.status().Members, func(s replication.Member) bool { return s.Disk == 0 })
	}
	n := s.followers()[0]
	kill(n)
	must(t, os.Remove(filepath.Join(n.cfg.Data, diskIDFile)))
	must(t, os.MkdirAll(filepath.Join(n.cfg.Data, diskIDFile, "in the way"), 0o700))
	start(n)
	s.await(s.nodes...)
	s.eventually("a voter without an id", func() bool { return n.use(unrecorded) })
	n.use(func(m *Member) bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.self.DiskID = 7
		return true
	})
	s.eventually("its id on every disk", func() bool {
		return !slices.ContainsFunc(s.nodes, func(other *testNode) bool {
			return !other.use(func(m *Member) bool {
				on, err := m.data.readStamp()
				return err == nil && on.Disks[n.cfg.Name] == 7
			})
		})
	})
}

func TestInit(t *testing.T) {
	t.Parallel()
	const id = 0xabc
	s := newStore(t, 3)
	start(s.nodes...)
	s.awaitObstacle("`lantern init`")
	s.checkHalted(s.nodes...)
	if got, founded, err := s.init(id); got != id || !founded || err != nil {
		t.Fatalf("Init = %s, %t, %v", got, founded, err)
	}
	era := s.era()
	s.write(10)
	if got, founded, err := s.init(0); got != id || founded || err != nil {
		t.Errorf("a second Init = %s, %t, %v", got, founded, err)
	}
	if _, _, err := s.init(id + 1); err == nil {
		t.Error("an Init for another store succeeds")
	}
	s.checkWhole(era, s.nodes...)
}

// The third node never gets as far as following, so the command goes on waiting.
func TestAnInitThatIsStillRunningFoundsNoSecondStore(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	pair := s.nodes[:2]
	defer s.nodes[2].standIn(status{Name: "s3", Phase: waiting, ID: newID(), Peers: slices.Sorted(maps.Keys(s.addresses))})()
	start(pair...)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _, _, _ = Init(ctx, s.set, s.addresses, 0, Founding{Place: shardlist.Only}) })
	s.await(pair...)
	s.write(10)

	kill(pair...)
	for _, n := range pair {
		n.setDisk("")
	}
	start(pair...)
	for range 2 { // A founding first waits for a second to pass.
		s.checkHalted(pair...)
	}
}

func TestANodeThatIsGivenAnIDJoinsNoOtherStore(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, n := s.era(), s.nodes[0]
	kill(n)
	n.cfg.ID = 2
	start(n)
	s.eventually("a refusal of its disk", func() bool { return n.failed.Load() != nil })
	if err := *n.failed.Load(); !errors.Is(err, errForeign) {
		t.Fatal(err)
	}

	kill(n)
	n.setDisk("")
	obstacles := make(chan error, 10)
	n.cfg.OnWaiting = func(err error) { obstacles <- err }
	start(n)
	if err := <-obstacles; !strings.Contains(err.Error(), "different stores") || n.serves() {
		t.Errorf("it waits because %v", err)
	}
	s.checkWhole(era, s.nodes[1:]...)
}

// If all stop before the full disk has heard of the new one, the disk that it replaced can still pass for a member.
func TestANewDiskVotesOnlyOnceMostDisksKnowOfIt(t *testing.T) {
	names := []string{"a", "b", "c"}
	log := evidence{storeEra: storeEra{Store: 1, Era: 1}, holding: holding{Holders: names, Disks: map[string]uint64{"a": 11, "b": 13, "c": 15}}, Term: 2, Index: 9}
	got, _ := compare(view{
		"a": {Name: "a", Phase: waiting, ID: 1, Peers: names, DiskID: 11, Disk: log},
		"b": {Name: "b", Phase: waiting, ID: 3, Peers: names, DiskID: 13, Disk: log, Unwritable: true},
		"c": {Name: "c", Phase: waiting, ID: 5, Peers: names, DiskID: 17},
	}, names, ruling{}, time.Now())
	if got.members.Votes(5) {
		t.Error("the new disk votes from the start")
	}
}

// Any other list has a quorum that lacks most of the log's disks.
func TestAComparisonChangesNoVoter(t *testing.T) {
	for name, c := range map[string]struct{ holders, peers, empty string }{
		"growing, with one disk lost": {"abc", "abcde", "cde"},
		"shrinking":                   {"abcde", "abc", ""},
		"renaming":                    {"abc", "abd", "d"},
	} {
		holders, names, v := strings.Split(c.holders, ""), strings.Split(c.peers, ""), view{}
		for _, node := range names {
			s := status{Name: node, Phase: waiting, ID: newID(), Peers: names, DiskID: newID()}
			if !strings.Contains(c.empty, node) {
				s.Disk = evidence{storeEra: storeEra{Store: 1, Era: 1}, holding: holding{Holders: holders}, Term: 2, Index: 9}
			}
			v[node] = s
		}
		got, err := compare(v, names, ruling{}, time.Now())
		if voters := slices.Sorted(maps.Keys(got.members.Addresses())); !slices.Equal(voters, holders) {
			t.Errorf("%s: the voters are %v: %v", name, voters, err)
		}
	}
}

func TestAStoreThatRestartsWholeWithFewerPeersShrinks(t *testing.T) {
	t.Parallel()
	s := startStore(t, 5)
	era, stay := s.era(), s.nodes[:3]
	kill(s.nodes...)
	s.drop(s.nodes[3:]...)
	start(stay...)
	s.awaitOnly(stay...)
	kill(stay[0])
	s.checkWhole(era, stay[1:]...)
}
