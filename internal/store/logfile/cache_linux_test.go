package logfile

import (
	"path/filepath"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
)

func bytesWrittenToDisk(during func()) int64 {
	var before, after syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	during()
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return (after.Oublock - before.Oublock) * 512
}

// After a sync has failed, the page cache shows records that the disk lacks.
func TestTheLastSegmentIsWrittenAgainBeforeItIsExtended(t *testing.T) {
	const size = 8 << 20
	defer func(usual int64) { wal.SegmentSizeBytes = usual }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 2 * size
	f := must(Create(filepath.Join(t.TempDir(), "log")))
	first := bytesWrittenToDisk(func() {
		check(f.Append(Vote{Term: 2}, []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(1)), Data: Seal(make([]byte, size), 0)}}))
	})
	f.Close()
	if first < size {
		t.Skip("this file system has no disk")
	}
	f = must(Open(f.Dir()))
	defer f.Close()
	if again := bytesWrittenToDisk(func() { check(f.Append(Vote{Term: 2}, []*raftpb.Entry{batchAt(2, 2, 0, 10)})) }); again < size {
		t.Errorf("%d bytes of %d went to the disk", again, size)
	}
}

func TestALogGoesOnWhileItsProcessCanOpenNoFile(t *testing.T) {
	f := must(Create(filepath.Join(t.TempDir(), "log")))
	defer f.Close()
	var usual syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
	f.EnsureSpare()
	err := f.Append(Vote{Term: 2}, []*raftpb.Entry{batchAt(2, 1, 0, 1)})
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	if err != nil {
		t.Error(err)
	}
}
