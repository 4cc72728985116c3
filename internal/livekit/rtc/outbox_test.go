package rtc

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

func onBench(t *testing.T, test func(*bench)) {
	b := newBench(t)
	b.connect()
	b.settle()
	b.commit()
	test(b)
}

func (b *bench) pass(length time.Duration) {
	for end := b.now.Add(length); b.now.Before(end); b.settle() {
		b.now = b.now.Add(5 * time.Millisecond)
		b.carry()
		b.socket.answerPings()
	}
}

// sends has the client send each letter of a word as a reliable packet.
func (b *bench) sends(word string, to ...string) {
	for _, letter := range []byte(word) {
		b.client.send(&livekitpb.DataPacket{DestinationIdentities: to, User: &livekitpb.UserPacket{Payload: []byte{letter}}})
	}
	b.pass(100 * time.Millisecond)
}

// expectAsked checks the open requests. Each is its packet and its recipient, and a bar begins a chain.
func (b *bench) expectAsked(want string) {
	b.Helper()
	b.pass(100 * time.Millisecond)
	var got strings.Builder
	for _, r := range b.requests {
		if r.Chain == 0 || r.Chain == r.Counter {
			got.WriteString("|")
		}
		fmt.Fprintf(&got, "%s%d", r.Change.GetMessage().GetData(), r.Change.GetMessage().GetTo())
	}
	if got.String() != want {
		b.Fatalf("the room is asked for %q, want %q", &got, want)
	}
}

// answers gives the oldest open request an answer, which has a place for its counter.
func (b *bench) answers(format string) {
	counter := b.requests[0].Counter
	b.requests = b.requests[1:]
	b.roomSays(fmt.Sprintf(format, counter))
}

func TestPacketsGoTogetherAndAreRepeatedInOrder(t *testing.T) {
	onBench(t, func(b *bench) {
		const refusal = `refusal{counter:%d error{code:CODE_UNAVAILABLE retry_after_ms:1}}`
		b.sends("abc")
		b.expectAsked("|a0b0c0")
		b.answers(`feed{events{actor:3 counter:%d}}`)
		b.answers(refusal)
		b.sends("d")
		b.expectAsked("c0")
		b.answers(refusal)
		b.expectAsked("|b0c0d0")
	})
}

func TestALeaversPacketsHaveAsLongAsTheyNeed(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("ab")
		b.clientSays(`leave{}`)
		b.socket = nil
		for range 2 * resumeTicks {
			b.tick()
		}
		b.pass(2 * lastPacketsWait)
		if b.ending != nil {
			b.Fatalf("the call has ended: %s", b.ending.why)
		}
		b.commit()
		if b.ending == nil {
			b.Error("the call goes on")
		}
	})
}

func TestALeaverDoesNotWaitForEverForSpaceInTheStore(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("a")
		b.clientSays(`leave{}`)
		b.answers(`refusal{counter:%d error{code:CODE_FULL retry_after_ms:1000}}`)
		b.socket = nil
		for range 2 * resumeTicks {
			b.tick()
		}
		if b.ending == nil {
			b.Error("the call goes on")
		}
	})
}

// Her channels never open, so her call cannot move.
func TestAClientIsHeardWhileItWaitsToJoinAgain(t *testing.T) {
	b := newBench(t)
	b.evict()
	b.now = b.now.Add(balancerWait + handshake.Timeout + time.Second)
	b.settle()
	if !b.eviction.told || b.ending != nil {
		t.Errorf("it has been told: %v, and the call's end is %v", b.eviction.told, b.ending)
	}
}

// The room ends her session in the commit that moves her, and takes no request of hers afterwards.
func TestAMoveLosesNoPacketThatTheGatewayHasAcknowledged(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("ab")
		b.roomSays(`flush:7`)
		b.pass(time.Second)
		b.sends("c")
		if b.flushed != 0 {
			t.Fatal("the move may go ahead of her packets")
		}
		if got := b.commitMessages(); got != "ab" || b.flushed != 7 || b.client.channels.Pending() == 0 {
			t.Fatalf("%q has committed, the answer is %d, and %d bytes are unacknowledged", got, b.flushed, b.client.channels.Pending())
		}
		b.pass(2 * flushLifetime)
		if got := b.commitMessages(); got != "c" {
			t.Errorf("once no move has come, %q commits", got)
		}
	})
}

func TestAMoveIsHeldUpUntilSheHasThePacketsThatCameBeforeIt(t *testing.T) {
	onBench(t, func(b *bench) {
		b.client.deaf = true
		b.getsFromBob("x")
		b.roomSays(`flush:7`)
		b.pass(200 * time.Millisecond)
		if b.flushed != 0 {
			t.Fatal("the move may go ahead of a packet that the network has lost")
		}
		b.client.deaf = false
		for range 15 { // Later packets do not hold it up.
			b.getsFromBob("y")
		}
		if got := b.client.payloads(); b.flushed != 7 || !strings.HasPrefix(got, "x") {
			t.Errorf("she has %q, and the answer is %d", got, b.flushed)
		}
	})
}

func TestAMoveIsHeldUpUntilTheClientHasConnected(t *testing.T) {
	b := newBench(t)
	b.roomSays(`flush:7`)
	b.now = b.now.Add(time.Second)
	b.settle()
	if b.flushed != 0 {
		t.Fatal("the move may go ahead while she would not hear of it")
	}
	b.connect()
	b.pass(100 * time.Millisecond)
	if b.flushed != 7 {
		t.Error("the move still waits once she has connected")
	}
}

func TestAPacketForSeveralPeopleIsOneRequest(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("a", "cy", "bob", "cy")
		if got := b.commit(); len(got) != 1 || !slices.Equal(got[0].GetMessage().GetToIdentities(), []string{"bob", "cy"}) {
			b.Errorf("the room has taken %v", got)
		}
	})
}

func TestOnlyAnAgentSpeaksForSomebody(t *testing.T) {
	for kind, want := range map[string]string{"agent": "bob", "standard": ""} {
		onBench(t, func(b *bench) {
			b.hello.claims.Kind = kind
			b.client.send(&livekitpb.DataPacket{ParticipantIdentity: "bob"})
			b.pass(100 * time.Millisecond)
			if got := b.commit(); len(got) != 1 || got[0].GetMessage().GetSpeaksFor() != want {
				b.Errorf("of a %s the room has taken %v", kind, got)
			}
		})
	}
}
