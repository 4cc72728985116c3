//go:build faults

package recording

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// expectAt wants some colours at a place in a film, one after another. It may begin black.
func expectAt(t *testing.T, film, place string, x, y float64, want string) {
	t.Helper()
	if got := strings.TrimPrefix(scenes(lookAt(t, film, x, y)), "-"); got != want {
		t.Errorf("%s of %s shows %q, want %q", place, filepath.Base(film), got, want)
	}
}

func TestTheSpeakerLayoutShowsTheScreenOrElseWhoeverTalks(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	ada, bob := m.converse()
	check(t, m.host.StartRecording("mp4").Wait(m.deadline()))
	id := m.host.Roster().Recordings[0].Id
	m.awaitState("active", id)
	const scene = 2 * time.Second
	ada.quiet.Store(true)
	bob.quiet.Store(false)
	time.Sleep(2 * scene)
	screen := ada.show(signalpb.Source_SOURCE_SCREEN, "lime", "302x700", false)
	time.Sleep(scene)
	check(t, screen.Unpublish().Wait(m.deadline()))
	time.Sleep(scene)
	bob.quiet.Store(true)
	m.enter("李雷").hum(adaPitch) // He has no camera.
	time.Sleep(2 * scene)
	check(t, m.host.StopRecording(id).Wait(m.deadline()))
	r := m.awaitEnd(id, unbroken)
	film := filepath.Join(r.Location, "recording.mp4")
	expectAt(t, film, "the main picture", 0.4, 0.3, "rbgb-")
	// One face is in the middle of the column, and two are above and below that.
	expectAt(t, film, "the upper face", 0.9, 0.35, "r-r")
	expectAt(t, film, "the lower face", 0.9, 0.64, "b-b")
	if r.StartedBy != "host" || r.Layout != "speaker" || len(r.Files[0].Holes) > 0 {
		t.Errorf("the recording is %v", r)
	}
}

func TestALayoutIsChangedWhileRecordingAndOutlastsTheRecorder(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	ids := m.record("mp4", "hls")
	setLayout := func(id, layout string) error {
		return m.call(http.MethodPut, &adminpb.SetLayout{Layout: layout}, new(adminpb.Recording), admin.Path("rooms", roomName, "recordings", id, "layout"))
	}
	if refusal, _ := errors.AsType[*admin.Error](setLayout(ids[0], "circle")); refusal == nil || refusal.Status != http.StatusBadRequest {
		t.Errorf("an unknown layout gets %v", refusal)
	}
	check(t, setLayout(ids[0], "grid"))
	check(t, m.host.SetRecordingLayout(ids[1], "grid").Wait(m.deadline()))
	m.killRecorderAfter(5*time.Second, ids...)
	for _, id := range ids {
		r := m.awaitEnd(id, "starting active interrupted active finishing finished")
		// Ada's picture reaches this place as the speaker's, and Bob's only in the grid.
		colours := lookAt(t, filepath.Join(r.Location, r.Files[0].Name), 0.65, 0.5)
		if got := strings.ReplaceAll(scenes(colours), "-", ""); got != "rb" && got != "rbb" || colours[len(colours)-1] == '-' || r.Layout != "grid" {
			t.Errorf("%s shows %q, and has the layout %q", r.Format, scenes(colours), r.Layout)
		}
		// If the encoder lost a few bytes of its input, her tile would come round to the far edge.
		if edge := scenes(lookAt(t, filepath.Join(r.Location, r.Files[0].Name), 0.975, 0.5)); strings.Contains(edge, "r") {
			t.Errorf("the right edge of %s shows %q", r.Format, edge)
		}
	}
}

func TestSoundAloneIsRecordedThroughARecordersCrash(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	ids := []string{m.start(&adminpb.StartRecording{Format: "m4a"}), m.start(&adminpb.StartRecording{Format: "ogg"})}
	m.awaitState("active", ids...)
	m.killRecorderAfter(4*time.Second, ids...)
	for _, id := range ids {
		r := m.awaitEnd(id, "starting active interrupted active finishing finished")
		file, whole := filepath.Join(r.Location, "recording."+r.Format), r.Stopped.AsTime().Sub(r.Started.AsTime())
		for _, hole := range r.Holes {
			whole -= hole.To.AsTime().Sub(hole.From.AsTime())
		}
		streams, sounds := run(t, "ffprobe", "-show_entries", "stream=codec_type", "-of", "csv=p=0", file), listen(t, file)
		if heard := min(lasts(sounds(adaPitch), true), lasts(sounds(bobPitch), true)); heard < whole-2*time.Second || string(streams) != "audio\n" {
			t.Errorf("%s has the streams %q, and %v of %v", r.Format, streams, heard, whole)
		}
	}
}

// killRecorderAfter stops the recordings once the next recorder has had them for 2 s.
func (m *meeting) killRecorderAfter(wait time.Duration, ids ...string) {
	m.addRecorder()
	time.Sleep(wait)
	check(m, m.cluster.Process("rec1").Kill())
	for _, id := range ids {
		await(m, "the next recorder", func() bool { types, _ := m.hooks(id); return strings.Count(types, "active") == 2 })
	}
	time.Sleep(2 * time.Second)
	m.stop(ids...)
}
