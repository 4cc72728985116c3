package room

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const watches = "hidden: true subscribe: true"

func TestAHiddenSessionDoesNotPassTheDoor(t *testing.T) {
	for name, then := range map[string]func(*stage, uint32){
		"still there": func(*stage, uint32) {},
		"left":        func(s *stage, eve uint32) { s.asks(eve, accepted, `leave {}`) },
		"timed out":   func(s *stage, eve uint32) { s.add(s.Dismiss(eve, signalpb.Leave_REASON_TIMED_OUT)) },
		"a new era":   func(s *stage, _ uint32) { s.State = inNextEra(s.State, 1) },
		"long gone":   func(s *stage, eve uint32) { s.asks(eve, accepted, `leave {}`); s.churn() },
		"turned back": func(s *stage, eve uint32) { s.follows(eve, `move {to: "b" identities: "eve"}`) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.asks(admin, accepted, `policy {locked: true}`)
			then(s, s.joins("eve", watches, accepted))
			s.joins("eve", speaks, forbidden)
			s.asks(admin, accepted, `policy {locked: false}`)
			s.expect(s.joins("eve", speaks+" wait: true", accepted) == 0, "a wait for the grant")
			s.asks(admin, accepted, `policy {waiting_room: true}`)
			s.expect(s.joins("eve", speaks, accepted) == 0, "a wait for the policy")
			s.asks(admin, accepted, `admit {identity: "eve"}`)
			s.expect(s.joins("eve", speaks, accepted) != 0, "her in, once she is admitted")
		})
	}
}

// churn has so many people come and go that those who left before are archived.
func (s *stage) churn() {
	for i := range 1100 {
		join(s.State, fmt.Sprint("passer ", i), 1e6+i, &signalpb.Grants{Moderate: true})
		s.Add(s.Dismiss(s.lastID, signalpb.Leave_REASON_LEFT))
	}
	s.add()
}

// follows has the admin API move a participant, who then joins this room with her transfer token.
func (s *stage) follows(id uint32, change string, args ...any) {
	s.Helper()
	held := s.Member(id).Credentials
	held.Transport.FollowsMoves = true
	s.asks(admin, accepted, change, args...)
	admission := joining.AdmissionBy(s.TransferTokenFor(held.SecretHash))
	admission.Transport, admission.TransferToken.From = transport(), admission.TransferToken.To
	s.secrets++
	entries, refusal := s.Admit(secretOf(s.secrets), admission, 0)
	s.add(entries...)
	s.expect(s.Holder(secretOf(s.secrets)) != 0, fmt.Sprint("her in with her pass, and not ", refusal))
}

func TestAHiddenSessionKeepsAnEarlierAdmission(t *testing.T) {
	s := newStage(t)
	s.joins("ada", speaks, accepted)
	s.joins("bot", watches+" wait: true", accepted)
	s.asks(admin, accepted, `admit {identity: "bot"}`)
	s.asks(admin, accepted, `policy {locked: true}`)
	for range 2 {
		s.asks(s.joins("ada", watches, accepted), accepted, `leave {}`)
		s.expect(s.joins("bot", watches+" wait: true", accepted) != 0, "no second wait")
	}
	s.expect(s.joins("ada", speaks, accepted) != 0, "her back in the locked meeting")
}

func TestAHiddenParticipantHasNoSeat(t *testing.T) {
	s := newStage(t)
	s.asks(admin, accepted, `policy {max_participants: 3}`)
	s.joins("eve", watches, accepted)
	s.joins("eve", speaks, limit)
}

func TestAGuestNeedsOnlyTheSeatThatSheWouldTake(t *testing.T) {
	s := newStage(t)
	s.asks(admin, accepted, `policy {max_participants: 4}`)
	admit := func(identity, grants string) {
		s.joins(identity, grants+" wait: true", accepted)
		s.asks(admin, accepted, `admit {identity: %q}`, identity)
	}
	admit("bot", watches)
	s.joins("ada", speaks, accepted)
	s.joins("bot", speaks, limit)
	admit("second bot", watches)
	admit("chair", "moderate: true")
}

func TestAViewerWhoIsShownHoldsHerSeatUntilSheJoins(t *testing.T) {
	s := newStage(t)
	s.asks(admin, accepted, `policy {max_participants: 4}`)
	for i, want := range []signalpb.Error_Code{accepted, limit} {
		viewer := s.joins(fmt.Sprint("viewer ", i), watches, accepted)
		s.Member(viewer).Credentials.Transport.FollowsMoves = true
		s.asks(admin, want, `grants {participant: %d hidden: false}`, viewer)
	}
	s.joins("ada", speaks, limit)
}
