package forward

import "testing"

func TestPacketsThatArriveBetweenTwoTracksOfAStreamAreNotLost(t *testing.T) {
	const track, fullLayer = 4, camera + 2
	b := newBench(t)
	film := func() (forwarded bool) {
		for range 10 {
			b.now += frame
			forwarded = b.forwards(b.next(fullLayer))
		}
		return forwarded
	}
	info := b.room.tracks[track].info
	film()
	b.room.Unpublish(track)
	film()
	b.room.Publish(info)
	if forwarded, lost := film(), b.members[0].Quality().Lost; !forwarded || lost != 0 {
		t.Errorf("every packet has arrived, %d count as lost, and the last is forwarded: %v", lost, forwarded)
	}
}
