package member

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

func (n *testNode) fetched() (bytes int64) {
	n.store.t.Helper()
	n.store.await(n.store.nodes...)
	n.store.eventually("its count", func() bool { return n.use(func(m *Member) bool { bytes = m.running().fetched.Load(); return true }) })
	return bytes
}

func TestRestartedNodeFetchesOnlyWhatItLacks(t *testing.T) {
	t.Parallel()
	const size = 20_000
	s := startStore(t, 3)
	early := s.appendBatches(100, size)
	s.appendBatches(200, size)
	n := s.followers()[0]
	n.batches()

	kill(n)
	s.appendBatches(20, size)
	s.trim(early)
	s.write(3)
	start(n)
	if cost := n.fetched(); cost > 25*size {
		t.Errorf("it lacked %d bytes, and was sent %d", 20*size, cost)
	}
	want := s.leader().batches()
	s.checkSameBatches(want)

	// What it fetched is as good as the rest: the store can start from it.
	kill(s.nodes...)
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(other *testNode) bool { return other == n })
	for _, other := range others {
		other.setDisk("")
	}
	start(s.nodes...)
	s.recoverOnceUp(others...)
	s.checkSameBatches(want)

	// Batches that were trimmed meanwhile cannot be fetched, so it takes the whole log.
	n = s.followers()[0]
	kill(n)
	s.trim(s.appendBatches(5, size))
	start(n)
	s.checkSameBatches(s.leader().batches())
}

// After old disks on every node, the same revisions hold other batches in the same era.
func TestDiskWithAnotherLineageIsNotExtended(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	s.appendBatches(5, 100)
	kill(s.nodes...)
	var old []string
	for _, n := range s.nodes {
		old = append(old, n.saveDisk())
	}
	start(s.nodes...)
	s.await(s.nodes...)
	s.appendBatches(5, 200)
	s.nodes[0].batches()
	kill(s.nodes...)
	forked := s.nodes[0].saveDisk()

	for i, n := range s.nodes {
		n.setDisk(old[i])
	}
	start(s.nodes...)
	s.await(s.nodes...)
	s.appendBatches(10, 300)
	kill(s.nodes[0])
	s.nodes[0].setDisk(forked)
	want := s.leader().batches()
	start(s.nodes[0])
	s.checkSameBatches(want)
}

// fallBehind stops a node's Raft, as a long pause would, while the others write more than they keep in memory.
func (n *testNode) fallBehind(meanwhile func()) {
	n.use(func(m *Member) bool {
		log, at := m.Raft().Suspend()
		n.store.outrunMemory()
		meanwhile()
		must(n.store.t, m.Raft().Resume(log, at))
		return true
	})
}

func TestLaggardFetchesOnlyWhatItLacksAndKeepsItsVote(t *testing.T) {
	t.Parallel()
	for name, trimmed := range map[string]bool{"within the log": false, "past the trim": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, 3, func(t *testing.T, s *testStore) {
				s.appendBatches(100, 20_000)
				n, other := s.followers()[0], s.followers()[1]
				n.batches()
				var want []string
				n.fallBehind(func() {
					if trimmed {
						s.trim(s.appendBatches(5, 100))
						s.outrunMemory()
					}
					want = other.batches()
					kill(other) // So there is no quorum to admit a new ID.
				})
				s.write(1)
				start(other)
				s.checkSameBatches(want)
				if cost := n.fetched(); cost > 200_000 || n.runs.Load() != 1 {
					t.Errorf("it was sent %d bytes, in %d runs", cost, n.runs.Load())
				}
			})
		})
	}
}

func TestLaggardIsNotSentDamage(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	sound, followers := s.roles()
	n, source := followers[0], followers[1]
	// After an election, or if the damaged node is slow to answer, the laggard asks the sound one first.
	sound.breaksCopies.Store(true)
	var want []string
	n.fallBehind(func() {
		s.appendBatches(50, 5000)
		s.outrunMemory()
		want = source.batches()
		source.damageBatch(want[3])
	})
	s.eventually("the sender finds its damage", func() bool {
		return source.runs.Load() > 1 || !source.use(func(m *Member) bool { return !m.status().Damaged })
	})
	sound.breaksCopies.Store(false)
	s.eventually("the sender heals", func() bool { return source.runs.Load() > 1 })
	s.checkSameBatches(want)
}

func TestABadCopyIsRefused(t *testing.T) {
	var stream bytes.Buffer
	for index := range uint64(3) {
		_, err := protodelim.MarshalTo(&stream, &raftpb.Entry{Index: new(index + 1), Data: logfile.Seal(make([]byte, 1000), 0)})
		must(t, err)
	}
	read := func(text []byte) error {
		header := copyHeader{From: 1, Checkpoint: replication.Checkpoint{Applied: 3}}
		return readEntries(header, bufio.NewReader(bytes.NewReader(text)), func(*raftpb.Entry) error { return nil })
	}
	good := stream.Bytes()
	must(t, read(good))
	damaged := bytes.Clone(good)
	damaged[len(damaged)/2]++
	for _, bad := range [][]byte{nil, []byte("hello\n"), good[:len(good)/2], good[len(good)/3:], damaged} {
		if err := read(bad); !errors.Is(err, logfile.ErrDamaged) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a bad copy of %d bytes gave %v", len(bad), err)
		}
	}
}

func TestRunningNodeFindsADamagedStamp(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	s.appendBatches(5, 100)
	n := s.leader()
	want := n.batches()
	must(t, os.Truncate(n.cfg.Data+"/"+stampFile, 10))
	s.eventually("its next run", func() bool { return n.runs.Load() > 1 })
	s.checkSameBatches(want)
}

// Raft keeps only its latest entries, and more than those are written during this copy.
func TestLongCopyIsNotFollowedByAnother(t *testing.T) {
	t.Parallel()
	const size = 200 * 50_000
	s := startStore(t, 3)
	s.appendBatches(200, size/200)
	n := s.followers()[0]
	kill(n)
	n.setDisk("")
	s.slowBulk.Store(true)
	before := s.carried.Load()
	start(n)
	s.eventually("the copy to begin", func() bool { return s.carried.Load() > before+size/100 })
	s.outrunMemory()
	s.slowBulk.Store(false)
	if carried := n.fetched(); carried > size*3/2 {
		t.Errorf("a log of %d bytes took %d to copy", size, carried)
	}
}
