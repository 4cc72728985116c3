package logfile

import (
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
)

// BenchmarkRead times what a node does at its start, on batches of the peak's size.
func BenchmarkRead(b *testing.B) {
	const count, size = 2000, 200 << 10
	defer func(was int64) { wal.SegmentSizeBytes = was }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = segmentSize
	f := must(Create(filepath.Join(b.TempDir(), "log")))
	defer f.Close()
	for index := range uint64(count) {
		check(f.Append(Vote{Term: 2}, []*raftpb.Entry{batchAt(2, index+1, 0, size)}))
	}
	for name, read := range map[string]func(){
		"verify": func() { must(Open(f.dir)) },
		"load":   func() { check(must(f.Read(1, count)).Each(func(*raftpb.Entry) error { return nil })) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(count * size)
			for b.Loop() {
				read()
			}
		})
	}
}
