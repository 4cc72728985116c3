package rtc

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The Rust SDK joins again with the stopping gateway's token, though a successor has sent it packets since.
func TestARejoinIsGivenNothingThatASuccessorHasSent(t *testing.T) {
	b := benchOf(t, "node")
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
				room.hears(`recalled{sent_through:%d}`, sent)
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
