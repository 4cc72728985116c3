package client

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func (r *rig) tellQualities(epoch uint64, news *signalpb.Qualities) {
	r.say(&signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Qualities{Qualities: news}})
}

func TestOnlyWhatHasBeenMeasuredIsCalledGood(t *testing.T) {
	inCall(t, func(r *rig) {
		for id := range uint32(5) {
			position := uint64(11 + id)
			r.feed(1, position, position, &signalpb.Event{Position: position, Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: id + 1}}})
		}
		r.feed(1, 16, 16, &signalpb.Event{Position: 16, Kind: &signalpb.Event_Published{Published: &signalpb.Track{Id: 9, Participant: 4}}})
		const good, poor, unknown = QualityGood, QualityPoor, QualityUnknown
		want := func(when string, want ...Quality) {
			if got := []Quality{r.Quality(1), r.Quality(2), r.Quality(3), r.Quality(4), r.Quality(5)}; !slices.Equal(got, want) {
				r.t.Errorf("%s the qualities are %v, want %v", when, got, want)
			}
		}
		want("at first", unknown, unknown, unknown, unknown, unknown)
		listed := []*signalpb.Quality{{Participant: 2, Level: signalpb.Quality_LEVEL_POOR}}
		r.tellQualities(1, &signalpb.Qualities{Participants: listed, Unmeasured: []uint32{3}, MeasuredThrough: 4})
		want("in a small room", good, poor, unknown, good, unknown)
		r.tellQualities(1, &signalpb.Qualities{MeasuredThrough: 4, SendersOnly: true})
		want("in a crowd", unknown, unknown, unknown, good, unknown)
		r.attach(2, true)
		want("after a handoff", unknown, unknown, unknown, unknown, unknown)
	})
}

func TestTheWorkerIsToldHowChecksFare(t *testing.T) {
	inCall(t, func(r *rig) {
		time.Sleep(checksSettle)
		r.attach(2, true)
		r.conn().checks = nil
		time.Sleep(15 * time.Millisecond)
		r.answerCheck(2)
		time.Sleep(checksSettle)
		time.Sleep(beatInterval + 2*unansweredAfter)
		if told := r.conn().checks; len(told) != 2 || told[0].RoundTripMs != 15 || told[0].Unanswered || !told[1].Unanswered {
			r.t.Errorf("the worker was told %v", told)
		}
	})
}

func TestCloseHandsAnUnacknowledgedLeaveToTheGateway(t *testing.T) {
	for leaves, want := range map[bool]uint64{true: 1, false: 0} {
		inCall(t, func(r *rig) {
			if leaves {
				r.refuse(r.Leave().Counter)
			}
			r.conn().take()
			r.Close()
			var counter uint64
			for _, m := range r.conn().take() {
				counter += m.GetGoodbye().GetCounter()
			}
			if counter != want {
				r.t.Errorf("after a Leave: %v, the goodbye's counter is %d", leaves, counter)
			}
		})
	}
}
