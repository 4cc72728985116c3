package parts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/recorder/capture"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// film stores a part that begins at some second, with a picture for each letter of a script and a second for each word.
// The letters are e for VP8, n for VP9 and a for AV1, and a capital is a keyframe. It returns the next picture's number.
func film(t *testing.T, place Place, began, picture int, script string) int {
	codecs := map[string]signalpb.Codec{"e": signalpb.Codec_CODEC_VP8, "n": signalpb.Codec_CODEC_VP9, "a": signalpb.Codec_CODEC_AV1}
	track := capture.Track{Track: &signalpb.Track{Id: 7, Source: signalpb.Source_SOURCE_CAMERA, Codec: codecs["e"], Layers: []*signalpb.Layer{{}}}, Identity: "ada"}
	w := Begin(t.Context(), place, second(began), 1)
	sink := NewTracks(w, origin, second(began))
	for n, word := range strings.Fields(script) {
		for letter := range strings.SplitSeq(word, "") {
			from := client.Origin{Video: true, Codec: codecs[strings.ToLower(letter)]}
			sink.Frame(track, &client.Frame{Origin: from, Keyframe: letter < "a", Captured: second(began + n), Data: fmt.Appendf(nil, "<%d>", picture)})
			picture++
		}
		check(t, sink.Tick(capture.State{Heard: second(began + n), Tracks: map[uint32]capture.Track{7: track}}))
	}
	check(t, cmp.Or(sink.Close(), w.Close()))
	return picture
}

func TestEachRunOfOneCodecIsAFile(t *testing.T) {
	for name, c := range map[string]struct {
		parts []string
		want  string
	}{
		"one codec in two parts":   {[]string{"N n", "N n"}, ".mkv VP9 <0><1><2><3>"},
		"a change and back":        {[]string{"N n nE e eN"}, ".mkv VP9 <0><1><2>, -2.mkv VP8 <3><4><5>, -3.mkv VP9 <6>"},
		"a change between parts":   {[]string{"E e", "A a"}, ".mkv VP8 <0><1>, -2.mkv AV1 <2><3>"},
		"a run that spans a crash": {[]string{"N E", "E N"}, ".mkv VP9 <0>, -2.mkv VP8 <1><2>, -3.mkv VP9 <3>"},
		"changes without end": {
			[]string{"ENENENENEN n n n n n N"},
			".mkv VP8 <0>, -2.mkv VP9 <1>, -3.mkv VP8 <2>, -4.mkv VP9 <3>, -5.mkv VP8 <4>, -6.mkv VP9 <5>, -7.mkv VP8 <6><8> hole, -8.mkv VP9 <15>",
		},
	} {
		place, picture := PlaceOf(storage.Folder(t.TempDir()), "room", "id"), 0
		for n, script := range c.parts {
			picture = film(t, place, 10*n, picture, script)
		}
		r, err := Finish(t.Context(), place, stopped(20), "")
		check(t, err)
		var files []string
		for _, f := range r.Files {
			content, err := place.Read(t.Context(), place.path(f.Name))
			check(t, err)
			codec := regexp.MustCompile(`V_(VP8|VP9|AV1)`).FindSubmatch(content)[1]
			files = append(files, fmt.Sprintf("%s %s %s%s", strings.TrimPrefix(f.Name, "7-ada-camera"), codec, words(content), strings.Repeat(" hole", len(f.Holes))))
		}
		if got := strings.Join(files, ", "); got != c.want {
			t.Errorf("%s gives %s, want %s", name, got, c.want)
		}
	}
}

// The last release keeps a part's tracks by their ids. It would put VP9 behind a header of VP8, and then remove the parts.
func TestOnlyAPartWithNoBetterCodecCanBeReadByTrackIDs(t *testing.T) {
	for script, readable := range map[string]bool{"E e": true, "N n": false, "E N": false} {
		place := PlaceOf(storage.Folder(t.TempDir()), "room", "id")
		film(t, place, 0, 0, script)
		plan, err := (&finisher{Place: place}).plan(t.Context())
		check(t, err)
		var parts []struct{ Tracks map[uint32]file }
		if err := json.Unmarshal(plan, &parts); (err == nil) != readable {
			t.Errorf("reading %q gives the error %v", script, err)
		}
	}
}
