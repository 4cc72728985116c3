package client

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAnOldEpochIsDropped(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.audio(1, 1))
		r.attach(2, false)
		r.arrive(r.audio(1, 2), r.audio(2, 3000), r.audio(1, 3001))
		r.wantGiven("epoch 1 frame 1", "epoch 2 frame 3000")
		if stale := r.Stats().StalePackets; stale != 2 {
			r.t.Errorf("%d packets were stale, want 2", stale)
		}
	})
}

func TestAForgedEpochDoesNotRaiseTheMark(t *testing.T) {
	inCall(t, func(r *rig) {
		forged := r.audio(1, 1)
		forged[15] = 9
		r.arrive(forged)
		time.Sleep(2 * drainHold)
		r.arrive(r.audio(1, 1))
		r.wantGiven("epoch 1 frame 1")
	})
}

func TestTheEpochsLowBitsWrap(t *testing.T) {
	inCall(t, func(r *rig) {
		r.attachWith(1<<32-1, routeOf(2), false)
		r.arrive(r.audio(1<<32, 1), r.audio(1<<32-1, 2))
		r.wantGiven("epoch 4294967296 frame 1")
	})
}

func TestADrainWaitsForTheOldOwnersLastPackets(t *testing.T) {
	inCall(t, func(r *rig) {
		first, overtaken, last, next := r.audio(1, 1), r.audio(1, 2), r.audio(1, 3), r.audio(2, 4)
		r.arrive(first, last)
		r.attach(2, true)
		r.feed(2, 11, 11, &signalpb.Event{Position: 11})
		r.arrive(next)
		r.wantGiven("epoch 1 frame 1", "epoch 1 frame 3")
		r.arrive(overtaken)
		r.wantGiven("epoch 1 frame 2", "event 11", "epoch 2 frame 4")
	})
}

func TestADrainGivesUpOnALostPacket(t *testing.T) {
	inCall(t, func(r *rig) {
		first, lost, next := r.audio(1, 1), r.audio(1, 2), r.audio(2, 3)
		r.arrive(first, next)
		time.Sleep(drainHold - time.Millisecond)
		r.wantGiven("epoch 1 frame 1")
		time.Sleep(time.Millisecond)
		r.wantGiven("epoch 2 frame 3")
		r.arrive(lost)
		r.wantGiven()
	})
}

// A gateway that stalls across a drain sends the last owner's feed after the successor's media.
func TestAFeedThatADrainsMediaOvertookCostsNoConnection(t *testing.T) {
	knownbug.Expect(t, "it hung up")
	inCall(t, func(r *rig) {
		conn := r.conn()
		r.arrive(r.audio(2, 1))
		r.feed(1, 11, 11, &signalpb.Event{Position: 11})
		time.Sleep(10 * time.Millisecond)
		if r.conn() != conn {
			t.Error("it hung up")
		}
	})
}

func TestAFeedThatMediaOvertookIsFetchedAgain(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.audio(2, 1))
		r.feed(1, 11, 12)
		r.feed(1, 13, 13, &signalpb.Event{Position: 13})
		if resume := r.one().GetResume(); resume.GetPosition() != 12 {
			r.t.Errorf("got %v, want a resume from 12", resume)
		}
		r.attach(2, false)
		r.feed(2, 13, 13, &signalpb.Event{Position: 13})
		r.wantGiven("epoch 2 frame 1", "event 13")
	})
}
