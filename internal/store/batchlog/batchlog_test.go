package batchlog_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/store/replication"
)

func startNode(t *testing.T) *replication.Node {
	dir := t.TempDir()
	err := credentials.Init(filepath.Join(dir, "credentials"))
	set, loadErr := credentials.Load(filepath.Join(dir, "credentials", "store"))
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	ports, release, err := cluster.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	peers := map[string]string{"s": ports[0].String()}
	go func() { _, _, _ = member.Init(t.Context(), set, peers, 0, member.Founding{Place: shardlist.Only}) }() // Start returns only if this works.
	m, err := member.Start(t.Context(), member.Config{Name: "s", Data: filepath.Join(dir, "data"), Credentials: set, PeerListen: peers["s"], Peers: peers})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m.Raft()
}

// readAll returns what a Log has yet to read, of all that has been proposed.
func readAll(t *testing.T, node *replication.Node, l *batchlog.Log) (batches []string) {
	t.Helper()
	for err := node.AwaitTip(t.Context()); ; {
		var batch []byte
		if err == nil {
			batch, err = l.Next()
		}
		if err != nil {
			t.Fatal(err)
		}
		if batch == nil {
			return batches
		}
		batches = append(batches, string(batch))
	}
}

// openAtEnd returns a Log that may write.
func openAtEnd(t *testing.T, node *replication.Node) *batchlog.Log {
	l := batchlog.Open(node)
	readAll(t, node, l)
	return l
}

// expect reads to the end, and wants the batches numbered from first to last.
func expect(t *testing.T, node *replication.Node, l *batchlog.Log, first, last int) {
	t.Helper()
	got := readAll(t, node, l)
	for i, batch := range got {
		if batch != fmt.Sprint(first+i) {
			t.Fatalf("batch %d is %q", first+i, batch)
		}
	}
	if len(got) != last-first+1 {
		t.Fatalf("read %d batches, not those from %d to %d", len(got), first, last)
	}
}

// pipeline submits numbered batches, many at a time, until one fails. It returns the revisions of those that committed.
func pipeline(l *batchlog.Log, first, count, atOnce int) (revisions []int64, err error) {
	w := l.NewWriter()
	var flying []<-chan batchlog.Result
	for sent := 0; sent < count && err == nil || len(flying) > 0; flying = flying[1:] {
		for ; sent < count && err == nil && len(flying) < atOnce; sent++ {
			flying = append(flying, w.Submit(fmt.Append(nil, first+sent)))
		}
		switch result := <-flying[0]; {
		case result.Err != nil:
			err = result.Err
		case err != nil || string(result.Batch) != fmt.Sprint(first+len(revisions)):
			return revisions, fmt.Errorf("%q committed out of turn", result.Batch)
		default:
			l.Pass(result)
			revisions = append(revisions, result.Revision)
		}
	}
	return revisions, err
}

func TestChainIsFencedReadAndTrimmed(t *testing.T) {
	count := 2500 // More than a node keeps in memory.
	node := startNode(t)
	writer, stale := openAtEnd(t, node), openAtEnd(t, node)
	revisions, err := pipeline(writer, 0, count, 100)
	if err != nil {
		t.Fatal(err)
	}
	if err := stale.Append(t.Context(), []byte("stale")); !errors.Is(err, batchlog.ErrFenced) {
		t.Fatalf("a writer that missed batches got %v", err)
	}
	expect(t, node, batchlog.Open(node), 0, count-1)

	for _, through := range []int{300, 200} {
		writer.Trim(revisions[through])
		if err := writer.Append(t.Context(), fmt.Append(nil, count)); err != nil {
			t.Fatal(err)
		}
		count++
	}
	expect(t, node, batchlog.Open(node), 301, count-1)
	for node.Status().File.Terms().First() <= uint64(revisions[300]) {
		time.Sleep(time.Millisecond)
	}
	if _, err := stale.Next(); !errors.Is(err, batchlog.ErrTrimmed) {
		t.Fatalf("a reader from before the trim got %v", err)
	}
	expect(t, node, stale, 301, count-1)

	if err := stale.Append(t.Context(), fmt.Append(nil, count)); err != nil {
		t.Fatal(err)
	}
	if err := writer.Append(t.Context(), []byte("deposed")); !errors.Is(err, batchlog.ErrFenced) {
		t.Fatalf("the deposed writer got %v", err)
	}
	expect(t, node, writer, count, count)
}

// The successor's fence takes the very index of the deposed writer's first batch,
// so a test of the index alone would let the second in.
func TestDeposedWritersSecondBatchStaysOut(t *testing.T) {
	node := startNode(t)
	deposed, successor := openAtEnd(t, node).NewWriter(), openAtEnd(t, node)
	if err := successor.Append(t.Context(), []byte("fence")); err != nil {
		t.Fatal(err)
	}
	for _, batch := range []string{"late", "later", "latest"} {
		if err := (<-deposed.Submit([]byte(batch))).Err; !errors.Is(err, batchlog.ErrFenced) {
			t.Errorf("the deposed writer got %v", err)
		}
	}
	if got := fmt.Sprint(readAll(t, node, batchlog.Open(node))); got != "[fence]" {
		t.Errorf("the log is %s", got)
	}
}

func TestWriterEndsWithItsRaftTerm(t *testing.T) {
	node := startNode(t)
	w := openAtEnd(t, node).NewWriter()
	if err := errors.Join((<-w.Submit([]byte("first"))).Err, node.Resume(node.Suspend())); err != nil {
		t.Fatal(err)
	}
	if err := (<-w.Submit([]byte("second"))).Err; err == nil {
		t.Error("a writer of an earlier term committed")
	}
}

func TestFenceCutsAPipelineAtItsLastResult(t *testing.T) {
	node := startNode(t)
	for round := range 20 {
		writer, rival := openAtEnd(t, node), openAtEnd(t, node)
		reader := openAtEnd(t, node)
		var committed []int64
		var err error
		var writing sync.WaitGroup
		writing.Go(func() { committed, err = pipeline(writer, 0, 20, 1+round%4) })
		time.Sleep(time.Duration(round) * 100 * time.Microsecond)
		for rival.Append(t.Context(), []byte("fence")) != nil {
			readAll(t, node, rival)
		}
		writing.Wait()
		got := readAll(t, node, reader)
		if err != nil && !errors.Is(err, batchlog.ErrFenced) || len(got) != len(committed)+1 || got[len(committed)] != "fence" {
			t.Fatalf("%d batches were acknowledged (%v), and the log has %v", len(committed), err, got)
		}
	}
}
