package room

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// inNextEra returns the meeting that continues another, at a time.
func inNextEra(s *State, now time.Duration) *State {
	s.Claim(&logpb.Claim{Epoch: uint64(epochs.FirstEpoch(s.Epoch().Generation()+1)) + 1, PreviousEpoch: max(uint64(s.Epoch()), 1)})
	s = viaSnapshot(s)
	for _, entry := range []*logpb.Entry{End(signalpb.End_REASON_STORE_RESET), s.Start("w1")} {
		entry.TimeUs = now.Microseconds()
		s.Add(entry)
	}
	return viaSnapshot(s)
}

func TestANewEraKeepsSeatsForAWhile(t *testing.T) {
	s := meeting()
	ask(s, admin, parse(`policy {max_participants: 2}`))
	s = inNextEra(s, 1)
	if code := join(s, "newcomer", 10, nil); code != limit {
		t.Errorf("a newcomer who is first gets %v", code)
	}
	if join(s, "moderator", 11, &signalpb.Grants{Moderate: true}) != accepted || join(s, "publisher", 12, nil) != accepted || join(s, "guest", 13, nil) != accepted {
		t.Error("somebody who was in the meeting is refused")
	}
	s = inNextEra(s, 2)
	s.Add(s.LapsePlaces())
	if code := join(s, "newcomer", 10, nil); code != accepted || s.LapsePlaces() != nil {
		t.Errorf("once the seats have lapsed, a newcomer gets %v", code)
	}
}

func TestAGuestOfALockedRoomWaitsAgainInANewEra(t *testing.T) {
	s := meeting()
	ask(s, admin, parse(`policy {waiting_room: true}`))
	join(s, "ada", 10, nil)
	ask(s, admin, parse(`policy {locked: true}`))
	s = inNextEra(s, 1)
	if code := join(s, "ada", 11, nil); code != accepted || s.Size() != 0 || len(s.Guests()) != 1 {
		t.Errorf("she gets %v, and the guests are %v", code, s.Guests())
	}
	if code := join(s, "newcomer", 12, nil); code != forbidden {
		t.Errorf("a newcomer gets %v", code)
	}
}

func TestAGuestWhoIsCarriedOverIsLateOnlyOnceThatMeetingHasEnded(t *testing.T) {
	s := inNextEra(meeting(), time.Hour)
	carried := &clusterpb.Admission{Participant: &signalpb.Participant{Identity: "ada"}, AskedUs: 1, CarriedOver: true}
	if late := s.Late(secretOf(10), 0, carried); late != nil {
		t.Errorf("in the meeting that continues hers she gets %v", late)
	}
	s.Add(End(signalpb.End_REASON_REQUESTED))
	if late := s.Late(secretOf(10), 0, carried); late.GetCode() != signalpb.Error_CODE_GONE {
		t.Errorf("after its end she gets %v", late)
	}
}

func TestANewEraGivesOutNoIDThatItMayHaveLost(t *testing.T) {
	s := meeting()
	restored := viaSnapshot(s)
	join(s, "carol", 10, nil)
	restored = inNextEra(restored, 1)
	join(restored, "mallory", 11, nil)
	if id := restored.Holder(secretOf(11)); id <= s.Holder(secretOf(10)) {
		t.Errorf("Mallory has the id %d", id)
	}
}

func TestAMuteHoldsInANewEra(t *testing.T) {
	s := meeting()
	s.members[publisher].Credentials.ExpiresUs = 1
	ask(s, moderator, parse(`mute {track: 5 muted: true}`))
	s = inNextEra(s, 1)
	join(s, "publisher", 10, &signalpb.Grants{Publish: true})
	ask(s, s.Holder(secretOf(10)), parse(`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "a" layers {}}`))
	if owed := s.Owed(); len(owed) != 1 || !owed[0].Event.GetMuted().GetMuted() {
		t.Errorf("her microphone is followed by %v", owed)
	}
}
