package room

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// orders makes an admin call about an identity, and returns its event.
func (s *stage) orders(identity string, want signalpb.Error_Code, change string) *signalpb.Event {
	s.Helper()
	entry := s.Command(&clusterpb.Command{Id: s.Position(), Identity: identity, Change: parse(change)})
	if got := entry.Event.GetRejected(); got.GetCode() != want {
		s.Fatalf("%s for %s got %v, want %v", change, identity, got, want)
	}
	s.add(entry)
	s.add(s.OwedAfter(entry.Event)...)
	return entry.Event
}

func (s *stage) grantsOf(id uint32) *signalpb.Grants { return s.Member(id).Credentials.Grants }

func TestSteppingOutEscapesNoRemoval(t *testing.T) {
	for name, remove := range map[string]func(*stage){
		"the admin API's": func(s *stage) { s.orders("eve", accepted, `leave {}`) },
		"a denial":        func(s *stage) { s.asks(moderator, accepted, `admit {identity: "eve" deny: true}`) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			issued := s.nowUs
			s.joinsWith("eve", "wait: true", issued, accepted)
			s.add(joining.GuestLeft(s.Guest("eve").Guest))
			remove(s)
			s.joinsWith("eve", speaks, issued, forbidden)
		})
	}
}

func TestAModeratorsDecisionFindsSomebodyByAnEarlierID(t *testing.T) {
	for name, dodge := range map[string]func(*stage, uint32){
		"leaves":        func(s *stage, eve uint32) { s.asks(eve, accepted, `leave {}`) },
		"reloads twice": func(s *stage, _ uint32) { s.joins("eve", speaks, accepted); s.joins("eve", speaks, accepted) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			issued := s.nowUs
			eve := s.joinsWith("eve", speaks, issued, accepted)
			dodge(s, eve)
			s.asks(publisher, notFound, `leave {participant: %d}`, eve)
			s.asks(moderator, accepted, `grants {participant: %d publish: false}`, eve)
			eve = s.joins("eve", speaks, accepted)
			s.expect(!s.grantsOf(eve).Publish, "the demotion to hold")
			dodge(s, eve)
			spare := s.nowUs
			s.asks(moderator, accepted, `leave {participant: %d}`, eve)
			s.expect(s.Identified("eve") == nil, "her out")
			s.joinsWith("eve", speaks, spare, forbidden)
		})
	}
}

func TestAModeratorCannotBarByGuessing(t *testing.T) {
	s := newStage(t)
	bot := s.joins("bot", watches, accepted)
	s.asks(moderator, notFound, `admit {identity: "bot" deny: true}`)
	s.asks(bot, accepted, `leave {}`)
	s.asks(moderator, notFound, `leave {participant: %d}`, bot)
}

func TestASecondRemovalBarsTheTokensSinceTheFirst(t *testing.T) {
	s := newStage(t)
	s.joins("eve", speaks, accepted)
	s.orders("eve", accepted, `leave {}`)
	s.nowUs += 5e6
	second := s.nowUs
	s.orders("eve", accepted, `leave {}`)
	s.joinsWith("eve", speaks, second, forbidden)
}

func TestARemovalEndsBothAHiddenSessionAndAWait(t *testing.T) {
	for _, call := range [][2]string{{"eve", `leave {}`}, {"", `admit {identity: "eve" deny: true}`}} {
		s := newStage(t)
		s.joins("eve", watches, accepted)
		s.joins("eve", "wait: true", accepted)
		s.orders(call[0], accepted, call[1])
		s.expect(s.Identified("eve") == nil && s.Guest("eve") == nil, "her out after "+call[1])
	}
}

func TestTheGrantsOfSomebodyWhoIsAbsentCanBeChanged(t *testing.T) {
	for name, goes := range map[string]func(*stage){
		"left":      func(s *stage) { s.asks(s.joins("eve", speaks, accepted), accepted, `leave {}`) },
		"long gone": func(s *stage) { s.asks(s.joins("eve", speaks, accepted), accepted, `leave {}`); s.churn() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			goes(s)
			s.expect(!AudienceOf(s.orders("eve", accepted, `grants {publish: false}`)).Everybody, "an event that others are not sent")
			eve := s.joins("eve", speaks, accepted)
			s.expect(!s.grantsOf(eve).Publish && s.grantsOf(eve).Subscribe, "the change to hold against a new token of the same grants")
			s.asks(eve, accepted, `leave {}`)
			s.orders("eve", accepted, `grants {publish: true}`)
			s.expect(s.grantsOf(s.joins("eve", speaks, accepted)).Publish, "the grant back")
			s.orders("nobody", notFound, `grants {publish: true}`)
		})
	}
}

func TestAChangeOfAGuestsGrantsDoesNotAdmitHer(t *testing.T) {
	s := newStage(t)
	s.joins("eve", speaks+" wait: true", accepted)
	s.orders("eve", accepted, `grants {publish: false}`)
	s.expect(s.joins("eve", speaks+" wait: true", accepted) == 0, "her still waiting")
	s.asks(moderator, accepted, `admit {identity: "eve"}`)
	s.expect(!s.grantsOf(s.joins("eve", speaks+" wait: true", accepted)).Publish, "the change to hold")
}

func TestAHiddenViewersGrantsCanBeTakenUnannounced(t *testing.T) {
	s := newStage(t)
	troll := s.joins("troll", watches, accepted)
	audience := AudienceOf(s.orders("troll", accepted, `grants {message: false}`))
	s.expect(!audience.Everybody && audience.Other == troll && len(s.Roster().Participants) == 3, "only her told")
	s.asks(troll, forbidden, `message {topic: "spam"}`)
}

func TestARemovalBarsEveryUndatedTokenWhileItHolds(t *testing.T) {
	s := newStage(t)
	s.joinsWith("eve", speaks, 0, accepted)
	s.orders("eve", accepted, `leave {}`)
	for _, want := range []signalpb.Error_Code{forbidden, accepted} {
		s.add(End(signalpb.End_REASON_REQUESTED))
		s.nowUs += (13 * time.Hour).Microseconds()
		s.add(s.Start("w1"))
		s.joinsWith("eve", speaks, 0, want)
	}
}

func TestAModeratorCannotWidenHerOwnGrants(t *testing.T) {
	s := newStage(t)
	usher := s.joins("usher", "moderate: true message: false camera: false", accepted)
	for _, grant := range []string{"publish", "subscribe", "message", "camera", "hidden"} {
		s.asks(usher, forbidden, `grants {%s: true}`, grant)
		s.asks(usher, forbidden, `grants {participant: %d %s: true}`, usher, grant)
	}
	again := s.joins("usher", "moderate: true", accepted)
	s.asks(again, notFound, `grants {participant: %d subscribe: true}`, usher)
	s.asks(again, accepted, `grants {screen: false moderate: true}`)
}

func TestAViewerWhoIsShownWhileSheReloadsPassesTheLock(t *testing.T) {
	s := newStage(t)
	s.asks(admin, accepted, `policy {locked: true}`)
	s.asks(s.joins("ada", watches, accepted), accepted, `leave {}`)
	s.Member(s.joins("bob", watches, accepted)).Credentials.Transport.FollowsMoves = true
	for _, identity := range []string{"ada", "bob"} {
		s.orders(identity, accepted, `grants {hidden: false}`)
		s.expect(!s.grantsOf(s.joins(identity, watches, accepted)).Hidden, identity+" on stage")
	}
}

func TestAnEarlierIDShowsNobodyWhoIsHidden(t *testing.T) {
	s := newStage(t)
	boss := s.joins("boss", speaks, accepted)
	s.asks(boss, accepted, `leave {}`)
	s.asks(moderator, notFound, `grants {participant: %d hidden: false}`, boss)
	s.Member(s.joins("boss", watches, accepted)).Credentials.Transport.FollowsMoves = true
	s.asks(moderator, notFound, `grants {participant: %d hidden: false}`, boss)
}

func TestTheDoorGoesByAGuestsChangedGrants(t *testing.T) {
	s := newStage(t)
	s.asks(admin, accepted, `policy {max_participants: 3}`)
	s.joins("eve", "moderate: true wait: true", accepted)
	s.orders("eve", accepted, `grants {moderate: false}`)
	s.asks(admin, limit, `admit {identity: "eve"}`)
	s.orders("eve", accepted, `grants {hidden: true}`)
	s.asks(admin, accepted, `admit {identity: "eve"}`)
}

func TestAChangeHoldsForBothPagesOfAGuestWhoAlsoWatches(t *testing.T) {
	s := newStage(t)
	both := func() {
		s.joins("eve", watches, accepted)
		s.joins("eve", speaks+" wait: true", accepted)
	}
	both()
	s.orders("eve", accepted, `grants {microphone: false}`)
	s.orders("eve", accepted, `grants {camera: false}`)
	both()
	s.asks(admin, accepted, `admit {identity: "eve"}`)
	s.asks(s.joins("eve", speaks+" wait: true", accepted), forbidden, publishMicrophone, false)
}

func TestARemovalDoesNotForgetTheGrantsOfHerToken(t *testing.T) {
	s := newStage(t)
	s.joins("eve", speaks, accepted)
	s.orders("eve", accepted, `grants {camera: false}`)
	s.orders("eve", accepted, `leave {}`)
	s.expect(s.orders("eve", accepted, `grants {moderate: true}`).GetGranted().Grants.GetPublish(), "all of her grants in the answer")
	s.expect(!s.grantsOf(s.joins("eve", "subscribe: true", accepted)).Moderate, "a newer token with other grants to decide")
}
