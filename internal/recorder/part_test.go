package recorder

import (
	"testing"

	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
)

func TestTracksAreKeptInVP8WhileAnOlderRecorderMayFinishThem(t *testing.T) {
	for _, c := range []struct {
		format  string
		version uint32
		better  bool
	}{
		{recording.Tracks, 0, false},
		{recording.Tracks, version.TrackRuns - 1, false},
		{recording.Tracks, version.TrackRuns, true},
		{recording.MP4, 0, true},
	} {
		vp9, av1 := betterCodecs(&adminpb.Assignment{Recording: &adminpb.Recording{Format: c.format}, Version: c.version}, ffmpeg.Libraries{AV1: true})
		if vp9 != c.better || av1 != c.better {
			t.Errorf("%s at version %d takes VP9: %v, and AV1: %v", c.format, c.version, vp9, av1)
		}
	}
}
