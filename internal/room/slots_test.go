package room

import (
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAddedSlots(t *testing.T) {
	s := meeting()
	for _, c := range []struct {
		actor  uint32
		change string
		want   signalpb.Error_Code
		slots  uint32
	}{
		{publisher, `grow_slots {video_slots: 65}`, limit, 2},
		{publisher, `grow_slots {video_slots: 3 audio_slots: 33}`, limit, 2},
		{guest, `grow_slots {video_slots: 3}`, forbidden, 2},
		{admin, `grow_slots {video_slots: 3}`, invalid, 2},
		{publisher, `grow_slots {video_slots: 3 audio_slots: 1}`, accepted, 4},
		{publisher, `grow_slots {video_slots: 1}`, accepted, 4},
		{publisher, `grow_slots {video_slots: 64}`, accepted, 65},
		{publisher, `subscribe {slot: 2 track: 4}`, accepted, 65},
		{publisher, `subscribe {slot: 3 track: 4}`, invalid, 65},
		{publisher, `subscribe {slot: 3 track: 5}`, accepted, 65},
		{publisher, `subscribe {slot: 64 track: 5}`, invalid, 65},
		{publisher, `subscribe {slot: 64 track: 4}`, accepted, 65},
		{publisher, `subscribe {slot: 65 track: 4}`, invalid, 65},
	} {
		if got := ask(s, c.actor, parse(c.change)); got != c.want || slotsOf(s.Member(publisher)) != c.slots {
			t.Errorf("%+v: got %v, and %d slots", c, got, slotsOf(s.Member(publisher)))
		}
	}
}
