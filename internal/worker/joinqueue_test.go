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
	if d.beat(0); !slices.Contains(entered[:2], "quiet") || slices.Contains(entered, "blocked") {
		t.Errorf("the joins that come in are for %v", entered)
	}
	blocked.linkFull = false
	if d.beat(0); !slices.Contains(entered, "blocked") {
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
		if d.beat(step.load); len(entered)-before != step.want {
			t.Errorf("%+v: %d came in", step, len(entered)-before)
		}
	}
	if !slices.IsSorted(entered) {
		t.Errorf("they came in the order %v", entered)
	}
}

func TestHandshakesTakeTurnsAndOneThatHangsLosesIts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newJoinQueue(4)
		hung := d.turn()
		var done atomic.Int32
		for range 100 {
			go func() {
				defer d.turn()()
				time.Sleep(time.Millisecond)
				done.Add(1)
			}()
		}
		// They have one turn until the limit, and two from then on.
		for _, want := range []int32{20, 60, 100} {
			time.Sleep(turnLimit)
			if synctest.Wait(); done.Load() != want {
				t.Errorf("%d are done, want %d", done.Load(), want)
			}
		}
		if hung(); len(d.turns) != 0 || d.queued.Load() != 0 {
			t.Errorf("%d turns are taken, and %d wanted", len(d.turns), d.queued.Load())
		}
	})
}

func TestARushIsPacedUntilItsLastJoinAndHoldsUpNoRepeat(t *testing.T) {
	d := newJoinQueue(8)
	d.throttle(holdRush(time.Second, 200))
	entered := 0
	arrive := func() { d.enqueue(joinOf("r"), func() { entered++ }) }
	for range 50 {
		arrive()
	}
	repeat, back := joinOf("r"), false
	repeat.retry = true
	if d.enqueue(repeat, func() { back = true }); !back || entered > 0 {
		t.Errorf("the repeat is in: %v, and %d newcomers are in", back, entered)
	}
	for took := time.Duration(0); entered < 2000; took += HeartbeatInterval {
		before := entered
		for d.waiting < 50 && entered+d.waiting < 2000 {
			arrive()
		}
		if d.beat(0); entered-before > (200+before)/20 || took > 12*time.Second {
			t.Fatalf("after %v, %d came in at once, and %d in all", took, entered-before, entered)
		}
	}
	d.beat(0)
	for range JoinsPerTurn {
		arrive()
	}
	if entered != 2000+JoinsPerTurn {
		t.Error("joins are paced after the rush")
	}
}
