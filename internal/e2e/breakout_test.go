package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// traveller is a person whose record does not assume one room. She talks, and counts what she hears.
type traveller struct {
	*person
	heard   atomic.Int64
	refused chan error
}

func (c *call) travel(name string, options ...option) *traveller {
	p := &traveller{refused: make(chan error, 1)}
	p.person = c.join(name, append(options, func(cfg *client.Config, _ *token.Claims) {
		cfg.OnEvent, cfg.OnPacket, cfg.Trace.Admitted = nil, nil, nil
		cfg.OnFrame = func(*client.Frame) { p.heard.Add(1) }
		cfg.OnMoveRefused = func(err error) { p.refused <- err }
	})...)
	p.publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE}, 20*time.Millisecond)
	return p
}

// meet waits until some people, and nobody else, are in a room and hear each other.
func (c *call) meet(room string, people ...*traveller) {
	c.t.Helper()
	for _, p := range people {
		c.await(func() error {
			if s, r := p.Session(), p.Roster(); s.Room != room || len(r.Participants) != len(people) || len(r.Tracks) != len(people) {
				return fmt.Errorf("%s is in %q with %v, and has ended with %w", p.name, s.Room, r, p.Err())
			}
			return nil
		})
		before := p.heard.Load()
		c.await(func() error {
			if p.heard.Load() < before+5 {
				return fmt.Errorf("%s hears nothing in %s", p.name, room)
			}
			return nil
		})
	}
}

func (c *call) api(gateway string) admin.Client {
	signed, err := c.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	c.check(err)
	return admin.Client{URL: c.Process(gateway).URL(), Token: signed, Transport: c.HTTPClient().Transport}
}

func TestPeopleFollowAMoveThroughFaults(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 2, Workers: 3})
	var offline leash
	ada, bob := c.travel("ada"), c.travel("bob", offline.hold)
	move := func(from, to string) {
		c.check(c.api("g2").Call(c.context(), http.MethodPost, admin.Path("rooms", from, "move"), &signalpb.Move{To: to, Everybody: true}, new(signalpb.Event)))
	}
	// The first room's epoch is now above the second's.
	c.revive(ada.handOff((*cluster.Process).Drain))

	// Bob hears of the move from another owner, through another gateway.
	owner := ada.owner()
	offline.cut.Store(true)
	_ = (*offline.conn.Load()).Close() // It may be one that he has given up already.
	move("standup", "group")
	c.check(owner.Kill())
	c.check(c.Process("g1").Kill())
	offline.cut.Store(false)
	c.meet("group", ada, bob)
	var left adminpb.Room
	c.check(c.api("g2").Call(c.context(), http.MethodGet, admin.Path("rooms", "standup"), nil, &left))
	if left.Participants != 0 {
		t.Errorf("the first room still has %v", left.Roster)
	}
	move("group", "standup")
	c.meet("standup", ada, bob)
}

func TestSomebodyWhomTheOtherRoomRefusesStaysOrTurnsBack(t *testing.T) {
	c := startCall(t, 1)
	ada := c.travel("ada", moderator, func(_ *client.Config, claims *token.Claims) { claims.MoveTo = []string{"booth"} })
	var offline leash
	bob := c.travel("bob", offline.hold)
	cy := c.join("cy", moderator, func(_ *client.Config, claims *token.Claims) { claims.Room = "booth" })
	cy.must(cy.SetPolicy(&signalpb.Policy{MaxParticipants: new(uint32(1))}))
	decided := make(chan client.Outcome, 1)
	ada.Move("booth", "bob").Then(func(outcome client.Outcome) { decided <- outcome })
	if result := receive(t, decided).Event.GetMoveResult(); result.GetRefused() != 1 || result.GetMoved() != 0 {
		t.Errorf("a move into a full room is answered with %v", result)
	}
	c.meet("standup", bob, ada)

	// The booth's meeting ends while Bob is on his way.
	cy.must(cy.SetPolicy(&signalpb.Policy{MaxParticipants: new(uint32(2))}))
	offline.cut.Store(true)
	_ = (*offline.conn.Load()).Close()
	ada.must(ada.Move("booth", "bob"))
	c.check(c.api("g1").Call(c.context(), http.MethodDelete, admin.Path("rooms", "booth"), nil, new(signalpb.Event)))
	offline.cut.Store(false)
	wantCode(t, receive(t, bob.refused), signalpb.Error_CODE_FORBIDDEN)
	c.meet("standup", bob, ada)

	narrow, err := c.Token(token.Claims{Room: "standup", Grants: token.Grants{Admin: true}})
	c.check(err)
	api := c.api("g1")
	api.Token = narrow
	if err := api.Call(c.context(), http.MethodPost, "/v1/rooms/standup/move", &signalpb.Move{To: "booth", Everybody: true}, new(signalpb.Event)); err == nil {
		t.Error("a token for one room has moved people into another")
	}
}

func TestAMoversSeatIsFreedOnceSheHasLeft(t *testing.T) {
	c := startCall(t, 1)
	ada := c.travel("ada", moderator, func(_ *client.Config, claims *token.Claims) { claims.MoveTo = []string{"booth"} })
	bob := c.travel("bob")
	ada.must(ada.SetPolicy(&signalpb.Policy{MaxParticipants: new(uint32(2))}))
	host := c.travel("host", func(_ *client.Config, claims *token.Claims) { claims.Room = "booth" })
	ada.must(ada.Move("booth", "bob"))
	c.meet("booth", bob, host)
	c.check(c.invite("cy").Join(c.context()))
}

func TestMessagesReachTheWebhookThroughHandoffs(t *testing.T) {
	var mu sync.Mutex
	var kept []string
	var up atomic.Bool
	var last string
	app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var m adminpb.Webhook
		if body, err := io.ReadAll(r.Body); err != nil || protojson.Unmarshal(body, &m) != nil || !up.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for _, e := range m.Events {
			if e.Type == "message.sent" && e.Id > last && e.Time != nil {
				kept, last = append(kept, fmt.Sprintf("%s: %s", e.Sender.GetIdentity(), e.Event.GetMessage().GetData())), e.Id
			}
		}
	}))
	t.Cleanup(app.Close)
	secret := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secret, []byte("a secret that the app has too"), 0o600); err != nil {
		t.Fatal(err)
	}
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 3, Args: map[cluster.Role][]string{cluster.Worker: {"--webhook-url", app.URL, "--webhook-secret-file", secret}}})
	ada, bob := c.join("ada", moderator), c.join("bob")
	bob.must(bob.SendMessage(0, "chat", []byte("too early")))
	ada.must(ada.SetPolicy(&signalpb.Policy{MessageWebhooks: new(true)}))
	bob.must(bob.SendMessage(ada.Session().Participant, "chat", []byte("private")))
	bob.must(bob.SendMessage(0, "chat", []byte("one")))
	bob.must(bob.Leave())
	ada.handOff((*cluster.Process).Kill)
	c.mustManage(http.MethodPost, "/messages", `{"text": "two"}`)
	ada.handOff((*cluster.Process).Drain)
	up.Store(true)
	ada.must(ada.SendMessage(0, "chat", []byte("three")))
	c.await(func() error {
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(kept, []string{"bob: one", ": two", "ada: three"}) {
			return fmt.Errorf("the app has kept %q", kept)
		}
		return nil
	})
}
