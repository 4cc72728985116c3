package member

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
)

func (s *testStore) followers() []*testNode {
	leader := s.leader()
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *testNode) bool { return n == leader })
}

// oldDisk restarts a node, and returns its disk from before.
func (s *testStore) oldDisk(n *testNode) string {
	kill(n)
	saved := n.saveDisk()
	start(n)
	s.await(s.nodes...)
	return saved
}

func TestRejoinWithAQuorum(t *testing.T) {
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		era := s.era()
		defer s.keepWriting()()
		for _, victim := range []string{"follower", "leader"} {
			for _, disk := range []string{"kept", "empty", "old", "damaged"} {
				n := s.followers()[0]
				if victim == "leader" {
					n = s.leader()
				}
				kill(n)
				saved := n.saveDisk()
				switch disk {
				case "empty":
					n.setDisk("")
				case "old":
					start(n)
					s.await(n)
					s.write(20)
					kill(n)
					n.setDisk(saved)
				case "damaged":
					logs, err := filepath.Glob(filepath.Join(n.cfg.Data, "*", "*.wal"))
					must(t, err)
					must(t, os.WriteFile(logs[0], bytes.Repeat([]byte("junk"), 1000), 0o600))
				}
				runs := func() (others int32) {
					for _, other := range s.nodes {
						others += other.runs.Load()
					}
					return others
				}
				before := runs()
				start(n)
				s.checkWhole(era, s.nodes...)
				if restarted := runs() - before; restarted != 1 {
					t.Errorf("%s with a %s disk: %d nodes started over, want only itself", victim, disk, restarted)
				}
			}
		}
	})
}

// With plain etcd the old disk votes for the lagging peer, and 100 writes are lost.
func TestForgetfulNodeAndLaggingPeerWaitForTheThird(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			s := startStore(t, 3)
			era, lagging, forgetful, intact := s.era(), s.nodes[0], s.nodes[1], s.nodes[2]
			saved := s.oldDisk(forgetful)
			if disk == "empty" {
				saved = ""
			}
			kill(lagging)
			s.write(100)
			kill(forgetful, intact)
			forgetful.setDisk(saved)

			start(lagging, forgetful)
			s.checkHalted(lagging, forgetful)
			start(intact)
			s.checkWhole(era, s.nodes...)
		})
	}
}

func TestRestartWithoutAQuorum(t *testing.T) {
	for _, c := range []struct {
		name         string
		size, killed int
	}{{"single node", 1, 1}, {"majority of 3", 3, 2}, {"all of 3", 3, 3}, {"majority of 5", 5, 3}} {
		t.Run(c.name, func(t *testing.T) {
			s := startStore(t, c.size)
			era := s.era()
			defer s.keepWriting()()
			for round := range 3 {
				victims := slices.Concat(s.nodes, s.nodes)[round%c.size:][:c.killed]
				kill(victims...)
				start(victims...)
				s.checkWhole(era, s.nodes...)
			}
		})
	}
}

func TestTwoRejoinAtOnce(t *testing.T) {
	inVirtualTime(t, 5, func(t *testing.T, s *testStore) {
		era, victims := s.era(), s.followers()[:2]
		defer s.keepWriting()()
		kill(victims...)
		victims[0].setDisk("")
		start(victims...)
		s.checkWhole(era, s.nodes...)
		for _, n := range s.nodes {
			if !slices.Contains(victims, n) && n.runs.Load() != 1 {
				t.Errorf("%s had to start over", n.cfg.Name)
			}
		}
		// Both have real votes: the store now outlives any other two.
		kill(slices.DeleteFunc(slices.Clone(s.nodes), func(n *testNode) bool { return slices.Contains(victims, n) })[:2]...)
		s.write(1)
	})
}

// Nodes are killed at random moments of each other's recovery, and one of them
// keeps coming back with an old disk.
func TestCrashesDuringRecovery(t *testing.T) {
	s := startStore(t, 3)
	era, random := s.era(), rand.New(rand.NewPCG(1, 2))
	forgetful := s.nodes[0]
	disks := []string{s.oldDisk(forgetful)}
	defer s.keepWriting()()
	for range 40 {
		victims := slices.DeleteFunc(slices.Clone(s.nodes), func(*testNode) bool { return random.IntN(2) == 0 })
		kill(victims...)
		if slices.Contains(victims, forgetful) {
			disks = append(disks, forgetful.saveDisk())
			forgetful.setDisk(disks[random.IntN(len(disks))])
		}
		start(victims...)
		time.Sleep(time.Duration(random.IntN(20)*random.IntN(30)) * time.Millisecond)
	}
	s.checkWhole(era, s.nodes...)
}

func (s *testStore) recover(gone ...string) (newEra bool, err error) {
	ctx, cancel := context.WithTimeout(s.network, timeout)
	defer cancel()
	return Recover(ctx, s.set, s.addresses, Recovery{Gone: gone})
}

// recoverOnceUp is for nodes that have just been started, and of which most have empty disks.
func (s *testStore) recoverOnceUp(emptied ...*testNode) {
	s.t.Helper()
	s.awaitObstacle("most of the store's disks are missing")
	var gone []string
	for _, n := range emptied {
		gone = append(gone, n.cfg.Name)
	}
	_, err := s.recover(gone...)
	must(s.t, err)
}

func TestOneNodeGoneForGood(t *testing.T) {
	s := startStore(t, 3)
	era := s.era()
	if _, err := s.recover("s3"); err == nil {
		t.Error("recovered a store that has a quorum")
	}
	kill(s.nodes[1:]...)
	start(s.nodes[1])
	s.checkHalted(s.nodes[1])
	if _, err := s.recover("s2", "s3"); err == nil {
		t.Error("a node that answers was taken for gone")
	}
	newEra, err := s.recover("s3")
	if err != nil || newEra {
		t.Fatalf("Recover = %t, %v", newEra, err)
	}
	s.checkWhole(era, s.nodes[:2]...)

	s.nodes[2].setDisk("")
	start(s.nodes[2])
	s.checkWhole(era, s.nodes...)
}

func TestRecoverWaitsForANodeThatIsReadingItsDisk(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era := s.era()
	kill(s.nodes...)
	var read []func()
	for _, n := range s.nodes[:2] {
		read = append(read, n.standIn(status{Name: n.cfg.Name, Phase: busy}))
	}
	var recovering sync.WaitGroup
	recovering.Go(func() {
		if newEra, err := s.recover("s3"); err != nil || newEra {
			t.Errorf("Recover = %t, %v", newEra, err)
		}
	})
	time.Sleep(answerTimeout)
	for i, done := range read {
		done()
		start(s.nodes[i])
	}
	recovering.Wait()
	if !t.Failed() {
		s.checkWhole(era, s.nodes[:2]...)
	}
}

func TestMajorityGoneForGood(t *testing.T) {
	s := startStore(t, 3)
	old, gone := s.era(), s.followers()
	kill(gone...)
	newEra, err := s.recover(gone[0].cfg.Name, gone[1].cfg.Name)
	if err != nil || !newEra || s.era() <= old {
		t.Fatalf("Recover = %t, %v", newEra, err)
	}
	era := s.era()
	s.write(10)
	// They were not gone after all, and are a majority of the old era.
	start(gone...)
	s.checkWhole(era, s.nodes...)
}

func TestFoundingAgainOutranksErasThatNoDiskRemembers(t *testing.T) {
	s := startStore(t, 3)
	last := s.era()
	for range 2 {
		kill(s.nodes...)
		for _, n := range s.nodes {
			n.setDisk("")
		}
		start(s.nodes...)
		s.found()
		s.await(s.nodes...)
		if s.era() <= last {
			t.Fatalf("era %d follows %d", s.era(), last)
		}
		last = s.era()
	}
}

func TestAnotherStoresDiskIsRefused(t *testing.T) {
	s, other := startStore(t, 3), startStore(t, 1)
	era, n := s.era(), s.nodes[0]
	kill(n, other.nodes[0])
	n.setDisk(other.nodes[0].saveDisk())
	start(n)
	s.eventually("a refusal", func() bool { return n.failed.Load() != nil })
	if err := *n.failed.Load(); !errors.Is(err, errForeign) {
		t.Fatal(err)
	}
	s.checkWhole(era, s.nodes[1:]...)
}

func TestOnlyStoreNodesReachThePeerPort(t *testing.T) {
	s := startStore(t, 1)
	worker, err := credentials.Load(filepath.Join(s.credentials, "worker"))
	must(t, err)
	_, err = newPeers(s.network, s.addresses, worker).ask(t.Context(), timeout, "s1", statusPath, nil)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); err == nil || untrusted {
		t.Fatalf("a worker got %v", err)
	}
}

func TestBadConfig(t *testing.T) {
	s := startStore(t, 1)
	for want, change := range map[string]func(*Config){
		"must include this node": func(c *Config) { c.Name = "s9" },
		"odd number":             func(c *Config) { c.Peers = map[string]string{"s1": "127.0.0.1:1", "s2": "127.0.0.1:2"} },
		"missing port":           func(c *Config) { c.Peers = map[string]string{"s1": "127.0.0.1"} },
		"has a space": func(c *Config) {
			c.Peers = map[string]string{"s1": "127.0.0.1:1", "s2": " 127.0.0.1:2", "s3": "127.0.0.1:3"}
		},
		"same address": func(c *Config) {
			c.Peers = map[string]string{"s1": "127.0.0.1:1", "s2": "127.0.0.1:1", "s3": "127.0.0.1:3"}
		},
		"another process": func(*Config) {},
		"--peer-listen":   func(c *Config) { c.Data = t.TempDir() },
	} {
		cfg := s.nodes[0].cfg
		change(&cfg)
		if _, err := Start(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCertificatesRotateUnderARunningStore(t *testing.T) {
	s := startStore(t, 3)
	era, certificates := s.era(), []credentials.Kind{credentials.Certificates}
	cluster := func() (id uint64) {
		s.eventually("a cluster", func() bool { return s.leader().use(func(m *Member) bool { id = m.status().Cluster; return true }) })
		return id
	}
	before := cluster()
	defer s.keepWriting()()
	takenUp := func(step func() error) {
		old := s.set.Trusted()
		must(t, step())
		s.eventually("every node takes up the new authorities", func() bool {
			return !s.set.Trusted().Equal(old)
		})
		// A node that restarts needs new connections to and from the others.
		n := s.followers()[0]
		kill(n)
		start(n)
		s.checkWhole(era, s.nodes...)
	}
	takenUp(func() error { return credentials.Add(s.credentials, certificates) })
	must(t, credentials.Use(s.credentials))
	takenUp(func() error { _, err := credentials.Retire(s.credentials, certificates, nil); return err })
	s.checkWhole(era, s.nodes...)
	if cluster() != before {
		t.Error("the store lost its quorum on the way")
	}
}

// The leader's last entries are acknowledged before any disk records that they are committed.
func TestAcknowledgedTailSurvivesItsLeader(t *testing.T) {
	s := startStore(t, 3)
	era, leader, followers := s.era(), s.leader(), s.followers()
	kill(followers[0])
	s.write(50)
	kill(followers[1])
	kill(leader)
	leader.setDisk("")
	start(s.nodes...)
	s.checkWhole(era, s.nodes...)
}

func TestMoveANodeAndGrowToFive(t *testing.T) {
	s := startStore(t, 3)
	era, first := s.era(), slices.Clone(s.nodes)
	kill(first[0])
	first[0].setDisk("")
	first[0].move()
	start(first[0])
	s.checkWhole(era, first...)

	added := []*testNode{s.addNode(), s.addNode()}
	t.Cleanup(func() { kill(s.nodes...) }) // Ahead of the removal of the new disks.
	for _, n := range first {
		kill(n)
		start(n)
		s.checkWhole(era, first...)
	}
	start(added...)
	s.checkWhole(era, s.nodes...)
	kill(first[:2]...)
	s.checkWhole(era, s.nodes[2:]...)
}

// No election timeout ends within 180 ms.
func TestKilledLeaderIsReplacedWithoutATimeout(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		era := s.era()
		defer s.keepWriting()()
		for range 5 {
			old := s.leader()
			began := time.Now()
			kill(old)
			s.leader()
			if took := time.Since(began); took >= 150*time.Millisecond {
				t.Errorf("an election took %v", took)
			}
			start(old)
			s.checkWhole(era, s.nodes...)
		}
	})
}

func TestALeaderPrefersAnHeirWhoseDiskIsPrompt(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		leader, followers := s.roles()
		// The stand-in is a follower whose disk has just stopped.
		var last status
		followers[0].use(func(m *Member) bool { last = m.status(); return true })
		kill(followers[0])
		last.SlowDisk = true
		followers[0].standIn(last)
		for range 20 {
			leader.use(func(m *Member) bool {
				if heir, _ := m.chooseHeir(t.Context(), m.status()); heir.Name == last.Name {
					t.Fatalf("%s was chosen", heir.Name)
				}
				return true
			})
		}
	})
}

// Two such nodes may be a quorum that serves.
func TestANodeThatRunsAnEarlierBuildIsNotGone(t *testing.T) {
	t.Run("the first release", func(t *testing.T) { meetEarlierBuild(t, earlierStatusPath) })
	t.Run("the second release", func(t *testing.T) { meetEarlierBuild(t, statusPath) })
}

func meetEarlierBuild(t *testing.T, path string) {
	s := startStore(t, 3)
	kill(s.nodes...)
	start(s.nodes[0])
	earlier := s.nodes[1].cfg
	listener, err := tls.Listen("tcp", earlier.PeerListen, s.set.ServerTLS())
	must(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { reply(w, map[string]string{"Name": earlier.Name}) })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: timeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	s.eventually("s1 to wait", func() bool {
		own, _ := newPeers(s.network, s.addresses, s.set).ask(t.Context(), answerTimeout, "s1", statusPath, nil)
		return own.Phase == waiting
	})
	if _, err := s.recover("s2", "s3"); err == nil || !strings.Contains(err.Error(), "s2 runs an earlier build") {
		t.Errorf("recover: %v", err)
	}
}

func TestRecoverWaitsForANodeThatIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	kill(s.nodes...)
	var recovering sync.WaitGroup
	recovering.Go(func() {
		if _, err := s.recover("s2", "s3"); err != nil {
			t.Error(err)
		}
	})
	time.Sleep(3 * answerTimeout)
	start(s.nodes[0])
	recovering.Wait()
}
