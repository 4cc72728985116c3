package forward

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// browser is a microphone whose RTP clock stands still while it sends nothing.
type browser struct {
	*bench
	timestamp uint32
	requests  uint64
	recorded  [][]byte
}

func (b *browser) mute(muted bool) {
	const track = 3
	b.requests++
	b.state.Add(b.state.Request(1, 100+b.requests, &signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: track, Muted: muted}}}))
	b.room.Mute(track, muted)
}

// speak returns how many packets were not forwarded. The log hears of none.
func (b *browser) speak(length time.Duration) (lost int) {
	for end := b.now + length; b.now < end; b.now += frame {
		b.timestamp += audioRate.ticks(frame)
		packet := b.plain(microphone)
		binary.BigEndian.PutUint32(packet[4:], b.timestamp)
		datagram := must(b.seal.EncryptRTP(nil, packet, nil))
		b.recorded = append(b.recorded, datagram)
		if !b.forwards(datagram) {
			lost++
		}
	}
	return lost
}

func newMutedBrowser(t *testing.T) *browser {
	b := &browser{bench: newBench(t)}
	for range 4 {
		b.speak(time.Second / 2)
		b.wait(0)
	}
	b.mute(true)
	b.wait(time.Second / 2)
	return b
}

func TestABrowserThatWasMutedThroughACrashIsHeardAtOnce(t *testing.T) {
	const crash, drain = logpb.Claim_CAUSE_FAILED, logpb.Claim_CAUSE_DRAINED
	for name, causes := range map[string][]logpb.Claim_Cause{
		"a crash": {crash}, "two": {crash, crash}, "and a drain": {crash, drain}, "after a drain": {drain, crash},
	} {
		t.Run(name, func(t *testing.T) {
			b := newMutedBrowser(t)
			for _, cause := range causes {
				b.wait(5 * time.Second)
				b.handOff(cause)
			}
			b.wait(3 * time.Second)
			b.mute(false)
			if i := slices.IndexFunc(b.recorded, b.forwards); i >= 0 {
				t.Errorf("packet %d is forwarded twice", i)
			}
			if lost := b.speak(time.Second); lost > 0 || b.members[0].NeedsKeys(b.now) {
				t.Errorf("%d packets are lost, and it needs keys: %v", lost, b.members[0].NeedsKeys(b.now))
			}
		})
	}
}

// Released SDKs stop the clock. What she sends then can be the same bytes, at the same times, as a replay.
func TestABrowserWhoseClockStoppedIsHeardAfterAnUnmuteJustBeforeACrash(t *testing.T) {
	knownbug.Expect(t, "it needs keys: true")
	b := newMutedBrowser(t)
	b.wait(5 * time.Second)
	b.mute(false)
	b.speak(10 * frame)
	b.handOff(logpb.Claim_CAUSE_FAILED)
	if lost := b.speak(time.Second); lost > 1 {
		t.Errorf("%d packets are lost, and it needs keys: %v", lost, b.members[0].NeedsKeys(b.now))
	}
}

// The log has not heard of it, and to wait for that would hold up every first word, and any in a store outage.
func TestAStreamThatBeganJustBeforeACrashIsNotPlayedAgain(t *testing.T) {
	knownbug.Expect(t, "forwarded twice")
	b := &browser{bench: newBench(t)}
	b.speak(10 * frame)
	b.handOff(logpb.Claim_CAUSE_FAILED)
	if i := slices.IndexFunc(b.recorded, b.forwards); i >= 0 {
		t.Errorf("packet %d is forwarded twice", i)
	}
}

func TestAStreamThatTheLogMissedIsNotPlayedAgainAfterALivePacket(t *testing.T) {
	const undeclared = 0x100
	for name, c := range map[string]struct{ missed, live uint32 }{
		"of another stream":           {camera, microphone},
		"of its own":                  {camera, camera},
		"though its SSRC was unknown": {undeclared, microphone},
		"of its own, and unknown":     {undeclared, undeclared},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.talk(time.Second, microphone)
			recorded := [][]byte{b.next(c.missed), b.next(c.missed)}
			if !b.forwards(recorded[0]) || !b.forwards(recorded[1]) {
				t.Fatal("a live packet is refused")
			}
			b.handOff(logpb.Claim_CAUSE_FAILED)
			b.wait(frame)
			b.talk(frame, c.live)
			if i := slices.IndexFunc(recorded, b.forwards); i >= 0 {
				t.Errorf("packet %d is forwarded twice", i)
			}
			b.talk(frame, c.missed)
		})
	}
}

func TestANewStreamIsHeardAfterACrashAndALongLoss(t *testing.T) {
	for name, live := range map[string][]uint32{"at once beside a live one": {microphone}, "alone, under new keys": nil} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.talk(time.Second, microphone)
			b.handOff(logpb.Claim_CAUSE_FAILED)
			b.wait(frame)
			b.talk(time.Second, microphone)
			b.sequences[0] += 33_500
			b.talk(time.Second, live...)
			lost := 0
			for ; lost < 40 && !b.forwards(b.next(camera)); lost++ {
				b.wait(frame)
			}
			if lost > 0 && live != nil || lost > 0 != b.members[0].NeedsKeys(b.now) {
				t.Errorf("%d packets are lost, and it needs keys: %v", lost, b.members[0].NeedsKeys(b.now))
			}
		})
	}
}

func TestAnUnmuteTooShortForAPacketDoesNotSpoilTheNextCrash(t *testing.T) {
	b := newMutedBrowser(t)
	b.handOff(logpb.Claim_CAUSE_FAILED)
	b.mute(false)
	b.mute(true)
	b.wait(time.Second)
	b.handOff(logpb.Claim_CAUSE_FAILED)
	b.wait(time.Second)
	b.mute(false)
	if i := slices.IndexFunc(b.recorded, b.forwards); i >= 0 {
		t.Errorf("packet %d is forwarded twice", i)
	}
	if lost := b.speak(time.Second); lost > 0 {
		t.Errorf("%d packets are lost", lost)
	}
}

func TestAWordBetweenTwoMutesIsNotPlayedAgain(t *testing.T) {
	for name, before := range map[string]func(*browser){
		"that the log has not heard of": func(*browser) {},
		"just before a drain": func(b *browser) {
			b.handOff(logpb.Claim_CAUSE_DRAINED)
			b.wait(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newMutedBrowser(t)
			b.mute(false)
			b.speak(10 * frame)
			b.mute(true)
			before(b)
			b.handOff(logpb.Claim_CAUSE_FAILED)
			b.wait(time.Second)
			b.mute(false)
			if i := slices.IndexFunc(b.recorded, b.forwards); i >= 0 {
				t.Errorf("packet %d is forwarded twice", i)
			}
		})
	}
}

// Its index is still free in the replay window, and a mute ends the run that knew of it.
func TestAFrameThatWasRecoveredIsNotForwardedAgainAfterAMute(t *testing.T) {
	b := &browser{bench: newBench(t)}
	b.speak(10 * frame)
	late := b.next(microphone)
	b.sequences[microphone]--
	b.forwards(must(b.seal.EncryptRTP(nil, b.redundant(), nil)))
	b.mute(true)
	b.mute(false)
	if b.forwards(late) {
		t.Error("the frame is forwarded twice")
	}
	if lost := b.speak(10 * frame); lost > 0 {
		t.Errorf("%d packets are lost", lost)
	}
}

func TestAStreamThatBeginsOrResumesIsLoggedAtOnce(t *testing.T) {
	for name, before := range map[string]func(*browser){
		"begins": func(*browser) {},
		"resumes": func(b *browser) {
			b.speak(time.Second)
			b.wait(0)
			b.wait(2 * time.Second)
			b.wait(20 * time.Second)
			b.room.TakeOverdue()
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := &browser{bench: newBench(t)}
			before(b)
			b.speak(frame)
			if !b.room.TakeOverdue() {
				t.Fatal("it waits for the next checkpoint")
			}
			b.state.Add(&logpb.Entry{Detail: &logpb.Entry_Checkpoint{Checkpoint: b.room.OverdueCheckpoint(b.now)}})
			b.speak(10 * frame)
			if b.room.TakeOverdue() {
				t.Error("it asks for a second checkpoint")
			}
			b.handOff(logpb.Claim_CAUSE_FAILED)
			if i := slices.IndexFunc(b.recorded, b.forwards); i >= 0 {
				t.Errorf("packet %d is forwarded twice", i)
			}
			if lost := b.speak(time.Second); lost > 1 {
				t.Errorf("%d packets are lost", lost)
			}
		})
	}
}
