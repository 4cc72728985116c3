package programme

import (
	"strings"
	"testing"
)

func TestALayerThatWasLeftOutIsJoinedOnlyWhereItDependsOnNothingMissing(t *testing.T) {
	// A frame is its temporal layer, or k for a keyframe. It may be followed by s if it is a sync point, and by - if it can be spared.
	// Its fate is d for drawn, o for only decoded, or a dot.
	for frames, want := range map[string]string{
		"k- 0- 0- 0- 0 0":               "dododd",
		"k- 2s- 1s- 2- 0- 2s- 1- 2-":    "d.d.d.d.",
		"k- 1s- 0- 1- 0-":               "d.d.d",
		"k- 2s- 1s 2 0 2s 1 2":          "d.d.dddd",
		"k- 2s- 1s 2 k 2 1 2":           "d.d.dddd",
		"k- 1s- 0 2s 1 2s 0 2s 1s 2 2s": "d.d...d.d.d",
	} {
		var thinned thinning
		var got []byte
		for word := range strings.FieldsSeq(frames) {
			frame := videoFrame{key: word[0] == 'k', temporal: uint8(max(strings.IndexByte("012", word[0]), 0)), layerSync: strings.Contains(word, "s")}
			got = append(got, "do."[thinned.next(frame, strings.HasSuffix(word, "-"))])
		}
		if string(got) != want {
			t.Errorf("%s have the fates %s, want %s", frames, got, want)
		}
	}
}
