package rtc

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// The owner that knew the packet's TSN has crashed with her gateway.
func TestTheGoSDKGetsAPacketThatWasLostAmongLossyOnesAsAWholeMachineFailed(t *testing.T) {
	knownbug.Expect(t, `the client has "x"`)
	b := benchOf(t, "go")
	b.roomSays(`lossy{from:1}`)
	b.pass(100 * time.Millisecond)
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
func TestNoPacketAmongLossyOnesComesTwiceAfterAWholeMachineFailsInALongOutage(t *testing.T) {
	knownbug.Expect(t, `the client has "xx"`)
	b := benchOf(t, "js")
	b.roomSays(`lossy{from:1}`)
	b.pass(100 * time.Millisecond)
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

// A resume would restart her SCTP, which alone has the packet.
func TestAPacketThatAHandoffHasLostIsRepeatedBeforeNewKeys(t *testing.T) {
	knownbug.Expect(t, "she is asked to resume")
	b := benchOf(t, "node")
	b.client.lose = func([]byte) bool { return true }
	b.sends("b")
	b.client.lose = nil
	b.roomSays(keylessOwner)
	if b.askedToResume() && b.commitMessages() == "" {
		t.Error("she is asked to resume before her packet has come")
	}
}

// The owner waits for her gateway for 2 s, and her path ends with her session.
func TestAMoveThatCannotWaitLosesNoPacketThatSheIsOwed(t *testing.T) {
	knownbug.Expect(t, "her call has ended")
	b := benchOf(t, "js")
	b.client.deaf = true
	b.getsFromBob("x")
	b.roomSays(`flush:7`)
	b.pass(2 * time.Second)
	b.roomSays(`closed{code:CODE_GONE} pass:"elsewhere"`)
	if b.ending != nil && b.client.payloads() == "" && b.lastToken().Session.Secret == nil {
		t.Error("her call has ended, and her token does not say what she lacks")
	}
}
