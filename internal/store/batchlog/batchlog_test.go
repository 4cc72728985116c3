package batchlog_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/store/batchlog"
	"github.com/lanternwork/lantern/internal/store/member"
)

func startEtcd(t *testing.T) *etcdserver.EtcdServer {
	dir := t.TempDir()
	err := credentials.Init(filepath.Join(dir, "credentials"))
	set, loadErr := credentials.Load(filepath.Join(dir, "credentials", "store"))
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	m, err := member.Start(t.Context(), member.Config{
		Name: "s", Data: filepath.Join(dir, "data"), Found: true, Credentials: set,
		PeerListen: "127.0.0.1:0", Peers: map[string]string{"s": "127.0.0.1:0"},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m.Server()
}

// expect reads to the end, and wants the batches numbered from first to last.
func expect(t *testing.T, l *batchlog.Log, first, last int) {
	t.Helper()
	for n := first; n <= last+1; n++ {
		batch, err := l.Next(t.Context())
		if err != nil || (batch == nil) != (n > last) || batch != nil && string(batch) != fmt.Sprint(n) {
			t.Fatalf("batch %d of %d is %q (%v)", n, last, batch, err)
		}
	}
}

func TestChainIsFencedReadAndTrimmed(t *testing.T) {
	count := 2*256 + 10
	server := startEtcd(t)
	writer, stale := batchlog.Open(server), batchlog.Open(server)
	var revisions []int64
	for n := range count {
		if err := writer.Append(t.Context(), fmt.Append(nil, n)); err != nil {
			t.Fatal(err)
		}
		revisions = append(revisions, writer.Revision())
		if n%7 != 0 {
			continue
		}
		// Other keys, and refused batches, leave the chain as it is.
		if _, err := server.Put(t.Context(), &pb.PutRequest{Key: []byte("other")}); err != nil {
			t.Fatal(err)
		}
		if err := stale.Append(t.Context(), []byte("stale")); !errors.Is(err, batchlog.ErrFenced) {
			t.Fatalf("a writer that missed %d batches got %v", n+1, err)
		}
	}
	expect(t, batchlog.Open(server), 0, count-1)

	for _, through := range []int{300, 200} {
		trimmed := make(chan error, 1)
		go func() { trimmed <- writer.Trim(t.Context(), revisions[through]) }()
		for ; len(trimmed) == 0; count++ { // A trim waits for a batch to record it.
			if err := writer.Append(t.Context(), fmt.Append(nil, count)); err != nil {
				t.Fatal(err)
			}
		}
		if err := <-trimmed; err != nil {
			t.Fatal(err)
		}
	}
	expect(t, batchlog.Open(server), 301, count-1)
	if err := stale.Append(t.Context(), []byte("stale")); !errors.Is(err, batchlog.ErrFenced) {
		t.Fatalf("a writer from before the trim got %v", err)
	}
	if _, err := stale.Next(t.Context()); !errors.Is(err, batchlog.ErrTrimmed) {
		t.Fatalf("a reader from before the trim got %v", err)
	}
	expect(t, stale, 301, count-1)

	if err := stale.Append(t.Context(), fmt.Append(nil, count)); err != nil {
		t.Fatal(err)
	}
	if err := writer.Append(t.Context(), []byte("deposed")); !errors.Is(err, batchlog.ErrFenced) {
		t.Fatalf("the deposed writer got %v", err)
	}
	expect(t, writer, count, count)
}
