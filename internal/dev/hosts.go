package dev

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// hostRequest is a page's request for what a real app's server would do for a host.
type hostRequest struct {
	// Token is the host's for her main room.
	Token string `json:"token"`
}

// overview is what a host cannot see from inside one room.
type overview struct {
	Breakouts  []breakout `json:"breakouts"`
	Recordings []film     `json:"recordings"`
	// Guests are the names of those who wait at the main room's door.
	Guests []string `json:"guests"`
}

type breakout struct {
	Room   string   `json:"room"`
	People []string `json:"people"`
}

// hostOf returns the main room of a host's token. Somebody who was made a host in the meeting has a guest's.
func (p *panel) hostOf(signed string) (string, error) {
	claims, err := token.Verify(p.cluster.Admin().TokenKeys(), signed, time.Now())
	moderatesIn := func(room string) bool {
		found, _ := p.readRoom(room)
		return slices.ContainsFunc(found.GetRoster().GetParticipants(), func(who *signalpb.Participant) bool {
			return who.Identity == claims.Identity && who.Grants.GetModerate()
		})
	}
	if err != nil || !claims.Grants.Moderate && !slices.ContainsFunc(append(breakoutsOf(claims.Room), claims.Room), moderatesIn) {
		return "", errors.New("only a host may ask for this")
	}
	return claims.Room, nil
}

func (p *panel) overview(r hostRequest) (any, error) {
	main, err := p.hostOf(r.Token)
	if err != nil {
		return nil, err
	}
	all := overview{Breakouts: []breakout{}, Recordings: p.filmsOf(main, r.Token), Guests: []string{}}
	for _, name := range append(breakoutsOf(main), main) {
		found, err := p.readRoom(name)
		if err != nil {
			return nil, err
		}
		group := breakout{Room: name}
		for _, person := range found.GetRoster().GetParticipants() {
			group.People = append(group.People, cmp.Or(person.Name, person.Identity))
		}
		if name != main && len(group.People) > 0 {
			all.Breakouts = append(all.Breakouts, group)
		}
		if name == main {
			for _, guest := range found.GetGuests() {
				all.Guests = append(all.Guests, cmp.Or(guest.Name, guest.Identity))
			}
		}
	}
	return all, nil
}

// recall moves everybody in a host's breakouts to her main room.
func (p *panel) recall(r hostRequest) (any, error) {
	main, err := p.hostOf(r.Token)
	if err != nil {
		return nil, err
	}
	p.recalls.Store(main, time.Now().UnixMilli())
	var stayed uint32
	for _, name := range breakoutsOf(main) {
		var result signalpb.Event
		if failure := p.ask(http.MethodPost, admin.Path("rooms", name, "move"), &signalpb.Move{To: main, Everybody: true}, &result); !isNotFound(failure) {
			err, stayed = errors.Join(err, failure), stayed+result.GetMoveResult().GetStayed()
		}
	}
	return map[string]uint32{"stayed": stayed}, err
}
