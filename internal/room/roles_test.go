package room

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// stage is a meeting whose entries get the time, and which is reloaded from a snapshot before each step.
type stage struct {
	*testing.T
	*State
	nowUs   int64
	secrets int
}

func newStage(t *testing.T) *stage { return &stage{T: t, State: meeting(), nowUs: 1e6, secrets: 10} }

func (s *stage) add(entries ...*logpb.Entry) {
	for _, entry := range entries {
		s.nowUs++
		if NeedsTime(entry) {
			entry.TimeUs = s.nowUs
		}
		s.Add(entry)
	}
	s.State = replay(&logpb.Log{Snapshot: must(proto.Marshal(s.Snapshot())), SnapshotPosition: s.Position()})
}

func (s *stage) asks(actor uint32, want signalpb.Error_Code, change string, args ...any) {
	s.Helper()
	wish := parse(fmt.Sprintf(change, args...))
	entry := s.Command(&clusterpb.Command{Id: s.Position(), Change: wish})
	if actor != admin {
		entry = s.Request(actor, s.Member(actor).Counter+1, wish)
	}
	if got := entry.Event.GetRejected(); got.GetCode() != want {
		s.Fatalf("%v got %v, want %v", wish, got, want)
	}
	s.add(entry)
	s.add(s.Owed()...)
}

// joins uses a token that was issued just now, and returns the new id, or 0.
func (s *stage) joins(identity, grants string, want signalpb.Error_Code) uint32 {
	s.Helper()
	return s.joinsWith(identity, grants, s.nowUs+1, want)
}

func (s *stage) joinsWith(identity, grants string, issuedUs int64, want signalpb.Error_Code) uint32 {
	s.Helper()
	admission := &clusterpb.Admission{
		Participant: &signalpb.Participant{Identity: identity}, Grants: &signalpb.Grants{}, Transport: transport(), IssuedUs: issuedUs, ExpiresUs: 1e9,
	}
	admission.Transport.AudioSlots = 1
	if err := prototext.Unmarshal([]byte(grants), admission.Grants); err != nil {
		s.Fatal(err)
	}
	s.secrets++
	entries, refusal := s.Admit(secretOf(s.secrets), admission, 0)
	if refusal.GetCode() != want {
		s.Fatalf("%s got %v, want %v", identity, refusal, want)
	}
	s.add(entries...)
	return s.Holder(secretOf(s.secrets))
}

func (s *stage) expect(ok bool, what string) {
	s.Helper()
	if !ok {
		s.Fatalf("want %s, and the room has %v and the guests %v", what, s.Roster(), s.Guests())
	}
}

const (
	speaks            = "publish: true subscribe: true"
	publishMicrophone = `publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "m" layers {} muted: %v}`
)

func TestOnlyModeratorsChangeGrantsAndTheRosterShowsThem(t *testing.T) {
	s := newStage(t)
	s.asks(guest, forbidden, `grants {publish: true}`)
	s.asks(publisher, forbidden, `grants {participant: %d publish: true}`, guest)
	s.asks(guest, forbidden, publishCamera, "v")
	s.asks(moderator, accepted, `grants {participant: %d publish: true}`, guest)
	s.asks(admin, accepted, `grants {participant: %d moderate: true}`, guest)
	s.asks(guest, accepted, publishCamera, "v")
	s.expect(proto.Equal(s.Roster().Participants[2].Grants, &signalpb.Grants{Publish: true, Moderate: true, Message: new(true)}), "both grants shown")
}

func TestLosingAGrantEndsWhatItAllowed(t *testing.T) {
	s := newStage(t)
	viewer := s.joins("viewer", speaks, accepted)
	s.asks(viewer, accepted, `subscribe {slot: 0 track: 4}`)
	s.asks(viewer, accepted, `publish {source: SOURCE_SCREEN_AUDIO codec: CODEC_OPUS mid: "s" layers {}}`)
	s.asks(moderator, accepted, `grants {participant: %d subscribe: false screen: false}`, viewer)
	s.expect(len(s.Member(viewer).Subscriptions) == 0 && len(s.Tracks()) == 2, "no subscription and no screen")
	s.asks(viewer, forbidden, `subscribe {slot: 0 track: 4}`)
	s.asks(viewer, forbidden, `publish {source: SOURCE_SCREEN codec: CODEC_VP8 mid: "s" layers {} muted: true}`)
	s.asks(moderator, accepted, `grants {participant: %d publish: false}`, publisher)
	s.expect(len(s.Tracks()) == 0, "no tracks")
}

func TestALastingMuteOutlastsUnmutingPublishingAgainAndAReload(t *testing.T) {
	s := newStage(t)
	ada := s.joins("ada", speaks, accepted)
	s.asks(ada, accepted, publishMicrophone, false)
	s.asks(moderator, accepted, `grants {participant: %d microphone: false}`, ada)
	s.expect(s.tracks[ada+1].Muted, "a muted microphone")
	s.asks(ada, forbidden, `mute {track: %d}`, ada+1)
	s.asks(ada, accepted, publishCamera, "v")

	for range 2 {
		s.asks(ada, accepted, `leave {}`)
		ada = s.joins("ada", speaks, accepted)
		s.asks(ada, forbidden, publishMicrophone, false)
	}
	s.asks(ada, accepted, publishMicrophone, true)
	s.asks(moderator, accepted, `grants {participant: %d microphone: true}`, ada)
	s.expect(s.tracks[ada+1].Muted, "nobody unmuted by another")
	s.asks(ada, accepted, `mute {track: %d}`, ada+1)
}

func TestOnlyANewerTokenWithOtherGrantsOrARemovalEndsARole(t *testing.T) {
	s := newStage(t)
	promote := func() {
		s.asks(admin, accepted, `grants {participant: %d moderate: true}`, s.joins("ada", speaks, accepted))
	}
	moderates := func(id uint32) bool { return s.Member(id).Credentials.Grants.Moderate }
	promote()
	s.expect(moderates(s.joinsWith("ada", "subscribe: true", 1, accepted)), "the role kept under an older token")
	s.expect(!moderates(s.joins("ada", "publish: true", accepted)), "the role ended by a new decision")
	promote()
	s.asks(admin, accepted, `leave {participant: %d}`, s.Identified("ada").Participant.Id)
	s.expect(!moderates(s.joins("ada", speaks, accepted)), "the role ended by a removal")
}

func TestGuestsWaitUntilTheyAreAdmitted(t *testing.T) {
	s := newStage(t)
	s.expect(s.joins("ada", "wait: true", accepted) == 0, "a token that makes ada wait")
	s.asks(publisher, forbidden, `policy {waiting_room: true}`)
	s.asks(moderator, accepted, `policy {waiting_room: true}`)
	issued := s.nowUs
	s.expect(s.joinsWith("bob", speaks, issued, accepted)+s.joins("bob", speaks, accepted) == 0 && len(s.Guests()) == 2, "bob waiting, once")
	s.expect(s.joins("host", "moderate: true", accepted) != 0, "a moderator let in")

	s.asks(publisher, forbidden, `admit {identity: "ada"}`)
	s.asks(moderator, notFound, `admit {identity: "eve"}`)
	s.asks(moderator, accepted, `admit {identity: "ada"}`)
	s.asks(admin, accepted, `admit {identity: "bob" deny: true}`)
	s.joinsWith("bob", speaks, issued, forbidden)
	ada := s.joins("ada", "wait: true", accepted)
	s.expect(ada != 0 && len(s.Guests()) == 0, "ada in, and nobody waiting")

	s.asks(ada, accepted, `leave {}`)
	ada = s.joins("ada", "wait: true", accepted)
	s.expect(ada != 0, "no second wait after a reload")
	s.asks(moderator, accepted, `leave {participant: %d}`, ada)
	s.expect(s.joins("ada", "wait: true", accepted) == 0, "a second wait after a removal")
}

func TestALockAndACapKeepOnlyNewcomersOut(t *testing.T) {
	s := newStage(t)
	s.asks(s.joins("ada", speaks, accepted), accepted, `leave {}`)
	s.joins("early", "wait: true", accepted)
	s.asks(moderator, accepted, `policy {locked: true}`)
	s.asks(moderator, accepted, `policy {max_participants: 4}`)
	s.asks(moderator, limit, `policy {max_participants: %d}`, MaxParticipants+1)
	s.joins("bob", speaks, forbidden)
	s.joins("early", "wait: true", accepted)
	s.joins("recorder", "hidden: true", accepted)
	s.joins("ada", speaks, accepted)
	s.joins("ada", speaks, accepted)
	s.asks(moderator, limit, `admit {identity: "early"}`)
	s.asks(moderator, accepted, `policy {locked: false}`)
	s.joins("bob", speaks, limit)
	s.joins("host", "moderate: true", accepted)

	s.asks(moderator, accepted, `policy {locked: true}`)
	s.add(End(signalpb.End_REASON_REQUESTED))
	s.expect(s.Policy() == nil && !s.Occupied(), "nothing that would hold for the next meeting")
}

func TestNothingTellsOthersOfAHiddenParticipant(t *testing.T) {
	s := newStage(t)
	recorder := s.joins("recorder", "hidden: true subscribe: true", accepted)
	s.expect(len(s.Roster().Participants) == 3, "three in the roster")
	s.asks(recorder, invalid, `attributes {values {key: "k" value: "v"}}`)
	s.asks(admin, invalid, `grants {participant: %d publish: true}`, recorder)
	s.asks(moderator, notFound, `leave {participant: %d}`, recorder)
	joined := &signalpb.Event{Actor: recorder, Kind: &signalpb.Event_Joined{Joined: s.Member(recorder).Participant}}
	for _, event := range []*signalpb.Event{joined, s.Dismiss(recorder, signalpb.Leave_REASON_REMOVED).Event} {
		if r := AudienceOf(event); (&Reader{ID: moderator, Grants: &signalpb.Grants{Moderate: true}}).Sees(r, 1) || !(&Reader{ID: recorder}).Sees(r, 1) {
			t.Errorf("%v goes to %+v", event, r)
		}
	}
	for _, id := range []uint32{publisher, moderator, guest} {
		s.asks(id, accepted, `leave {}`)
	}
	s.expect(!s.Occupied(), "a meeting that counts as empty")
}

func TestAudioSlotsTakeOnlyAudio(t *testing.T) {
	s := newStage(t)
	ada := s.joins("ada", speaks, accepted)
	s.asks(ada, accepted, `subscribe {slot: 2 track: 5}`)
	s.asks(ada, invalid, `subscribe {slot: 2 track: 4}`)
	s.asks(ada, invalid, `subscribe {slot: 3 track: 5}`)
	s.asks(ada, accepted, `reconnect {fingerprint: %q video_slots: 3}`, transport().Fingerprint)
	s.expect(len(s.Member(ada).Subscriptions) == 0, "no audio in what is now a video slot")
}

func TestARemovalAllowsForAnAppClockThatRunsAhead(t *testing.T) {
	const ahead = 20e6
	s := newStage(t)
	eve := s.joinsWith("eve", speaks, s.nowUs+ahead, accepted)
	s.nowUs += 5e6
	spare := s.nowUs + ahead - 1000
	s.asks(admin, accepted, `leave {participant: %d}`, eve)
	s.joinsWith("eve", speaks, spare, forbidden)
	s.joinsWith("eve", speaks, s.nowUs+ahead+time.Second.Microseconds()-1000, forbidden)
	s.joinsWith("eve", speaks, s.nowUs+ahead+time.Second.Microseconds()+1, accepted)
	s.expect(slices.Contains(s.Removed(), "eve"), "the removal kept for older tokens")
}

func TestAChangeOfGrantsLooksOnlyAtItsSubjectsTracks(t *testing.T) {
	s := meeting()
	ask(s, admin, parse(`grants {participant: 1 microphone: false}`))
	about := func(id uint32) int {
		return len(s.OwedAfter(&signalpb.Event{Kind: &signalpb.Event_Granted{Granted: &signalpb.Granted{Participant: id}}}))
	}
	if about(publisher) != 1 || about(guest) != 0 {
		t.Errorf("the publisher owes %d, and another %d", about(publisher), about(guest))
	}
}

func TestSomebodyWhoCameBackAfterARemovalCanBeRemovedLongAfterSheLeft(t *testing.T) {
	s := meeting()
	s.ApplyRemoval("eve", &logpb.Credentials{}, 1)
	snapshot := s.Snapshot()
	snapshot.Attended = []uint64{joining.HashStart(joining.HashSecret([]byte("eve")))}
	s = Restore(snapshot)
	if outcome := s.decideAbsent("eve", parse(`leave {}`)).Event; outcome.GetBarred() == nil {
		t.Errorf("her removal gets %v", outcome)
	}
}
