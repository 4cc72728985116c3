package dev

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// gatewayTimeout is how long a gateway has to answer.
const gatewayTimeout = 2 * time.Second

var guestGrants = token.Grants{Publish: true, Subscribe: true}

type tokenRequest struct {
	Room string `json:"room"`
	Name string `json:"name"`
	// Moderate is for whoever opens the page without an invitation. A meeting that keeps anybody out gets no more hosts that way.
	Moderate bool `json:"moderate"`
	// Previous is the last token that this tab had for the room, if any.
	Previous string `json:"previous"`
	// Breakout is the one that the tab has been moved to, if any. While its meeting runs, the answer has a token for it too.
	Breakout string `json:"breakout"`
	// MovedMs is the Unix time of that move. Somebody who has been called back since then goes to the main room.
	MovedMs int64 `json:"moved_ms"`
}

func (p *panel) token(r tokenRequest) (any, error) {
	if err := room.CheckName(r.Room); err != nil {
		return nil, err
	}
	// Whoever is in a breakout is brought past its main room's door.
	if main, found := mainRoomOf(r.Room); found {
		return nil, fmt.Errorf("that is a breakout: join %q, whose host can move you there", main)
	}
	// A renewal keeps the identity, and the time of issue, since a later one would lift a removal.
	claims, err := token.Verify([]token.Key{p.cluster.Admin().TokenKeys()[0]}, r.Previous, time.Now())
	if err != nil || claims.Room != r.Room {
		// Two tabs with one name are two people: under one identity, the second would replace the first.
		claims = token.Claims{Room: r.Room, Identity: rand.Text(), Grants: guestGrants}
	}
	// A browser keeps its identities from one meeting to the next, so having been a guest is no bar to being a host.
	claims.Grants.Moderate = claims.Grants.Moderate || r.Moderate && p.openToAll(r.Room)
	claims.MoveTo = append([]string{r.Room}, breakoutsOf(r.Room)...) // It counts only while she is a host, which anybody may become.
	claims.Name, claims.Expires = r.Name, time.Time{}
	signed, err := p.cluster.Token(claims)
	answer := map[string]string{"token": signed}
	recalledMs, _ := p.recalls.Load(r.Room)
	if err != nil || !isBreakout(r.Breakout, r.Room) || recalledMs > r.MovedMs {
		return answer, err
	}
	if found, _ := p.readRoom(r.Breakout); found.GetRoster() != nil && !found.GetIdle() {
		// Somebody who has been moved there passes its door. Any other guest only waits, and is not called back.
		claims.Room, claims.Grants.Wait = r.Breakout, !claims.Grants.Moderate
		answer["breakout"], err = p.cluster.Token(claims)
	}
	return answer, err
}

// openToAll reports whether a room is known to have no policy, and no removal while anybody is in it. A new moderator could get past either.
func (p *panel) openToAll(name string) bool {
	found, err := p.readRoom(name)
	policy := found.GetRoster().GetPolicy()
	guarded := policy.GetLocked() || policy.GetWaitingRoom() || policy.GetMaxParticipants() != 0
	barsSomebody := len(found.GetRemoved()) > 0 && len(found.GetRoster().GetParticipants()) > 0
	return err == nil && !guarded && !barsSomebody
}

// readRoom returns nil and no error if there is no such room.
func (p *panel) readRoom(name string) (*adminpb.Room, error) {
	found := new(adminpb.Room)
	err := p.ask(http.MethodGet, admin.Path("rooms", name), nil, found)
	if isNotFound(err) {
		return nil, nil
	}
	return found, err
}

// ask calls the admin API at one gateway after another, until one has answered.
func (p *panel) ask(method, path string, in, out proto.Message) error {
	signed, err := p.cluster.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	if err != nil {
		return err
	}
	for _, gateway := range p.cluster.Processes(cluster.Gateway) {
		ctx, cancel := context.WithTimeout(p.cluster.Context(), gatewayTimeout)
		err = admin.Client{URL: gateway.URL(), Token: signed, Transport: p.cluster.HTTPClient().Transport}.Call(ctx, method, path, in, out)
		cancel()
		if err == nil || isNotFound(err) {
			break
		}
	}
	return err
}

func isNotFound(err error) bool {
	refusal, refused := errors.AsType[*admin.Error](err)
	return refused && refusal.Status == http.StatusNotFound
}
