package room

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// callAt decides an admin call as an owner does, and returns its outcome. A key of 0 is none.
func callAt(s *State, now time.Duration, id, key uint64, change string) *signalpb.Event {
	s.MeasureWith(func() Space { return Space{Now: now, Refused: func(*signalpb.Error) {}} })
	command := &clusterpb.Command{Id: id, Digest: key, Change: parse(change), Attempt: 1<<40 + s.Position()}
	if answer := s.Answer(command, now); answer != nil {
		return answer
	}
	entry := s.Decide(command, func([]*logpb.Entry) {})[0]
	entry.TimeUs = now.Microseconds()
	s.Add(entry)
	return entry.Event
}

// fillKeys makes keyed calls until one is told to try later, and returns its key.
func fillKeys(t *testing.T, s *State, change string) (refused uint64) {
	t.Helper()
	for key := uint64(1); key < 200_000; key++ {
		if callAt(s, time.Second, key, key, change).GetRejected().GetRetryAfterMs() > 0 {
			return key
		}
	}
	t.Fatal("no keyed call is ever refused")
	return 0
}

func TestAKeyedCallIsRefusedRatherThanAnotherKeyForgotten(t *testing.T) {
	for roomVersion, atLeast := range map[uint32]uint64{Version: 90_000, version.Previous: 90_000} {
		s := replay(nil)
		s.Add(Open(roomVersion))
		refused := fillKeys(t, s, `message {}`)
		if refused < atLeast {
			t.Errorf("version %d takes only %d keys", roomVersion, refused)
		}
		s = viaSnapshot(s)
		if callAt(s, time.Hour, 1<<30, 0, `message {}`).GetMessage() == nil {
			t.Errorf("version %d refuses a call without a key", roomVersion)
		}
		if callAt(s, time.Hour, 1<<31, 1, `end {}`).GetEnded() == nil {
			t.Errorf("version %d refuses a keyed end", roomVersion)
		}
		last := s.Position()
		for key := uint64(1); key < refused; key += 97 {
			callAt(s, time.Hour+appRepeats-1, key, key, `message {}`)
			if s.Position() != last {
				t.Fatalf("version %d decides key %d again", roomVersion, key)
			}
		}
		s.Add(s.Start("w"))
		if callAt(s, time.Hour+appRepeats, refused, refused, `message {}`).GetMessage() == nil {
			t.Errorf("version %d still refuses the call once the other keys have lapsed", roomVersion)
		}
	}
}

func TestKeyedCallsThatFindNoMeetingPushOutNoKey(t *testing.T) {
	s := meeting()
	callAt(s, time.Second, 1<<30, 1, `end {}`)
	fillKeys(t, s, `message {}`)
	s.Add(s.Start("w"))
	callAt(s, time.Minute, 1<<30, 1, `end {}`)
	if s.Ended() {
		t.Error("the repeat of an end has ended the next meeting")
	}
	if callAt(s, time.Second+appRepeats, 1<<31, 1, `message {}`).GetMessage() == nil || len(s.commands.keyed) != 1 {
		t.Errorf("once they have lapsed, the next meeting has %d keys", len(s.commands.keyed))
	}
}

func TestACommandIsRememberedForAsLongAsItsGatewayRepeatsIt(t *testing.T) {
	s, id := meeting(), uint64(1000)
	for ; s.TakesCommands(time.Second) && id < 2*maxCommands; id++ {
		callAt(s, time.Second, id, 0, `message {}`)
	}
	last := s.Position()
	callAt(s, gatewayRepeats, 1000, 0, `message {}`)
	if s.Position() != last || s.TakesCommands(gatewayRepeats) {
		t.Errorf("after %d others, the first is decided again, or more are taken", id-1000)
	}
	if !s.TakesCommands(time.Second + gatewayRepeats) {
		t.Fatal("commands wait for good")
	}
	callAt(s, time.Second+gatewayRepeats, id, 0, `message {}`)
	if len(s.commands.byID) != rememberedCommands {
		t.Errorf("%d old commands are kept", len(s.commands.byID))
	}
}
