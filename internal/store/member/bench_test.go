package member

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
)

// BenchmarkRestart times how long killed nodes take to vote again. With a quorum
// left, it also reports the longest that a writer waited meanwhile.
func BenchmarkRestart(b *testing.B) {
	defer func(size int64) { wal.SegmentSizeBytes = size }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 16 << 20
	for _, megabytes := range []int{0, 700} {
		s := startStore(b, 3)
		for range megabytes / 100 {
			s.appendBatches(2500, 40_000)
		}
		s.appendBatches(1, 100)
		for _, killed := range []int{1, 2, 3} {
			b.Run(fmt.Sprintf("%dMB/%dof3", megabytes, killed), func(b *testing.B) {
				var longest time.Duration
				for b.Loop() {
					b.StopTimer()
					victims := append(s.followers(), s.leader())[:killed]
					kill(victims...)
					ctx, stop := context.WithCancel(context.Background())
					var writer sync.WaitGroup
					if killed == 1 {
						writer.Go(func() {
							for last := time.Now(); pause(ctx, time.Millisecond); {
								if s.tryWrite() {
									longest, last = max(longest, time.Since(last)), time.Now()
								}
							}
						})
					}
					b.StartTimer()
					start(victims...)
					s.await(s.nodes...)
					stop()
					writer.Wait()
				}
				if killed == 1 {
					b.ReportMetric(float64(longest.Milliseconds()), "longest-write-gap-ms")
				}
			})
		}
		kill(s.nodes...)
	}
}
