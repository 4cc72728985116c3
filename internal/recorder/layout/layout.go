// Package layout decides who is where in a programme's picture, and which layers that takes. It is pure.
package layout

import (
	"cmp"
	"image"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A talker becomes the speaker once she has been the loudest for turnAfter, and the last has had shortestTurn.
	turnAfter, shortestTurn = 400 * time.Millisecond, 1500 * time.Millisecond
	// A drawn name is kept for renameAfter, since drawing another takes a process.
	renameAfter = 3 * time.Second
	// A layer will do for a tile that enlarges it by no more than stretch.
	stretch = 1.1
	// A tile is small if smallTiles of them fit above each other.
	smallTiles = 3
)

// Tile is one person's place in the picture, or a screen's.
type Tile struct {
	image.Rectangle
	Name string
	// Track is 0 for somebody with no camera, who gets a card. Layer is the smallest that fills the tile.
	Track uint32
	Layer int
	// Speaking marks the speaker among equals.
	Speaking bool
	// HalfRate says that every second frame will do. It is for a listener in a small tile.
	HalfRate bool
}

// Scene is the whole picture.
type Scene []Tile

// Director follows one meeting.
type Director struct {
	Canvas image.Point

	// loudest has been so since loudSince, and speaker since speakerSince. Both are participants.
	loudest, speaker        uint32
	loudSince, speakerSince time.Time
	// turns has when each person last became the speaker.
	turns map[uint32]time.Time
	names map[uint32]dated
}

// dated is a name, and since when it is drawn.
type dated struct {
	name  string
	since time.Time
}

// person is somebody who publishes, or may.
type person struct {
	*signalpb.Participant
	name           string
	camera, screen *signalpb.Track
	audible        bool
}

// Direct returns the scene at some time. Loudest is the audio track of the loudest talker so far, or 0.
func (d *Director) Direct(layout string, roster *signalpb.Roster, loudest uint32, now time.Time) Scene {
	people := castOf(roster)
	if len(people) == 0 {
		return nil
	}
	d.follow(roster, people, loudest, now)
	d.name(people, now)
	slices.SortStableFunc(people, d.byClaim)
	presenter := slices.MaxFunc(people, func(a, b *person) int { return cmp.Compare(a.screen.GetId(), b.screen.GetId()) })
	main, track, others := people[0], people[0].camera, people[1:]
	switch {
	case presenter.screen != nil:
		main, track, others = presenter, presenter.screen, people
	case layout == recording.Grid:
		shown := first(people, gridSide*gridSide)
		return d.faces(shown, grid(d.Canvas, len(shown)))
	}
	if layout == recording.Single {
		others = nil
	}
	shown := first(others, stripRows)
	places := stage(d.Canvas, len(shown))
	return append(Scene{tileOf(main, track, places[0])}, d.faces(shown, places[1:])...)
}

// castOf returns the people in order of joining.
func castOf(roster *signalpb.Roster) (people []*person) {
	tracks := map[uint32][]*signalpb.Track{}
	for _, t := range roster.Tracks {
		tracks[t.Participant] = append(tracks[t.Participant], t)
	}
	for _, participant := range roster.Participants {
		if !participant.Grants.GetPublish() && tracks[participant.Id] == nil {
			continue
		}
		p := &person{Participant: participant}
		for _, t := range tracks[p.Id] {
			switch {
			case t.Muted || t.Encryption != signalpb.Encryption_ENCRYPTION_NONE:
			case t.Codec == signalpb.Codec_CODEC_OPUS:
				p.audible = true
			case t.Source == signalpb.Source_SOURCE_SCREEN:
				p.screen = t
			default:
				p.camera = cmp.Or(p.camera, t)
			}
		}
		people = append(people, p)
	}
	return people
}

// follow chooses the speaker.
func (d *Director) follow(roster *signalpb.Roster, people []*person, loudest uint32, now time.Time) {
	if i := slices.IndexFunc(roster.Tracks, func(t *signalpb.Track) bool { return t.Id == loudest }); i >= 0 && roster.Tracks[i].Participant != d.loudest {
		d.loudest, d.loudSince = roster.Tracks[i].Participant, now
	}
	takesTurn := d.speaker == 0 || now.Sub(d.loudSince) >= turnAfter && now.Sub(d.speakerSince) >= shortestTurn
	if d.loudest == d.speaker || !takesTurn {
		return
	}
	turns := map[uint32]time.Time{d.loudest: now}
	for _, p := range people {
		if at, spoke := d.turns[p.Id]; spoke && p.Id != d.loudest {
			turns[p.Id] = at
		}
	}
	d.speaker, d.speakerSince, d.turns = d.loudest, now, turns
}

func (d *Director) name(people []*person, now time.Time) {
	names := make(map[uint32]dated, len(people))
	for _, p := range people {
		drawn := d.names[p.Id]
		if name := cmp.Or(p.Name, p.Identity); name != drawn.name && now.Sub(drawn.since) >= renameAfter {
			drawn = dated{name, now}
		}
		names[p.Id], p.name = drawn, drawn.name
	}
	d.names = names
}

// byClaim puts those who spoke last first, then those with a camera, and then those who can be heard.
func (d *Director) byClaim(a, b *person) int {
	return cmp.Or(d.turns[b.Id].Compare(d.turns[a.Id]), cmp.Compare(b.presence(), a.presence()))
}

func (p *person) presence() int {
	switch {
	case p.camera != nil:
		return 2
	case p.audible:
		return 1
	}
	return 0
}

// first returns up to n people in order of joining, so that nobody moves because another talks.
func first(people []*person, n int) []*person {
	return slices.SortedFunc(slices.Values(people[:min(n, len(people))]), func(a, b *person) int { return cmp.Compare(a.Id, b.Id) })
}

func (d *Director) faces(people []*person, places []image.Rectangle) (scene Scene) {
	for i, p := range people {
		tile := tileOf(p, p.camera, places[i])
		tile.Speaking = p.Id == d.speaker && len(people) > 1
		tile.HalfRate = p.Id != d.speaker && smallTiles*tile.Dy() <= d.Canvas.Y
		scene = append(scene, tile)
	}
	return scene
}

func tileOf(p *person, track *signalpb.Track, place image.Rectangle) Tile {
	return Tile{Rectangle: place, Name: p.name, Track: track.GetId(), Layer: layerFor(track, place.Size())}
}

// layerFor takes a screen's best layer, since the others may have fewer frames or unreadable text.
func layerFor(track *signalpb.Track, size image.Point) int {
	fills := func(l *signalpb.Layer) bool {
		return float64(l.Width)*stretch >= float64(size.X) || float64(l.Height)*stretch >= float64(size.Y)
	}
	if i := slices.IndexFunc(track.GetLayers(), fills); i >= 0 && track.Source != signalpb.Source_SOURCE_SCREEN {
		return i
	}
	return max(len(track.GetLayers())-1, 0)
}
