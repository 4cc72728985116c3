package dev

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// film is a finished recording in MP4.
type film struct {
	ID      string    `json:"id"`
	Room    string    `json:"room"`
	Started time.Time `json:"started"`
	Path    string    `json:"path"`
	URL     string    `json:"url"`
}

// filmsOf returns those of a host's rooms, oldest first. It reads their folder, which outlasts meetings and the cluster.
func (p *panel) filmsOf(main, hostToken string) []film {
	films := []film{}
	for _, room := range append(breakoutsOf(main), main) {
		folder := filepath.Dir(parts.PlaceOf(storage.Folder(p.recordings), room, "any").String())
		entries, _ := os.ReadDir(folder) // A room has none until it is recorded.
		for _, entry := range entries {
			if r := readResult(filepath.Join(folder, entry.Name())); r.GetFormat() == recording.MP4 && len(r.Files) > 0 {
				link := "/dev/recording?" + url.Values{"token": {hostToken}, "room": {room}, "id": {r.Id}}.Encode()
				films = append(films, film{r.Id, room, r.Started.AsTime(), filepath.Join(folder, entry.Name(), r.Files[0].Name), link})
			}
		}
	}
	slices.SortStableFunc(films, func(a, b film) int { return a.Started.Compare(b.Started) })
	return films
}

// readResult returns nil unless a folder holds a finished recording.
func readResult(folder string) *adminpb.Recording {
	encoded, err := os.ReadFile(filepath.Join(folder, recording.ResultFile))
	result := new(adminpb.Recording)
	if err != nil || (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, result) != nil {
		return nil
	}
	return result
}

func (p *panel) serveFilm(w http.ResponseWriter, r *http.Request) {
	if main, err := p.hostOf(r.FormValue("token")); err == nil {
		for _, each := range p.filmsOf(main, "") {
			if each.Room == r.FormValue("room") && each.ID == r.FormValue("id") {
				http.ServeFile(w, r, each.Path)
				return
			}
		}
	}
	http.NotFound(w, r)
}
