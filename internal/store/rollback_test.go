package store

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/shards"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// The disks agree with each other, and only the workers know that there was a later era.
func TestDisksFromAnEarlierEraStartANewOne(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	nodes := m.nodes()
	for _, p := range nodes {
		check(p.SaveDisk())
	}
	m.kill(nodes...)
	check(nodes[1].EmptyDisk())
	check(nodes[2].EmptyDisk())
	m.recoverFrom(nodes[0], nodes[1:])
	later := m.inspect().GetEra()
	if later <= m.era {
		t.Fatalf("era %d follows %d", later, m.era)
	}

	m.kill(nodes...)
	for _, p := range nodes {
		check(p.RollBackDisk())
	}
	m.start(nodes...)
	if now := m.inspect().GetEra(); now <= later {
		t.Errorf("era %d follows %d", now, later)
	}
}

func TestOnlyACommitThatTheLogLacksStartsAnEra(t *testing.T) {
	const era, months = 1000 << eraShift, 3 << eraShift
	for _, term := range []uint64{era + 50, era + months + 50} {
		for name, c := range map[string]struct {
			term, progress uint64
			ahead          bool
		}{
			"this term":                {term, term + 9, false},
			"more of this term":        {term, term + 11, true},
			"the last term":            {term - 40, term - 1, false},
			"more of the last term":    {term - 40, term, true},
			"a long-lived earlier era": {1 << eraShift, 1<<eraShift + months, false},
			"the start of a later era": {2 * era, 2 * era, true},
		} {
			if got := isAhead(&clusterpb.LeaderHeartbeat{Term: c.term, Progress: c.progress}, term, term+10); got != c.ahead {
				t.Errorf("%s, at term %d: %t", name, term, got)
			}
		}
	}
}

// So a store that lost even that one commit would be found out.
func TestAnAnswerNamesTheCommitThatItFollows(t *testing.T) {
	t.Parallel()
	s, _ := startLocal(t, 1, time.Minute)
	s.inspect()
	conn := must(link.Dial(t.Context(), s.addresses[0], s.config(credentials.Gateway, nil).TLS))
	defer conn.Close()
	conn.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Hello{Hello: &clusterpb.Hello{Version: version.Current, Gateway: "g2", Shards: 1, Asks: true}}})
	var m clusterpb.FromStore
	for m.GetLeaderHeartbeat() == nil {
		check(conn.Receive(&m))
	}
	heard := m.GetLeaderHeartbeat().GetProgress()
	for range 10 {
		before := heard
		for conn.Send(locate("r", false)); ; {
			check(conn.Receive(&m))
			if heard = max(heard, m.GetCommitted().GetProgress()); m.GetReply() != nil {
				break
			}
		}
		if heard <= before {
			t.Fatalf("the answer came with no commit after %d", before)
		}
	}
}

// greetAsGateway tells the leader of a commit, if there is one, and returns the next that it hears of.
func greetAsGateway(t *testing.T, c *cluster.Cluster, heard *clusterpb.LeaderHeartbeat) *clusterpb.LeaderHeartbeat {
	set := must(credentials.Load(c.Credentials(credentials.Gateway)))
	conn := must(link.Dial(t.Context(), c.Process("s1").Listen.String(), set.ClientTLS(credentials.Store)))
	defer conn.Close()
	conn.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Hello{Hello: &clusterpb.Hello{Version: version.Current, Gateway: "g", Shards: 1}}})
	for beats := 0; ; {
		var m clusterpb.FromStore
		check(conn.Receive(&m))
		if m.GetLeaderHeartbeat() == nil {
			continue
		}
		if beats++; heard == nil || beats == 3 {
			return m.GetLeaderHeartbeat()
		}
		conn.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_LastLeaderHeartbeat{LastLeaderHeartbeat: heard}})
	}
}

func TestALogThatHasGrownOverALostCommitIsFoundOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1})
	node := c.Processes(cluster.Store)[0]
	restart := func(withDisk func() error) {
		check(node.Kill())
		check(withDisk())
		check(node.Restart(t.Context()))
		check(node.Ready(t.Context()))
	}
	kept := greetAsGateway(t, c, nil)
	check(node.SaveDisk())
	lost := greetAsGateway(t, c, kept)
	restart(node.RollBackDisk)
	for grown := false; !grown; {
		grown = greetAsGateway(t, c, nil).GetProgress() > lost.GetProgress()
	}
	restart(func() error { return nil })

	if now := greetAsGateway(t, c, kept); now.GetEra() != kept.GetEra() {
		t.Fatalf("a commit that the log has started era %d", now.GetEra())
	}
	if now := greetAsGateway(t, c, lost); now.GetEra() <= lost.GetEra() {
		t.Errorf("%v goes on without %v", now, lost)
	}
}

func TestAClaimThatTheLogLacksStartsAnEra(t *testing.T) {
	t.Parallel()
	s, c := startProcessesOf(t, 1)
	m := &meeting{shard: s, cluster: c}
	m.begin()
	m.kill(c.Processes(cluster.Store)...)
	m.start(c.Processes(cluster.Store)...)
	show := func(name string, epoch uint64) *logpb.Claim {
		question := locate(name, false)
		question.GetLocate().LostEpoch = epoch
		m.call(question)
		return m.call(locate("room-0", false)).GetClaim()
	}
	epoch := show("room-0", 0).GetEpoch()
	show("room-0", epoch)
	show("room-0", epoch+1<<eraShift)
	if show("none", epoch+100); m.inspect().GetEra() != m.era {
		t.Fatal("an era began for a claim that the log has, or for one of another era or room")
	}
	if claim := show("room-0", epoch+100); claim.GetEpoch()>>eraShift <= uint64(m.era) || claim.GetHeirFrom() == 0 || claim.GetComparedUs() == 0 {
		t.Errorf("the room's claim is %v", claim)
	}
}

func TestRecoverTellsOfAnEraThatWitnessesStart(t *testing.T) {
	t.Parallel()
	m := startMeeting(t)
	nodes := m.nodes()
	for _, p := range nodes {
		check(p.SaveDisk())
	}
	m.write()
	m.kill(nodes...)
	for _, p := range nodes[:2] {
		check(p.RollBackDisk())
		check(p.Restart(t.Context()))
	}
	var said []byte
	m.await("both to answer", func() bool {
		var err error
		said, err = m.cluster.Command("recover", "--gone", nodes[2].Name, "--credentials", m.cluster.Credentials(credentials.Store), "--peers", m.cluster.Peers(0)).Output()
		return err == nil
	})
	if now := m.inspect().GetEra(); !strings.Contains(string(said), "a new era") || now <= m.era {
		t.Errorf("era %d follows %d, and recover says: %s", now, m.era, said)
	}
}

// An era that lies in the future is what a clock leaves when it is set back.
func TestLosingMostDisksStartsAnEraThoughTheClockHasGoneBack(t *testing.T) {
	t.Parallel()
	s, c := startProcesses(t)
	m := &meeting{shard: s, cluster: c}
	future := uint64(m.inspect().GetEra()+86400) << eraShift
	m.await("the witness to be heard", func() bool {
		m.gateway.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_LastLeaderHeartbeat{LastLeaderHeartbeat: &clusterpb.LeaderHeartbeat{Term: future, Progress: future}}})
		return uint64(m.inspect().GetEra())<<eraShift > future
	})
	era, nodes := m.inspect().GetEra(), m.nodes()
	// The one disk that is left must have all that the gateway has heard, or that would start the era.
	m.kill(nodes[1:]...)
	m.await("the outage", func() bool { return !m.gateway.Available(0) })
	m.kill(nodes[0])
	check(nodes[1].EmptyDisk())
	check(nodes[2].EmptyDisk())
	m.recoverFrom(nodes[0], nodes[1:])
	if now := m.inspect().GetEra(); now != era+1 {
		t.Errorf("era %d follows %d", now, era)
	}
}

func TestAFoundingIsAnnouncedOnceATicketNamesAnotherStore(t *testing.T) {
	t.Parallel()
	s, _ := startLocal(t, 1, time.Minute)
	standings := make(chan *clusterpb.Standing, 16)
	var worker *shards.Set
	dialled := make(chan struct{})
	cfg := s.config(credentials.Worker, &clusterpb.Hello{Worker: &logpb.Worker{Id: 1, Name: "w1"}})
	cfg.OnLeader = func(int) {
		<-dialled
		worker.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Sync{Sync: &clusterpb.Sync{}}})
	}
	cfg.OnMessage = func(_ int, m *clusterpb.FromStore) {
		if m.GetStanding() != nil {
			standings <- m.GetStanding()
		}
	}
	worker = shards.Dial(t.Context(), cfg)
	close(dialled)
	next := func() *clusterpb.Standing {
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			if worker.Broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Heartbeat{Heartbeat: &clusterpb.Heartbeat{Capacity: 100}}}); len(standings) > 0 {
				return <-standings
			}
		}
		t.Fatal("the worker is told nothing")
		return nil
	}
	first := next()
	if first.GetNewEra() {
		t.Fatal("a first founding is announced")
	}
	s.gateway.Testify(0, &clusterpb.LeaderHeartbeat{Store: 1, History: 2, Term: math.MaxUint64, Progress: math.MaxUint64})
	for standing := first; !standing.GetNewEra(); {
		if standing = next(); standing.GetEra() != first.GetEra() {
			t.Fatalf("another store's ticket began era %d", standing.GetEra())
		}
	}
}
