package worker

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type testJoin struct {
	room            string
	retry, linkFull bool
}

func (j *testJoin) Room() string   { return j.room }
func (j *testJoin) IsRetry() bool  { return j.retry }
func (j *testJoin) LinkFull() bool { return j.linkFull }
func (*testJoin) Ended() bool      { return false }
func (*testJoin) RefuseCrowded()   { panic("the join is refused") }

func joinOf(room string) *testJoin { return &testJoin{room: room} }

func TestARushInOneRoomHoldsUpNoOther(t *testing.T) {
	d := newJoinQueue(1)
	var entered []string
	join := func(s *testJoin) bool { return d.enqueue(s, func() { entered = append(entered, s.room) }) }
	for join(joinOf("rush")) {
	}
	blocked := joinOf("blocked")
	blocked.linkFull, entered = true, nil
	if !join(blocked) || !join(joinOf("quiet")) {
		t.Fatal("one room has filled the queue")
	}
	d.beat(0)
	if !slices.Contains(entered[:2], "quiet") || slices.Contains(entered, "blocked") {
		t.Errorf("the joins that come in are for %v", entered)
	}
	blocked.linkFull = false
	d.beat(0)
	if !slices.Contains(entered, "blocked") {
		t.Error("a join still waits once its link has space")
	}
}

func TestARushComesInWithTheHeartbeatsAndInOrder(t *testing.T) {
	d := newJoinQueue(1)
	var entered []int
	for i := range JoinsPerTurn + MaxQueuedJoins {
		if !d.enqueue(joinOf(fmt.Sprint(i%2)), func() { entered = append(entered, i) }) {
			t.Fatalf("join %d was turned away", i)
		}
	}
	if d.enqueue(joinOf("another"), func() {}) {
		t.Error("a full queue takes another join")
	}
	for _, step := range []struct {
		load         float32
		queued, want int
	}{{0, 0, JoinsPerTurn}, {0.5, 0, JoinsPerTurn / 2}, {1, 0, JoinsPerTurn / 4}, {0, 10, JoinsPerTurn - 10}, {0, 100, 0}} {
		before := len(entered)
		d.queued.Store(int32(step.queued))
		d.beat(step.load)
		if len(entered)-before != step.want {
			t.Errorf("%+v: %d came in", step, len(entered)-before)
		}
	}
	if !slices.IsSorted(entered) {
		t.Errorf("they came in the order %v", entered)
	}
}

func TestHandshakesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newJoinQueue(4)
		var done atomic.Int32
		for range 100 {
			go func() {
				defer d.turn()()
				time.Sleep(time.Millisecond)
				done.Add(1)
			}()
		}
		for _, want := range []int32{40, 80, 100} {
			time.Sleep(20 * time.Millisecond)
			synctest.Wait()
			if done.Load() != want {
				t.Errorf("%d are done, want %d", done.Load(), want)
			}
		}
		if len(d.turns) != 0 || d.queued.Load() != 0 {
			t.Errorf("%d turns are taken, and %d wanted", len(d.turns), d.queued.Load())
		}
	})
}

// The joins that a dead worker or gateway was holding all come again as repeats.
func TestJoinsAndRepeatsComeInAtTheStoresRateForAsLongAsThatHolds(t *testing.T) {
	for _, rate := range []int{0, 2, 200} {
		d := newJoinQueue(8)
		entered := 0
		d.throttle(float64(rate), time.Second)
		for i := range 1000 {
			d.enqueue(&testJoin{room: "r", retry: i%2 == 0}, func() { entered++ })
		}
		for beat := range 3 * time.Second / HeartbeatInterval {
			d.beat(0)
			if beat%4 == 0 {
				d.throttle(float64(rate), time.Second/2)
			}
		}
		if entered < 3*rate-1 || entered > 3*rate {
			t.Errorf("at %d a second, %d came in within 3 s", rate, entered)
		}
		for range time.Second / HeartbeatInterval {
			d.beat(0)
		}
		if entered != 1000 {
			t.Errorf("at %d a second, only %d came in once the limit had lapsed", rate, entered)
		}
	}
}
