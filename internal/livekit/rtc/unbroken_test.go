package rtc

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// The owner that knew the packet's TSN has crashed with her gateway.
func TestTheGoSDKGetsAPacketThatTheNetworkLostBeforeAWholeMachineFailed(t *testing.T) {
	b := benchOf(t, "go")
	b.save()
	claims := b.lastToken()
	b.getsFromBob("x")
	b.client.deaf = true
	b.getsFromBob("y")
	b.client.deaf, b.lastData = false, nil
	b.crashesAfter(claims, []string{"x", "y"}, 0).pass(2 * time.Second)
	if got := b.client.payloads(); got != "xy" {
		t.Errorf("the client has %q", got)
	}
}

// The owner that knew her position has crashed with her gateway, and her SDK has forgotten its numbers in the outage.
func TestNoPacketComesTwiceAfterAWholeMachineFailsInALongOutage(t *testing.T) {
	b := benchOf(t, "js")
	b.save()
	claims := b.lastToken()
	b.getsFromBob("x")
	b.lastData = nil
	next := b.crashesAfter(claims, []string{"x"}, 0)
	next.clientSays(`sync{}`)
	next.pass(5 * time.Second)
	if got := b.client.payloads(); got != "x" {
		t.Errorf("the client has %q", got)
	}
}

func TestALossyPacketWaitsUntilSheHasReadATokenThatAllowsForIt(t *testing.T) {
	b, lossy := benchOf(t, "js"), 0
	b.client.lossy, b.socket.fake().stalled = func() { lossy++ }, true
	b.roomSays(`lossy{from:1}`)
	b.pass(time.Second)
	early := lossy
	b.socket.fake().stalled = false
	b.pass(time.Second)
	flight := testServer.summaryIn(&hello{claims: b.lastToken()}).GetFlight()
	if early != 0 || lossy != 1 || flight.GetUnbroken() {
		t.Errorf("she had %d lossy packets before her token, and %d after it. That has %v", early, lossy, flight)
	}
}

// Its sender's name is in a packet, and may decide how many TSNs that takes. Ada is 3, Bob is 1, and 7 is not listed.
func TestNoPlaceIsWorkedOutBeyondAPacketThatMayHaveHadAnotherSize(t *testing.T) {
	large := `message{data:"` + strings.Repeat("x", 1000) + `"}`
	first := `events{position:1 actor:1 ` + large + `} events{position:2 ` + large + `}`
	for name, c := range map[string]struct {
		rest string
		want uint64
	}{
		"her own packet":            {`events{position:3 actor:3 ` + large + `}`, 3},
		"a hidden sender":           {`events{position:3 actor:7 ` + large + `}`, 3},
		"a leaver's small packet":   {`events{position:3 actor:7 message{}} events{position:4 left{participant:7}}`, 4},
		"a leaver's large packet":   {`events{position:3 actor:7 ` + large + `} events{position:4 left{participant:7}}`, 2},
		"a hidden leaver's":         {`events{position:3 actor:7 ` + large + `} events{position:4 left{participant:7 hidden:true}}`, 4},
		"somebody who is now shown": {`events{position:3 joined{id:1}}`, 0},
	} {
		if got := placeableThrough(parse(&signalpb.Feed{}, first+c.rest).Events, 3); got != c.want {
			t.Errorf("with %s that is done through %d", name, got)
		}
	}
}

func TestTheGoSDKGetsAHiddenSendersPacketAfterAWholeMachineHasFailed(t *testing.T) {
	const feed = `feed{events{actor:7 message{data:"x"}} events{actor:1 message{data:"y"}}}`
	b := benchOf(t, "go")
	b.save()
	claims := b.lastToken()
	b.roomSays(feed)
	b.client.inbound = nil
	b.resumesElsewhere(claims, func(next *bench) {
		next.hears(feed)
		next.recalls("")
	}).pass(2 * time.Second)
	if got := b.client.payloads(); got != "xy" {
		t.Errorf("the client has %q", got)
	}
}
