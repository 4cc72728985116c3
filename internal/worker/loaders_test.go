package worker

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRoomsLoadOnHalfOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLoaders(8, func(f func()) { go f() })
		for range 2 {
			var done atomic.Int32
			for range 100 {
				l.add(func() {
					time.Sleep(time.Millisecond)
					done.Add(1)
				})
			}
			for _, want := range []int32{40, 80, 100} {
				time.Sleep(10 * time.Millisecond)
				synctest.Wait()
				if done.Load() != want {
					t.Errorf("%d rooms have loaded, want %d", done.Load(), want)
				}
			}
		}
	})
}
