package dev

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// policyPatience is how long a gateway has to say what a room's policy is.
const policyPatience = 2 * time.Second

var guestGrants = token.Grants{Publish: true, Subscribe: true}

type tokenRequest struct {
	Room string `json:"room"`
	Name string `json:"name"`
	// Moderate is for whoever opens the page without an invitation. A meeting that keeps anybody out gets no more hosts that way.
	Moderate bool `json:"moderate"`
	// Previous is the last token that this tab had for the room, if any.
	Previous string `json:"previous"`
}

func (p *panel) token(r tokenRequest) (any, error) {
	if err := room.CheckName(r.Room); err != nil {
		return nil, err
	}
	// A renewal keeps the identity, and the time of issue, since a later one would lift a removal.
	claims, err := token.Verify([]token.Key{p.cluster.Admin().TokenKeys()[0]}, r.Previous, time.Now())
	if err != nil || claims.Room != r.Room {
		// Two tabs with one name are two people: under one identity, the second would replace the first.
		claims = token.Claims{Room: r.Room, Identity: rand.Text(), Grants: guestGrants}
	}
	// A browser keeps its identities from one meeting to the next, so having been a guest is no bar to being a host.
	claims.Grants.Moderate = claims.Grants.Moderate || r.Moderate && p.openToAll(r.Room)
	if claims.Grants.Moderate {
		claims.MoveTo = []string{r.Room, r.Room + " group 1", r.Room + " group 2", r.Room + " group 3"}
	}
	claims.Name, claims.Expires = r.Name, time.Time{}
	signed, err := p.cluster.Token(claims)
	return map[string]string{"token": signed}, err
}

// openToAll reports whether a room is known to have no policy, and no removal while anybody is in it. A new moderator could get past either.
func (p *panel) openToAll(name string) bool {
	return slices.ContainsFunc(p.cluster.Processes(cluster.Gateway), func(gateway *cluster.Process) bool {
		found, err := p.readRoom(gateway, name)
		policy := found.GetRoster().GetPolicy()
		guarded := policy.GetLocked() || policy.GetWaitingRoom() || policy.GetMaxParticipants() != 0
		barsSomebody := len(found.GetRemoved()) > 0 && len(found.GetRoster().GetParticipants()) > 0
		return err == nil && !guarded && !barsSomebody
	})
}

// readRoom returns nil and no error if there is no such room.
func (p *panel) readRoom(gateway *cluster.Process, name string) (*adminpb.Room, error) {
	admin, err := p.cluster.Token(token.Claims{Room: name, Grants: token.Grants{Admin: true}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(p.cluster.Context(), policyPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway.URL()+"/v1/rooms/-?room="+url.QueryEscape(name), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+admin)
	response, err := p.cluster.HTTPClient().Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusNotFound {
		return nil, nil
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	found := new(adminpb.Room)
	return found, protojson.Unmarshal(body, found)
}
