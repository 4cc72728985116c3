//go:build faults

package recording

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestEachFormatHoldsThroughAWorkersKillAndDrain(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Workers: 3, Recorders: 1}, nil)
	m.converse()
	ids := m.record("mp4", "hls", "tracks")
	for _, fault := range []func(*cluster.Process) error{(*cluster.Process).Kill, (*cluster.Process).Drain} {
		time.Sleep(2 * time.Second)
		m.handOff(fault)
	}
	time.Sleep(4 * time.Second) // By now an owner would have given up on a recorder that it did not hear.
	m.stop(ids...)
	m.awaitState("", ids...)
	for _, id := range ids {
		r := m.awaitEnd(id, unbroken)
		m.checkFiles(r)
		if len(r.Holes) > 0 {
			t.Errorf("%s has the holes %v", r.Format, r.Holes)
		}
	}
}

func TestAStreamOutlastsItsServerAndItsRecorderAndKeepsItsKeySecret(t *testing.T) {
	t.Parallel()
	server, url := newRTMPServer(t)
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	id, refused := m.start(&adminpb.StartRecording{Url: url, Height: 360}), m.start(&adminpb.StartRecording{Url: url + "-mistyped", Height: 360})
	m.awaitState("active", id)
	server.kill()
	m.awaitState("interrupted", id)
	server.start()
	m.awaitState("active", id)
	watch := func(connection int) {
		await(t, "MediaMTX to offer the stream", func() bool { return server.streams() >= connection })
		film := filepath.Join(t.TempDir(), "film.flv")
		run(t, "ffmpeg", "-i", url, "-t", "5", "-c", "copy", film)
		sounds, name := listen(t, film), fmt.Sprint("the stream's connection ", connection)
		checkInStep(t, name, look(t, film), sounds(beepPitch+adaPitch), 2*time.Second)
		if lasts(sounds(bobPitch), true) < 4*time.Second {
			t.Errorf("%s lacks the quiet voice", name)
		}
	}
	watch(1)
	if r := m.awaitEnd(refused, "starting finishing failed"); !strings.Contains(r.Problem, "rtmp://127.0.0.1:") {
		t.Errorf("a wrong key gives the problem %q", r.Problem)
	}

	m.addRecorder()
	check(t, m.cluster.Process("rec1").Kill())
	watch(2)
	m.awaitState("active", id)
	m.stop(id)
	if r := m.awaitEnd(id, "starting active interrupted active interrupted active finishing finished"); len(r.Holes) < 2 {
		t.Errorf("the stream was out twice, and has the holes %v", r.Holes)
	}

	var log adminpb.Log
	check(t, m.call(http.MethodGet, nil, &log, admin.Path("rooms", roomName, "log")))
	m.note(append(admin.JSON(&log), admin.JSON(m.get(refused))...), nil)
	for name, content := range contents(t, m.cluster.Logs()) { // The store's disk is in there too.
		if strings.Contains(content, streamKey) {
			t.Errorf("%s has the stream's key", name)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if bytes.Contains(m.shown, []byte(streamKey)) {
		t.Error("a feed, a webhook or an answer has the stream's key")
	}
}

// No new part can be granted then, and the owner hears of the hole only afterwards.
func TestAStreamThatItsServerDropsIsTriedAgainInAStoreOutage(t *testing.T) {
	t.Parallel()
	server, url := newRTMPServer(t)
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	id := m.start(&adminpb.StartRecording{Url: url, Height: 360})
	m.awaitState("active", id)
	await(t, "MediaMTX to offer the stream", func() bool { return server.streams() > 0 })
	for _, node := range m.cluster.Processes(cluster.Store) {
		check(t, node.Pause())
	}
	dropped := time.Now()
	server.kill()
	server.start()
	before := server.streams()
	time.Sleep(12 * time.Second)
	if server.streams() == before {
		t.Fatal("the stream is not back after 12 s")
	}
	back, film := time.Now(), filepath.Join(t.TempDir(), "film.flv")
	run(t, "ffmpeg", "-i", url, "-t", "5", "-c", "copy", film)
	checkInStep(t, "the stream's second connection", look(t, film), listen(t, film)(beepPitch+adaPitch), 2*time.Second)

	for _, node := range m.cluster.Processes(cluster.Store) {
		check(t, node.Resume())
	}
	await(t, "a hole from the drop until the stream was back", func() bool {
		r := new(adminpb.Recording)
		_ = m.call(http.MethodGet, nil, r, admin.RecordingsPath(roomName, id)) // It fails until the store has a leader.
		return slices.ContainsFunc(r.Holes, func(hole *adminpb.Span) bool {
			return hole.To != nil && hole.From.AsTime().Sub(dropped).Abs() < 3*time.Second && hole.To.AsTime().Before(back)
		})
	})
}

// contents returns all files under a folder, by their paths from there.
func contents(t testing.TB, folder string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(folder, func(path string, _ os.DirEntry, err error) error {
		if content, unreadable := os.ReadFile(path); unreadable == nil {
			files[strings.TrimPrefix(path, folder+"/")] = string(content)
		}
		return err
	}))
	return files
}

func TestARecordingWaitsForARecorderAndSaysSo(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{}, nil)
	m.converse()
	for _, wish := range []*adminpb.StartRecording{
		{Format: "avi"}, {Format: "rtmp"}, {Format: "tracks", Height: 720}, {Height: 721}, {Format: "mp4", Url: "rtmp://127.0.0.1/live/key"},
		{Url: "/tmp/film.flv"}, {Url: "http://127.0.0.1/live"}, {Url: "rtmp://127.0.0.1/live/key timeout=1"}, {Url: "rtmp:///live/key"},
		{Url: "rtmp://127.0.0.1:1:localhost:1/live/key"},
	} {
		if refusal, _ := errors.AsType[*admin.Error](m.call(http.MethodPost, wish, new(adminpb.Recording), admin.Path("rooms", roomName, "recordings"))); refusal == nil || refusal.Status != http.StatusBadRequest {
			t.Errorf("%v gets %v", wish, refusal)
		}
	}
	abandoned, id := m.start(&adminpb.StartRecording{}), m.start(&adminpb.StartRecording{Format: "tracks"})
	m.awaitProblem(id, "no recorder")
	m.awaitState("starting", id)
	m.stop(abandoned)
	m.awaitEnd(abandoned, "starting finishing failed")
	m.addRecorder()
	m.awaitState("active", id)
	time.Sleep(4 * time.Second)
	m.stop(id, id)
	r := m.awaitEnd(id, unbroken)
	var list adminpb.Recordings
	check(t, m.call(http.MethodGet, nil, &list, admin.RecordingsPath(roomName)))
	m.checkFiles(r)
	if len(r.Holes) != 1 || r.Problem != "" || len(list.Recordings) != 2 {
		t.Errorf("the recording is %v, and the list %v", r, &list)
	}
}

func TestMoreTracksThanAParticipantHasSlotsForAreAllRecorded(t *testing.T) {
	t.Parallel()
	const people = 40
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	id := m.record("tracks")[0]
	for i := range people {
		p := m.enter(fmt.Sprint("person", i))
		p.hum(adaPitch)
		p.show(signalpb.Source_SOURCE_CAMERA, "red", "320x180", false)
	}
	time.Sleep(4 * time.Second)
	m.stop(id)
	r := m.awaitEnd(id, unbroken)
	if len(r.Files) != 2*people {
		t.Fatalf("there are %d files", len(r.Files))
	}
	for _, file := range r.Files {
		var frames float64
		_, err := fmt.Sscan(string(run(t, "ffprobe", "-count_packets", "-show_entries", "stream=nb_read_packets", "-of", "csv=p=0", filepath.Join(r.Location, file.Name))), &frames)
		length, rate := file.Span.To.AsTime().Sub(file.Span.From.AsTime()).Seconds(), map[string]float64{"camera": 30, "microphone": 50}[file.Source]
		if err != nil || frames < 3*rate || frames > (length+0.2)*rate {
			t.Errorf("%s has %v frames in %.2f s: %v", file.Name, frames, length, err)
		}
	}
}
