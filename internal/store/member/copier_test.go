package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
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
	for _, other := range s.nodes {
		if other != n {
			other.setDisk("")
		}
	}
	start(s.nodes...)
	s.checkSameBatches(want)

	// Batches that were trimmed meanwhile cannot be fetched, so it takes the whole database.
	n = s.followers()[0]
	kill(n)
	s.trim(s.appendBatches(5, size))
	start(n)
	s.checkSameBatches(s.leader().batches())
}

// After old disks on every node, the same revisions hold other batches in the same era.
func TestDiskWithAnotherHistoryIsNotExtended(t *testing.T) {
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

// This plays the leader's part when Raft sends its database to a follower that is far behind.
func TestDamagedSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	s.appendBatches(50, 5000)
	leader, n := s.leader(), s.followers()[0]
	want := n.batches()
	leader.damageBatch(want[3])

	var from, to status
	var body bytes.Buffer
	n.use(func(m *Member) bool { to = m.status(); return true })
	leader.use(func(m *Member) bool {
		from = m.status()
		message, err := proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &from.ID, To: &to.ID, Term: new(m.Server().Term()),
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &from.Applied, Term: new(m.Server().Term())}},
		})
		must(t, err)
		body.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(message))), message...))
		must(t, m.running().withDatabase(func(db frozen) error { _, err := db.WriteTo(&body); return err }))
		return true
	})
	request, err := http.NewRequestWithContext(context.Background(), http.MethodPost, "https://"+s.addresses[n.cfg.Name]+rafthttp.RaftSnapshotPrefix, &body)
	must(t, err)
	request.Header.Set("X-Etcd-Cluster-ID", strconv.FormatUint(from.Cluster, 16))
	client := newPeers(s.addresses, s.set).client
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	must(t, err)
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), "checksum is wrong") {
		t.Fatalf("the follower answered %s: %s", response.Status, text)
	}
	s.eventually("the sender heals", func() bool { return leader.runs.Load() > 1 })
	s.checkSameBatches(want)
}

func TestScrubFindsADamagedStamp(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	s.appendBatches(5, 100)
	n := s.leader()
	want := n.batches()
	must(t, os.Truncate(n.cfg.Data+"/"+stampFile, 10))
	n.use(func(m *Member) bool { return m.scrub(m.running()) == nil })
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
	s.writeAtOnce(entriesKept + snapshotEvery + 100)
	s.slowBulk.Store(false)
	if carried := n.fetched(); carried > size*3/2 {
		t.Errorf("a database of %d bytes took %d to copy", size, carried)
	}
}
