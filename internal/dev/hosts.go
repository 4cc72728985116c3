package dev

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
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
}

type breakout struct {
	Room   string   `json:"room"`
	People []string `json:"people"`
}

type film struct {
	Started time.Time `json:"started"`
	Path    string    `json:"path"`
	URL     string    `json:"url"`
}

// hostOf returns the main room of a host's token.
func (p *panel) hostOf(signed string) (string, error) {
	claims, err := token.Verify(p.cluster.Admin().TokenKeys(), signed, time.Now())
	if err != nil || !claims.Grants.Moderate {
		return "", errors.New("only a host may ask for this")
	}
	return claims.Room, nil
}

func (p *panel) overview(r hostRequest) (any, error) {
	main, err := p.hostOf(r.Token)
	if err != nil {
		return nil, err
	}
	all := overview{Breakouts: []breakout{}, Recordings: []film{}}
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
		for _, each := range found.GetRecordings() {
			if path := filmOf(each); path != "" {
				link := "/dev/recording?" + url.Values{"token": {r.Token}, "room": {name}, "id": {each.Id}}.Encode()
				all.Recordings = append(all.Recordings, film{each.Started.AsTime(), path, link})
			}
		}
	}
	return all, nil
}

// filmOf returns the path of a finished recording's MP4 file, or "".
func filmOf(r *adminpb.Recording) string {
	if r.Format != recording.MP4 || len(r.Files) == 0 {
		return ""
	}
	return filepath.Join(r.Location, r.Files[0].Name)
}

func (p *panel) serveRecording(w http.ResponseWriter, r *http.Request) {
	main, err := p.hostOf(r.FormValue("token"))
	room, found := r.FormValue("room"), new(adminpb.Recording)
	if err == nil && (room == main || isBreakout(room, main)) {
		err = p.ask(http.MethodGet, admin.RecordingsPath(room, r.FormValue("id")), nil, found)
	}
	if err != nil || filmOf(found) == "" {
		http.NotFound(w, r)
		return
	}
	http.ServeFile(w, r, filmOf(found))
}

// recall moves everybody in a host's breakouts to her main room.
func (p *panel) recall(r hostRequest) (any, error) {
	main, err := p.hostOf(r.Token)
	if err != nil {
		return nil, err
	}
	var stayed uint32
	for _, name := range breakoutsOf(main) {
		var result signalpb.Event
		if failure := p.ask(http.MethodPost, admin.Path("rooms", name, "move"), &signalpb.Move{To: main, Everybody: true}, &result); !isNotFound(failure) {
			err, stayed = errors.Join(err, failure), stayed+result.GetMoveResult().GetStayed()
		}
	}
	return map[string]uint32{"stayed": stayed}, err
}
