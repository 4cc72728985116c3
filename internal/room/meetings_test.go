package room

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func viaSnapshot(s *State) *State {
	return replay(&logpb.Log{Snapshot: must(proto.Marshal(s.Snapshot())), SnapshotPosition: s.Position()})
}

func TestANewEraEndsTheMeetingAndKeepsWhatTheAppDecided(t *testing.T) {
	s := meeting()
	s.Claim(&logpb.Claim{Epoch: 7})
	ask(s, admin, parse(`metadata {value: "agenda"}`))
	removal := s.Command(&clusterpb.Command{Identity: "guest", Change: parse(`leave {}`)})
	removal.TimeUs = 1
	s.Add(removal)

	s.Claim(&logpb.Claim{Epoch: 1<<32 + 1, PreviousEpoch: 7})
	s.Claim(&logpb.Claim{Epoch: 1<<32 + 2}) // The first owner of the era logs nothing.
	s = viaSnapshot(s)
	if !s.Interrupted() || s.Size() != 0 || len(s.Tracks()) != 0 {
		t.Fatalf("in a new era the room is %v", s.Snapshot())
	}
	s.Add(End(signalpb.End_REASON_STORE_RESET))
	start := s.Start("w1")
	start.TimeUs = 2
	s.Add(start)
	s = viaSnapshot(s)
	if s.Interrupted() || !s.Continues() || !s.MeetingID().Follows(7) || s.Roster().Metadata != "agenda" {
		t.Errorf("the next meeting is %v", s.Snapshot())
	}
	if join(s, "guest", 7, nil) != forbidden || join(s, "publisher", 8, nil) != accepted {
		t.Error("everybody should get back in, but for the one who was removed")
	}
}

func TestEpochsAreCountedBackAcrossANewEra(t *testing.T) {
	claim := &logpb.Claim{Epoch: 1 << 32, PreviousEpoch: 8}
	log := &logpb.Log{Claim: claim, Records: []*logpb.Record{{}, {Claim: &logpb.Claim{Epoch: 8}}, {}, {Claim: claim}, {}}}
	if got := epochs.Epochs(log); !slices.Equal(got, []uint64{7, 8, 8, 1 << 32, 1 << 32}) {
		t.Errorf("the epochs are %v", got)
	}
}

func TestThePublicLogHasOneMeetingAndNoPrivateText(t *testing.T) {
	log := &logpb.Log{First: 4}
	message := func(text string, to uint32) *logpb.Entry {
		return &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{Topic: text, Data: []byte(text), To: to}}}}
	}
	for _, entry := range []*logpb.Entry{message("earlier", 0), End(0), meeting().Start("w1"), message("private", 3), message("public", 0)} {
		log.Records = append(log.Records, &logpb.Record{Entry: must(proto.Marshal(entry))})
	}
	public := Public(log)
	for text, want := range map[string]bool{"earlier": false, "private": false, "public": true} {
		if bytes.Contains(must(proto.Marshal(public)), []byte(text)) != want {
			t.Errorf("%q should be shown: %v", text, want)
		}
	}
	if public.First != 6 || must(EventOf(7, public.Records[1])).GetMessage().GetTo() != 3 {
		t.Errorf("the public log is %v", public)
	}
}

func TestTheMessageGrant(t *testing.T) {
	for _, c := range []struct {
		grants     *signalpb.Grants
		send, read bool
	}{
		{nil, false, false},
		{&signalpb.Grants{Publish: true}, true, true},
		{&signalpb.Grants{Subscribe: true}, true, true},
		{&signalpb.Grants{Message: new(true)}, true, true},
		{&signalpb.Grants{Subscribe: true, Message: new(false)}, false, true},
		{&signalpb.Grants{Publish: true, Message: new(false)}, false, false},
		{&signalpb.Grants{FullFeed: true}, false, true},
	} {
		if MaySend(c.grants) != c.send || MayRead(c.grants) != c.read {
			t.Errorf("{%v} may send: %v, and read: %v", c.grants, MaySend(c.grants), MayRead(c.grants))
		}
	}
}

func TestCommandsWithoutAKeyDoNotPushOutOneWithAKey(t *testing.T) {
	s, change := meeting(), parse(`message {}`)
	keyed := &clusterpb.Command{Id: 1, Digest: 1, Change: change}
	s.Add(s.Command(keyed))
	for id := range uint64(rememberedCommands + 1) {
		entry := s.Command(&clusterpb.Command{Id: 2 + id, Change: change})
		entry.TimeUs = int64(id) * time.Second.Microseconds()
		s.Add(entry)
	}
	s = viaSnapshot(s)
	if s.Answer(keyed, 0) == nil || len(s.commands.byID) != rememberedCommands+1 {
		t.Errorf("of %d commands, the one with a key is answered with %v", len(s.commands.byID), s.Answer(keyed, 0))
	}
}

func TestOnlyTheRefusalThatDependsOnItsDateTellsARepeatThatItIsUndated(t *testing.T) {
	s, now := meeting(), 1000*UndatedAge.Microseconds()
	s.timeline = &logpb.Timeline{Started: &logpb.Moment{TimeUs: now}}
	for _, c := range []struct {
		change string
		age    time.Duration
		want   signalpb.Error_Code
	}{
		{`end {}`, time.Hour, signalpb.Error_CODE_NOT_FOUND},
		{`end {}`, UndatedAge, signalpb.Error_CODE_CONFLICT},
		{`readmit {identity: "never removed"}`, UndatedAge, signalpb.Error_CODE_NOT_FOUND},
	} {
		entry := s.Command(&clusterpb.Command{Id: 1, Digest: 1, Change: parse(c.change), FirstTriedUs: now - c.age.Microseconds()})
		if got := entry.Event.GetRejected(); got.GetCode() != c.want {
			t.Errorf("%s, first tried %v before the meeting, gets %v", c.change, c.age, got)
		}
	}
}

func TestRemovalsAreBounded(t *testing.T) {
	s := meeting()
	for i := range joining.MaxRemovals {
		s.ApplyRemoval(fmt.Sprint(i), &logpb.Credentials{}, 1)
	}
	remove := parse(`leave {participant: 3}`)
	if ask(s, moderator, remove) != limit || ask(s, moderator, parse(`readmit {identity: "0"}`)) != accepted || ask(s, moderator, remove) != accepted {
		t.Error("at the limit, a removal should need somebody readmitted")
	}
}
