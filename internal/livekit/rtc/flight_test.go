package rtc

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

func TestTheGoSDKGetsAPacketThatTheNetworkLostBeforeACrash(t *testing.T) {
	b := benchOf(t, "go")
	b.save()
	claims := b.lastToken()
	b.getsFromBob("x")
	b.client.deaf = true
	b.getsFromBob("y")
	b.client.deaf = false
	b.crashesAfter(claims, []string{"x", "y"}, 0).pass(2 * time.Second)
	if got := b.client.payloads(); got != "xy" {
		t.Errorf("the client has %q", got)
	}
}

// A leap over the lost one's SSN would release the next. Her SDK would then take the lost one for a copy.
func TestACrashDuringARetransmissionCostsUsrsctpNoPacket(t *testing.T) {
	onBench(t, func(b *bench) {
		const feed = `feed{events{actor:1 message{data:"%s"}}}`
		claims := b.lastToken()
		b.client.releases = true
		b.roomSays(fmt.Sprintf(feed, "a"))
		b.client.inbound = nil
		b.roomSays(fmt.Sprintf(feed, "b"))
		b.carry()
		next := b.crashesAfter(claims, []string{"a", "b"}, 0)
		next.clientSays(`sync{}`)
		next.pass(time.Second)
		if got := b.client.newest(); len(got) != 2 {
			t.Errorf("the client gets %q", got)
		}
	})
}

// No datagram follows her acknowledgement of "x", so her token knows more than the owner.
func TestASuccessorGoesByATokenThatIsNewerThanTheLastDatagram(t *testing.T) {
	b := benchOf(t, "go")
	b.roomSays(`feed{events{actor:1 message{data:"x"}}}`)
	arrives := b.client.inbound
	b.roomSays(`feed{events{actor:1 message{data:"y"}}}`)
	b.client.inbound = arrives
	b.carry()
	b.settle()
	b.save()
	b.crashesAfter(b.lastToken(), []string{"y"}, 0).pass(2 * time.Second)
	if got := b.client.payloads(); got != "xy" {
		t.Errorf("the client has %q", got)
	}
}

func TestASuccessorThatEncodesAPacketDifferentlyMixesNoFragments(t *testing.T) {
	b := benchOf(t, "js")
	b.save()
	claims, sent, encoded := b.lastToken(), strings.Repeat("x", 3000), strings.Repeat("y", 3000)
	b.roomSays(fmt.Sprintf(`feed{events{actor:1 message{data:%q}}}`, sent))
	b.client.inbound = b.client.inbound[:1]
	b.carry()
	b.crashesAfter(claims, []string{encoded}, 0).pass(5 * time.Second)
	if got := b.client.newest(); !slices.Equal(got, []string{encoded}) {
		t.Errorf("the client has %.9q", got)
	}
}

func TestAFlightsDescriptionStaysSmallBetweenLossyPackets(t *testing.T) {
	onBench(t, func(b *bench) {
		b.client.deaf = true
		for range 400 {
			b.roomSays(`feed{events{actor:1 message{}}}`)
			b.roomSays(`lossy{from:1}`)
		}
		described := b.deliveries.flight.describe()
		if got := len(flightOf(described, b.deliveries.sentPackets(), 0).packets); got != 400 || len(described.Runs) > maxRuns {
			t.Errorf("%d runs describe %d packets", len(described.Runs), got)
		}
	})
}

func TestTheGoSDKGetsWhatANewOwnerHasLoggedBeforeHerResume(t *testing.T) {
	onBench(t, func(b *bench) {
		b.hello.Client = &livekitpb.Hello_Client{Sdk: goSDK}
		claims := b.lastToken()
		b.getsFromBob("x")
		b.resumesElsewhere(claims, func(next *bench) {
			next.hears(`feed{events{actor:1 message{data:"x"}} events{moved{epoch:2}} events{actor:1 message{data:"y"}}}`)
			next.recalls("")
		}).pass(time.Second)
		if got := b.client.payloads(); got != "xy" {
			t.Errorf("the client gets %q", got)
		}
	})
}

func TestASuccessorRecallsHowFarHerChunksWereAcknowledged(t *testing.T) {
	onBench(t, func(b *bench) {
		claims := b.lastToken()
		b.client.channels.Send(lossyLabel, []byte("is acknowledged beyond the mark"))
		b.pass(time.Second)
		before, _ := b.up.channels.Acknowledged()
		if after, known := b.crashesAfter(claims, nil, 0).up.channels.Acknowledged(); after != before || before == 0 || !known {
			t.Errorf("her gateway had acknowledged %d, and its successor %d (known: %v)", before, after, known)
		}
	})
}
