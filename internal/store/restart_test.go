package store

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

func TestCleanRestartWithANodeDownServesAgain(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	defer keepChanging(t.Context(), m.workers...)()
	nodes := m.nodes()
	m.kill(nodes[2])
	for _, p := range nodes[:2] {
		check(p.Drain())
		check(p.Restart(t.Context()))
		began := time.Now()
		m.inspect()
		t.Log("the store served after", time.Since(began))
		check(p.Ready(t.Context()))
		m.awaitProgress(m.workers...)
	}
	m.checkWhole()
}

// As behind a stale DNS cache, the node's name leads nowhere at first. It can still dial the others, and so votes.
func TestNodeIsReadyOnlyOnceItsPeersReachIt(t *testing.T) {
	t.Parallel()
	s, nodes := startLocal(t, 3, 0)
	s.awaitVoters(3)
	n := nodes["s1"]
	n.stop()
	free := freeAddresses(t, 2)
	n.cfg.Member.PeerListen, n.cfg.Ops = free[0], free[1]
	n.start(t)
	ask := func(path string) (status int, text []byte) {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.cfg.Ops+path, nil))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, nil
		}
		defer func() { _ = response.Body.Close() }()
		return response.StatusCode, must(io.ReadAll(response.Body))
	}
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
		if status, _ := ask("/readyz"); status == http.StatusOK {
			t.Fatal("it is ready, though no peer reaches it")
		}
	}
	_, why := ask("/readyz")
	t.Logf("%s", why)

	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", n.cfg.Member.Peers["s1"]))
	defer func() { _ = listener.Close() }()
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := new(net.Dialer).DialContext(t.Context(), "tcp", free[0]); err == nil {
				go func() { _, _ = io.Copy(out, in); _ = out.Close() }()
				go func() { _, _ = io.Copy(in, out); _ = in.Close() }()
			}
		}
	}()
	s.await("it to be ready", func() bool { status, _ := ask("/readyz"); return status == http.StatusOK })
}

// Holding each node's load stands for a log of a gigabyte, which would take a test minutes to write.
func TestAShardServesWithinTwoSecondsOfItsQuorumHoweverLongItsLog(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "no answer while the nodes load")
	s, nodes := startLocal(t, 1, 0)
	s.inspect()
	nodes["s1"].restart(t)
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(10 * time.Millisecond) {
		if _, err := s.gateway.Call(t.Context(), 0, locate("r", false)); err == nil {
			return
		}
	}
	t.Error("no answer while the nodes load")
}

func TestAShardThatRestartsWholeTakesOverWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, time.Second} {
		t.Run("after "+outage.String(), func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, 3, func(t *testing.T, s *virtualShard) { checkWholeRestart(t, s, outage) })
		})
	}
}

func checkWholeRestart(t *testing.T, s *virtualShard, outage time.Duration) {
	workers := append(s.populate(2, 4), s.startWorker("w3"))
	dead, late, rest := workers[0], workers[1], workers[1:]
	defer keepChanging(t.Context(), rest...)()
	s.awaitProgress(late)
	crash(s.all()...)
	dead.kill()
	go s.reportLost(dead)
	late.silent.Store(true) // It stands for a healthy worker that is slow to find the store again.
	time.Sleep(outage)

	began := time.Now()
	s.start(s.all()...)
	s.await("the takeover", func() bool { return held(rest...) == 4 })
	late.silent.Store(false)
	if took := time.Since(began); took > 3*time.Second {
		t.Errorf("the takeover came %v after the nodes' start", took)
	}
	s.checkNoRoomMoved(dead)
}

// A node loads the rooms from its own disk before it knows from which log the store goes on.
func TestANodeKeepsNoRoomFromALineageThatWasLost(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	commit := func(batches int) {
		for range batches {
			m.call(locate("room-0", false))
		}
	}
	nodes, rooms := m.nodes(), held(m.workers...)
	ahead, restored := nodes[0], nodes[1:]
	for _, p := range restored {
		check(p.SaveDisk())
	}
	m.call(locate("lost", true))
	commit(2 * unsettled)
	m.cutPower(nodes...)
	for _, p := range restored {
		check(p.RollBackDisk())
		check(p.Restart(t.Context()))
	}
	check(m.cluster.Recover(t.Context(), 0, "--gone", ahead.Name))
	commit(6 * unsettled)
	check(ahead.Restart(t.Context()))
	check(ahead.Ready(t.Context()))
	m.await("its count of rooms", func() bool { return metric(t, ahead, "lantern_store_rooms") > 0 })
	if has := metric(t, ahead, "lantern_store_rooms"); int(has) != rooms {
		t.Errorf("it has %v rooms, and the store has %d", has, rooms)
	}
}
