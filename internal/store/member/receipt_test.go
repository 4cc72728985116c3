package member

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestCleanRestartWithANodeDown(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(_ *testing.T, s *testStore) {
		era, down, up := s.era(), s.nodes[0], s.nodes[1:]
		s.appendBatches(20, 100)
		s.outrunMemory()
		defer s.keepWriting()()
		kill(down)
		for _, n := range slices.Concat(up, up) {
			s.write(5)
			stopCleanly(n)
			start(n)
			s.checkWhole(era, up...)
		}
		start(down)
		s.checkWhole(era, s.nodes...)
	})
}

// A and B commit while C is down. If B's old disk were let back, it and C would be a quorum without those writes.
func TestReceiptIsGoodOnlyOnceAndOnlyForItsDisk(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*testNode){"after a crash": func(n *testNode) { kill(n) }, "after a clean stop": stopCleanly} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, 3, func(_ *testing.T, s *testStore) {
				era, down, n, keeper := s.era(), s.nodes[0], s.nodes[1], s.nodes[2]
				kill(down)
				stopCleanly(n)
				old := n.saveDisk()
				start(n)
				s.checkWhole(era, n, keeper)
				s.write(20)

				stop(n)
				n.setDisk(old)
				start(n)
				s.checkHalted(n)
				start(down)
				s.checkWhole(era, s.nodes...)
			})
		})
	}
}

// standIn answers for a stopped node, with a status that never changes.
func (n *testNode) standIn(s status) (stop func()) {
	m := &Member{cfg: n.cfg, log: slog.Default(), self: s}
	must(n.store.t, m.listen(n.store.network))
	stop = func() { _ = m.server.Close() }
	n.store.t.Cleanup(stop)
	return stop
}

func TestCleanRestartBesideANodeThatAnswersAndCannotVote(t *testing.T) {
	t.Parallel()
	for name, becomes := range map[string]func(status) status{
		"its link to the third is broken": func(s status) status { s.Follows, s.Deposits = 0, nil; return s },
		"it is stuck while joining":       func(s status) status { return status{Name: s.Name, Phase: busy, ID: newID(), Peers: s.Peers} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, 3, func(_ *testing.T, s *testStore) {
				keeper, followers := s.roles()
				era, broken, n := s.era(), followers[0], followers[1]
				var last status
				broken.use(func(m *Member) bool { last = m.status(); return true })
				kill(broken)
				stopCleanly(n)
				stop := broken.standIn(becomes(last))
				// The node takes a while to read its disk, in which the keeper loses the lead.
				read := n.standIn(status{Name: n.cfg.Name, Phase: busy})
				s.eventually("no leader", func() bool { return !keeper.leads() })
				time.Sleep(5 * pollEvery)
				read()
				start(n)
				s.checkWhole(era, keeper, n)

				stop()
				start(broken)
				s.awaitOnly(s.nodes...)
			})
		})
	}
}

func TestANodeThatResumedAtANewAddressIsReachedThereInTheEnd(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(_ *testing.T, s *testStore) {
		era, down, n := s.era(), s.nodes[0], s.nodes[1]
		kill(down)
		stopCleanly(n)
		n.move()
		start(n)
		s.checkWhole(era, s.nodes[1:]...)
		start(down)
		s.eventually("Raft has the new address", func() bool {
			return n.use(func(m *Member) bool { return m.status().Members.Addresses()[n.cfg.Name] == s.addresses[n.cfg.Name] })
		})
		s.checkWhole(era, s.nodes...)
	})
}

func TestAReceiptIsLeftWithAPeerThatIsSlowToReach(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{450 * time.Millisecond, answerTimeout} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, 3, func(_ *testing.T, s *testStore) {
				keeper, followers := s.roles()
				era, down, n := s.era(), followers[0], followers[1]
				kill(down)
				n.use(func(m *Member) bool { m.peers.client.CloseIdleConnections(); return true })
				s.dialDelay.Store(int64(delay))
				stopCleanly(n)
				s.dialDelay.Store(0)
				start(n)
				s.checkWhole(era, keeper, n)
			})
		})
	}
}

// The moved node has the longer log, so it leads, and the other must copy from it.
func TestANodeThatIsFarBehindFindsALeaderThatHasMoved(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(_ *testing.T, s *testStore) {
		n, followers := s.roles()
		era, down, behind := s.era(), followers[0], followers[1]
		behind.fallBehind(func() {
			kill(down)
			stopCleanly(n)
			n.move()
			start(n)
		})
		s.checkWhole(era, n, behind)
	})
}

// A rollout that took such a node for ready would stop the next one, and with it the shard.
func TestANodeThatHasLostItsLeaderIsNotInReach(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	n := s.followers()[0]
	inReach := func(m *Member) bool { return m.Unreached() == nil }
	s.eventually("it is in reach", func() bool { return n.use(inReach) })
	n.fallBehind(func() {
		if n.use(inReach) {
			t.Error("it is in reach while it takes no part in Raft")
		}
	})
	s.eventually("it is in reach again", func() bool { return n.use(inReach) })
}

func TestANodeThatIsStoppedAsItResumesLeavesAnotherReceipt(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		keeper, followers := s.roles()
		era, down, n := s.era(), followers[0], followers[1]
		kill(down)
		stopCleanly(n)
		// While the keeper takes no part in Raft, the node can redeem its receipt and find no leader.
		keeper.use(func(m *Member) bool {
			log, at := m.Raft().Suspend()
			start(n)
			s.eventually("it resumes", func() bool {
				seen, _ := m.peers.ask(t.Context(), answerTimeout, n.cfg.Name, statusPath, nil)
				return seen.Phase == running
			})
			stopCleanly(n)
			n.clean.Store(false)
			must(t, m.Raft().Resume(log, at))
			return true
		})
		start(n)
		s.checkWhole(era, keeper, n)
	})
}

// admit takes a node through Start, up to where it runs Raft and has yet to see a leader.
func (n *testNode) admit() *Member {
	m := n.open()
	must(n.store.t, m.join(n.store.t.Context()))
	return m
}

// open takes a node through Start, up to its first attempt to join.
func (n *testNode) open() *Member {
	t, cfg := n.store.t, n.cfg
	data, err := openDataDir(cfg.Data)
	must(t, err)
	m := &Member{
		cfg: cfg, names: slices.Sorted(maps.Keys(cfg.Peers)), log: slog.Default(), data: data,
		peers: newPeers(n.store.network, cfg.Peers, cfg.Credentials), badSources: map[uint64]bool{},
	}
	must(t, m.listen(n.store.network))
	t.Cleanup(m.release)
	return m
}

// losesAnAnswer delivers every request, and drops the answer to the first that redeems a receipt.
type losesAnAnswer struct {
	http.RoundTripper
	lost atomic.Bool
}

func (l *losesAnAnswer) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(request)
	if err == nil && request.URL.Path == redeemPath && !l.lost.Swap(true) {
		return nil, errors.Join(context.DeadlineExceeded, response.Body.Close())
	}
	return response, err
}

func TestAReceiptOutlastsALostAnswer(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	followers := s.followers()
	kill(followers[0])
	stopCleanly(followers[1])
	m := followers[1].open()
	link := &losesAnAnswer{RoundTripper: m.peers.client.Transport}
	m.peers.client.Transport = link
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if err := m.becomeVoter(ctx); err != nil || !link.lost.Load() {
		t.Fatalf("the answer was lost: %t, and the node ends with %v", link.lost.Load(), err)
	}
}

// dialsSlowly lets the first request to each peer time out.
type dialsSlowly struct {
	http.RoundTripper
	dialled sync.Map
}

func (d *dialsSlowly) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, before := d.dialled.LoadOrStore(request.URL.Host, nil); !before {
		return nil, context.DeadlineExceeded
	}
	return d.RoundTripper.RoundTrip(request)
}

func TestAReceiptOutlastsASlowDial(t *testing.T) {
	t.Parallel()
	n := startStore(t, 3).followers()[0]
	stopCleanly(n)
	m := n.open()
	m.peers.client.Transport = &dialsSlowly{RoundTripper: m.peers.client.Transport}
	must(t, m.join(t.Context()))
	if self := m.status(); !self.Members.Votes(self.ID) {
		t.Error("the node has given up its vote for a new ID")
	}
}

func TestCleanRestartWhileAnotherNodeFails(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		n := s.followers()[0]
		stopCleanly(n)
		other := s.nodes[slices.IndexFunc(s.nodes, func(other *testNode) bool {
			return other.use(func(m *Member) bool { return len(m.status().Deposits) == 0 })
		})]
		m := n.admit()
		kill(other)
		ctx, cancel := context.WithTimeout(t.Context(), 3*admitWithin)
		defer cancel()
		if m.watch(ctx, m.settled) != nil {
			m.stopRun()
			if m.becomeVoter(ctx) != nil {
				t.Error("it gets no vote, and the store has no quorum")
			}
		}
	})
}

// A rollout that took it for ready would stop the next node, and nothing would commit until this one had caught up.
func TestANodeThatResumesIsNotInReachUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
		n := s.followers()[0]
		reaches := func(m *Member) bool { return m.checkReach(t.Context()) == nil }
		stopCleanly(n)
		s.outrunMemory()
		m := n.admit()
		s.eventually("it has a leader", m.settled)
		if reaches(m) {
			t.Error("it is in reach before it has copied what it missed")
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		must(t, m.watch(ctx, func() bool { return reaches(m) }))
	})
}

func TestNodesWhoseFoldersWereSwappedSayWhyTheyWait(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, a, b := s.era(), s.nodes[0], s.nodes[1]
	swap := func() {
		first, second := a.saveDisk(), b.saveDisk()
		a.setDisk(second)
		b.setDisk(first)
		start(a, b)
	}
	stopCleanly(a)
	stopCleanly(b)
	swap()
	s.eventually("the third gives up", func() bool { return !s.nodes[2].serves() })
	s.awaitObstacle("s1, s2 answer, but not with the disks")
	kill(a, b)
	swap()
	s.checkWhole(era, s.nodes...)
}

func TestOnlyItsFirstClaimantGetsAReceiptAgain(t *testing.T) {
	r, left := newKeeper(nil, nil), receipt{ID: 7}
	must(t, r.keep(deposit{Receipt: left}))
	must(t, r.redeem(claim{redemption: redemption{left, 1}}))
	for second := range uint64(3) {
		if err := r.redeem(claim{redemption: redemption{left, second}}); (err == nil) != (second == 1) {
			t.Errorf("claimant %d after claimant 1 gets %v", second, err)
		}
	}
}

// Its keeper's mark may be from before a comparison, which counted on the claimant's run being over.
func TestOnlyANodeWithItsStubGetsAnInheritedReceipt(t *testing.T) {
	left := receipt{ID: 7}
	k := newKeeper(nil, []receipt{left})
	if k.redeem(claim{redemption: redemption{left, 1}}) == nil {
		t.Error("a node that has waited gets it")
	}
	must(t, k.redeem(claim{redemption{left, 2}, true}))
}
