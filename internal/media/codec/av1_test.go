package codec

import (
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestASpatialLayerOfAV1IsNoticed(t *testing.T) {
	for payload, want := range map[string]bool{
		"\x10\x34\x08frame":     true,  // One OBU, of spatial layer 1.
		"\x20\x07\x34\x10frame": true,  // The first of two, behind its length.
		"\x10\x34\x40frame":     false, // Only a temporal layer.
		"\x10\x30\x08frame":     false, // No extension.
		"\x90\x34\x08frame":     false, // The rest of an earlier OBU.
		"\x00\xff":              false,
		"":                      false,
	} {
		if got := FormatOf(signalpb.Codec_CODEC_AV1).HidesLayer([]byte(payload)); got != want {
			t.Errorf("%q: got %v", payload, got)
		}
	}
}
