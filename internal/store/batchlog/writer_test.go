package batchlog_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/lanternwork/lantern/internal/store/batchlog"
)

// pipeline submits numbered batches, four at a time, until one fails. It returns how many committed.
func pipeline(ctx context.Context, l *batchlog.Log, prefix string, count int) (committed int, err error) {
	w := l.NewWriter(ctx)
	var flying []<-chan batchlog.Result
	for sent := 0; sent < count && err == nil || len(flying) > 0; flying = flying[1:] {
		for ; sent < count && err == nil && len(flying) < 4; sent++ {
			flying = append(flying, w.Submit(fmt.Append(nil, prefix, sent)))
		}
		switch result := <-flying[0]; {
		case result.Err != nil:
			err = result.Err
		case err != nil || string(result.Batch) != fmt.Sprint(prefix, committed):
			return committed, fmt.Errorf("%q committed out of turn", result.Batch)
		default:
			l.Pass(result)
			committed++
		}
	}
	return committed, err
}

func readAll(t *testing.T, l *batchlog.Log) (batches []string) {
	t.Helper()
	for {
		batch, err := l.Next(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if batch == nil {
			return batches
		}
		batches = append(batches, string(batch))
	}
}

// Each write to another key spoils the revisions that the batches in flight predicted.
func TestBatchesInFlightCommitInOrderAmongOtherWrites(t *testing.T) {
	server := startEtcd(t)
	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	others.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
			_, _ = server.Put(ctx, &pb.PutRequest{Key: []byte("other")})
		}
	})
	writer := batchlog.Open(server)
	committed, err := pipeline(ctx, writer, "", 600)
	stop()
	others.Wait()
	if err != nil || committed != 600 {
		t.Fatalf("%d committed: %v", committed, err)
	}
	expect(t, batchlog.Open(server), 0, 599)
	expect(t, writer, 600, 599)
}

// The successor's fence takes the very revision that the deposed writer predicts for
// its first batch, so a test of the revision alone would let the second in.
func TestDeposedWritersSecondBatchStaysOut(t *testing.T) {
	server := startEtcd(t)
	deposed, successor := batchlog.Open(server), batchlog.Open(server)
	if err := deposed.Append(t.Context(), []byte("first")); err != nil {
		t.Fatal(err)
	}
	readAll(t, successor)
	if err := successor.Append(t.Context(), []byte("fence")); err != nil {
		t.Fatal(err)
	}
	fence := server.KV().Rev()

	// While the database is locked nothing is answered, so both are sent.
	disk := server.Backend().BatchTx()
	disk.LockOutsideApply()
	proposed := server.CommittedIndex() + 2
	w := deposed.NewWriter(t.Context())
	results := []<-chan batchlog.Result{w.Submit([]byte("late")), w.Submit([]byte("later"))}
	for server.CommittedIndex() < proposed {
		time.Sleep(time.Millisecond)
	}
	disk.Unlock()
	for _, result := range append(results, w.Submit([]byte("latest"))) {
		if err := (<-result).Err; !errors.Is(err, batchlog.ErrFenced) {
			t.Errorf("the deposed writer got %v", err)
		}
	}
	for server.KV().Rev() < fence+2 {
		time.Sleep(time.Millisecond)
	}
	if got := fmt.Sprint(readAll(t, batchlog.Open(server))); got != "[first fence]" {
		t.Errorf("the log is %s", got)
	}
}

func TestFenceCutsAPipelineAtItsLastResult(t *testing.T) {
	server := startEtcd(t)
	for round := range 20 {
		writer, rival := batchlog.Open(server), batchlog.Open(server)
		before := len(readAll(t, writer))
		var committed int
		var err error
		var writing sync.WaitGroup
		writing.Go(func() { committed, err = pipeline(t.Context(), writer, "w", 20) })
		time.Sleep(time.Duration(round) * 500 * time.Microsecond)
		for readAll(t, rival); rival.Append(t.Context(), []byte("fence")) != nil; {
			readAll(t, rival)
		}
		writing.Wait()
		got := readAll(t, batchlog.Open(server))[before:]
		if err != nil && !errors.Is(err, batchlog.ErrFenced) || len(got) != committed+1 || got[committed] != "fence" {
			t.Fatalf("%d batches were acknowledged (%v), and the log has %v", committed, err, got)
		}
	}
}

// unsealed reads and writes as the builds before seals do.
type unsealed struct {
	server *etcdserver.EtcdServer
	last   int64
}

func (u *unsealed) key() []byte { return fmt.Appendf(nil, "lantern/log/%02x", u.last%256) }

func (u *unsealed) readAll(t *testing.T) (batches []string) {
	for revision := u.last + 1; revision <= u.server.KV().Rev(); revision++ {
		found, err := u.server.Range(t.Context(), &pb.RangeRequest{Key: u.key(), Revision: revision, Serializable: true})
		if err != nil {
			t.Fatal(err)
		}
		if kvs := found.GetKvs(); len(kvs) == 1 && kvs[0].GetModRevision() > u.last {
			u.last, batches = kvs[0].GetModRevision(), append(batches, string(kvs[0].GetValue()))
		}
	}
	return batches
}

func (u *unsealed) append(t *testing.T, batch string) bool {
	head := []byte("lantern/head")
	put := func(key, value []byte) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
	}
	response, err := u.server.Txn(t.Context(), &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: head, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: u.last + 1}}},
		Success: []*pb.RequestOp{put(head, nil), put(u.key(), []byte(batch))},
	})
	if err != nil {
		t.Fatal(err)
	}
	return response.GetSucceeded()
}

func TestBuildsWithAndWithoutSealsTakeTurns(t *testing.T) {
	server := startEtcd(t)
	old, current := &unsealed{server: server}, batchlog.Open(server)
	for range 3 {
		if !old.append(t, "old") {
			t.Fatal("the old build cannot write")
		}
		if _, err := pipeline(t.Context(), current, "", 3); !errors.Is(err, batchlog.ErrFenced) {
			t.Fatalf("a writer that missed an unsealed batch got %v", err)
		}
		if got := fmt.Sprint(readAll(t, current)); got != "[old]" {
			t.Fatalf("the new build read %s", got)
		}
		old.readAll(t)
		if _, err := pipeline(t.Context(), current, "", 3); err != nil {
			t.Fatal(err)
		}
		if old.append(t, "stale") {
			t.Fatal("the old build wrote past batches that it had missed")
		}
		if got := fmt.Sprint(old.readAll(t)); got != "[0 1 2]" {
			t.Fatalf("the old build read %s", got)
		}
	}
}
