package worker

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// narrowLink is full for one room.
type narrowLink struct {
	gatewayConn
	fullFor string
}

func (l *narrowLink) Full(room string) bool { return room == l.fullFor }

func joining(room string) *session {
	return &session{room: room, gateway: &gateway{conn: &narrowLink{}}}
}

func TestARushInOneRoomHoldsUpNoOther(t *testing.T) {
	d := newAdmissionQueue(1)
	var entered []string
	join := func(s *session) bool { return d.enqueue(s, func() { entered = append(entered, s.room) }) }
	for join(joining("rush")) {
	}
	blocked, link := joining("blocked"), &narrowLink{fullFor: "blocked"}
	blocked.gateway.conn, entered = link, nil
	if !join(blocked) || !join(joining("quiet")) {
		t.Fatal("one room has filled the queue")
	}
	if d.beat(0); !slices.Contains(entered[:2], "quiet") || slices.Contains(entered, "blocked") {
		t.Errorf("the joins that come in are for %v", entered)
	}
	link.fullFor = ""
	if d.beat(0); !slices.Contains(entered, "blocked") {
		t.Error("a join still waits once its link has space")
	}
}

func TestARushComesInWithTheHeartbeatsAndInOrder(t *testing.T) {
	d := newAdmissionQueue(1)
	var entered []int
	for i := range joinsPerTurn + maxQueuedJoins {
		if !d.enqueue(joining(fmt.Sprint(i%2)), func() { entered = append(entered, i) }) {
			t.Fatalf("join %d was turned away", i)
		}
	}
	if d.enqueue(joining("another"), func() {}) {
		t.Error("a full queue takes another join")
	}
	for _, step := range []struct {
		load         float32
		queued, want int
	}{{0, 0, joinsPerTurn}, {0.5, 0, joinsPerTurn / 2}, {1, 0, joinsPerTurn / 4}, {0, 10, joinsPerTurn - 10}, {0, 100, 0}} {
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
		d := newAdmissionQueue(4)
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
