package rtc

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The SDK for Android joins again with the stopping gateway's token, though a successor has sent it packets since.
func TestARejoinIsGivenNothingThatASuccessorHasSent(t *testing.T) {
	expectNoCopiesAtRejoin(t, func(sent uint64) uint64 { return sent })
}

// Only the owner that the successor had knew how far that had come.
func TestARejoinIsGivenNothingThatWasSentUnderAnOwnerThatHasCrashed(t *testing.T) {
	knownbug.Expect(t, "she is given all after")
	expectNoCopiesAtRejoin(t, func(uint64) uint64 { return 0 })
}

// Its resume takes a known time, so no server need remember anything.
func TestTheRustSDKIsSentNothingWhileItMayJoinAgainWithAStoppingGatewaysToken(t *testing.T) {
	b := benchOf(t, "node")
	b.evict()
	b.pass(3 * time.Second)
	next := b.crashesAfter(b.lastToken(), []string{"x"}, 0)
	next.clientSays(`sync{}`)
	next.pass(3 * time.Second)
	if got := b.client.payloads(); got != "" {
		t.Errorf("during its resume the client gets %q", got)
	}
	next.pass(time.Second)
	if got := b.client.payloads(); got != "x" {
		t.Errorf("afterwards it has %q", got)
	}
}

// expectNoCopiesAtRejoin takes what the owner recalls of the position through which she has been sent her packets.
func expectNoCopiesAtRejoin(t *testing.T, recalled func(sent uint64) uint64) {
	b := benchOf(t, "android")
	b.evict()
	b.pass(3 * time.Second)
	claims, server := b.lastToken(), newTestServer()
	sent, fetchedFrom := claims.Session.Position+5, uint64(0)
	joined := false
	server.Prepare = func(*http.Request, access.Claims) error { return nil }
	server.Opener = func(*http.Request) delegate.Opener {
		return func(first *signalpb.ClientMessage, inbox session.Client) (delegate.Session, *signalpb.Error) {
			room := &bench{TB: t}
			opened, _ := room.open(first, inbox)
			switch {
			case first.GetJoin() != nil:
				joined = true
			case joined:
				fetchedFrom = first.GetResume().GetPosition()
				room.hears(`feed{events{left{participant:3}}}`)
			default:
				room.hears(`recalled{sent_through:%d}`, recalled(sent))
			}
			return opened, nil
		}
	}
	claims.Subject, claims.Video.Room = "ada", "r"
	c, err := server.join(httptest.NewRequest(http.MethodGet, "/rtc", nil), &hello{Hello: b.hello.Hello, claims: claims})
	if err != nil {
		t.Fatal(err)
	}
	c.cancel()
	if fetchedFrom != sent {
		t.Errorf("she is given all after %d, and has been sent all through %d", fetchedFrom, sent)
	}
}

// Nothing acknowledges that the SDK has handed a packet over, so the gateway can only wait for a time.
func TestANativeSDKThatLagsForASecondGetsALeaversLastPacketFirst(t *testing.T) {
	knownbug.Expect(t, "while it lags")
	b := benchOf(t, "node")
	b.roomSays(`feed{events{actor:1 message{}}}`)
	b.roomSays(`feed{events{left{participant:1 identity:"bob"}}}`)
	if story := b.story("bob", time.Second); slices.Contains(story, "DISCONNECTED") {
		t.Errorf("while it lags, the client hears %q", story)
	}
}
