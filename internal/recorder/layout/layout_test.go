package layout

import (
	"fmt"
	"image"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var hd = image.Pt(1280, 720)

// meeting has people named p1, p2 and so on. Person n has the microphone 100+n and the camera 200+n.
func meeting(people uint32) *signalpb.Roster {
	roster := &signalpb.Roster{Participants: []*signalpb.Participant{{Id: 999, Identity: "viewer", Grants: &signalpb.Grants{Subscribe: true}}}}
	layers := []*signalpb.Layer{{Width: 320, Height: 180}, {Width: 640, Height: 360}, {Width: 1280, Height: 720}}
	for n := uint32(1); n <= people; n++ {
		roster.Participants = append(roster.Participants, &signalpb.Participant{Id: n, Identity: fmt.Sprint("p", n)})
		roster.Tracks = append(roster.Tracks,
			&signalpb.Track{Id: 100 + n, Participant: n, Codec: signalpb.Codec_CODEC_OPUS},
			&signalpb.Track{Id: 200 + n, Participant: n, Source: signalpb.Source_SOURCE_CAMERA, Layers: layers})
	}
	return roster
}

func (s Scene) String() string {
	var tiles []string
	for _, t := range s {
		tiles = append(tiles, fmt.Sprintf("%s:%d/%d", t.Name, t.Track, t.Layer))
	}
	return strings.Join(tiles, " ")
}

func TestTilesFitTheCanvasAndNeverOverlap(t *testing.T) {
	for _, height := range []int{360, 540, 720, 1080} {
		for people := range uint32(30) {
			for _, layout := range []string{recording.Speaker, recording.Grid, recording.Single} {
				d := Director{Canvas: image.Pt(height*16/9, height)}
				scene := d.Direct(layout, meeting(people), 0, time.Now())
				most := map[string]int{recording.Speaker: 6, recording.Grid: 25, recording.Single: 1}[layout]
				if len(scene) != min(int(people), most) {
					t.Fatalf("%s shows %d of %d people", layout, len(scene), people)
				}
				for i, tile := range scene {
					wrong := tile.Empty() || !tile.In(image.Rectangle{Max: d.Canvas}) || (tile.Min.X|tile.Min.Y|tile.Max.X|tile.Max.Y)&1 != 0
					for _, other := range scene[:i] {
						wrong = wrong || tile.Overlaps(other.Rectangle)
					}
					if wrong {
						t.Fatalf("%s of %d people at %dp has the tile %v", layout, people, height, tile.Rectangle)
					}
				}
			}
		}
	}
}

func TestWhoIsShownAndInWhichLayer(t *testing.T) {
	d, roster, start := Director{Canvas: hd}, meeting(7), time.Now()
	expect := func(what, layout string, loudest uint32, ms int, want string) {
		t.Helper()
		if got := d.Direct(layout, roster, loudest, start.Add(time.Duration(ms)*time.Millisecond)).String(); got != want {
			t.Errorf("%s: got %s", what, got)
		}
	}
	expect("the first talker", "", 107, 0, "p7:207/2 p1:201/0 p2:202/0 p3:203/0 p4:204/0 p5:205/0")
	expect("a cough", recording.Single, 106, 2000, "p7:207/2")
	expect("after the cough", recording.Single, 107, 2200, "p7:207/2")
	roster.Tracks[11].Muted = true
	expect("another begins", recording.Single, 106, 3000, "p7:207/2")
	expect("a talker with no camera", recording.Speaker, 106, 3500, "p6:0/0 p1:201/0 p2:202/0 p3:203/0 p4:204/0 p7:207/0")
	expect("a grid", recording.Grid, 106, 3600, "p1:201/1 p2:202/1 p3:203/1 p4:204/1 p5:205/1 p6:0/0 p7:207/1")
	roster.Tracks = append(roster.Tracks, &signalpb.Track{Id: 300, Participant: 2, Source: signalpb.Source_SOURCE_SCREEN, Layers: roster.Tracks[1].Layers})
	expect("a screen", recording.Grid, 106, 3700, "p2:300/2 p1:201/0 p2:202/0 p3:203/0 p6:0/0 p7:207/0")
	for i, name := range []string{"Bob", "Robert"} {
		roster.Participants[2].Name = name
		expect("a name that changes again at once", recording.Single, 106, 4000+i, "Bob:300/2")
	}
	expect("a little later", recording.Single, 106, 7000, "Robert:300/2")
}

func TestOnlyListenersInSmallTilesAreDrawnAtHalfTheRate(t *testing.T) {
	for people, small := range map[uint32]bool{4: false, 9: true} {
		d := Director{Canvas: hd}
		for _, tile := range d.Direct(recording.Grid, meeting(people), 101, time.Now()) {
			if tile.HalfRate != (small && tile.Name != "p1") {
				t.Errorf("among %d, %s is drawn at half the rate: %v", people, tile.Name, tile.HalfRate)
			}
		}
	}
}
