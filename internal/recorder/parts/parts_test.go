package parts

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/recorder/capture"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var origin = time.Date(2027, 1, 6, 9, 30, 0, 0, time.UTC)

func second(n int) time.Time { return origin.Add(time.Duration(n) * time.Second) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// faulty calls before ahead of each write, which fails if that does.
type faulty struct {
	storage.Storage
	before func() error
}

func (f faulty) Create(ctx context.Context, name string, content io.Reader, size int64) error {
	if err := f.before(); err != nil {
		return err
	}
	return f.Storage.Create(ctx, name, content, size)
}

// Append writes half of what it fails to write, as on a disk that fills.
func (f faulty) Append(ctx context.Context, name string, offset int64, data []byte) error {
	if err := f.before(); err != nil {
		_ = f.Storage.Append(ctx, name, offset, data[:len(data)/2])
		return err
	}
	return f.Storage.Append(ctx, name, offset, data)
}

func (f faulty) RemoveAll(ctx context.Context, folder string) error {
	if err := f.before(); err != nil {
		return err
	}
	return f.Storage.RemoveAll(ctx, folder)
}

// speak begins a part, and gives it a word for each of some seconds.
func speak(t *testing.T, place Place, from, to int) *Writer {
	w, track := Begin(t.Context(), place, second(from), 1), capture.Track{Track: &signalpb.Track{Id: 7}, Identity: "ada"}
	w.Describe(&adminpb.Recording{Format: "tracks", Started: timestamppb.New(origin)})
	sink := NewTracks(w, origin, second(from))
	for n := from; n <= to; n++ {
		sink.Frame(track, &client.Frame{Timestamp: uint32(n + 1), Captured: second(n), Data: fmt.Appendf(nil, "<%d>", n)})
		check(t, w.Hear(second(n)))
		check(t, sink.Tick(capture.State{Heard: second(n), Tracks: map[uint32]capture.Track{7: track}}))
	}
	check(t, sink.Close())
	return w
}

func stopped(at int) *adminpb.Recording {
	return &adminpb.Recording{Format: "tracks", Started: timestamppb.New(origin), Stopped: timestamppb.New(second(at))}
}

func words(content []byte) string {
	return strings.Join(regexp.MustCompile(`<\d+>`).FindAllString(string(content), -1), "")
}

// describe returns a finished recording's words, and its holes in seconds.
func describe(t *testing.T, place Place, r *adminpb.Recording) string {
	content, err := place.Read(t.Context(), place.path(r.Files[0].Name))
	check(t, err)
	if len(content) != int(r.Files[0].Size) {
		t.Errorf("the file has %d bytes, and is described as %v", len(content), r.Files[0])
	}
	text := words(content)
	for _, hole := range r.Holes {
		text += fmt.Sprintf(" %d-%d", hole.From.Seconds-origin.Unix(), hole.To.Seconds-origin.Unix())
	}
	return text
}

func TestAFullDiskLosesNothingThatMemoryCanHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var spacious atomic.Bool
		place := PlaceOf(faulty{storage.Folder(t.TempDir()), func() error { return map[bool]error{false: syscall.ENOSPC}[spacious.Load()] }}, "room", "id")
		w := speak(t, place, 0, 5)
		time.Sleep(time.Minute)
		if problem := w.Problem(); !strings.Contains(problem, "no space") {
			t.Errorf("the problem is %q", problem)
		}
		w.mu.Lock()
		w.backlog += maxBacklog
		w.mu.Unlock()
		if w.Hear(second(6)) == nil {
			t.Error("the capture may go on for ever")
		}
		spacious.Store(true)
		check(t, w.Close())
		r, err := Finish(t.Context(), place, stopped(60), "")
		check(t, err)
		if describe(t, place, r) != "<0><1><2><3><4><5> 5-60" || w.Problem() != "" {
			t.Errorf("got %s, and the problem %q", describe(t, place, r), w.Problem())
		}
	})
}

func TestALaterHolderWaitsForWhatAFullDiskHasHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var spacious atomic.Bool
		place := PlaceOf(faulty{storage.Folder(t.TempDir()), func() error { return map[bool]error{false: syscall.ENOSPC}[spacious.Load()] }}, "room", "id")
		w := speak(t, place, 0, 5)
		time.Sleep(retryAfter / 2)
		if AwaitBacklogs(t.Context(), place) == nil {
			t.Error("the recording may be finished while the disk is full")
		}
		spacious.Store(true)
		check(t, AwaitBacklogs(t.Context(), place))
		r, err := Finish(t.Context(), place, stopped(5), "")
		check(t, cmp.Or(w.Close(), err))
		if len(r.Files) == 0 || describe(t, place, r) != "<0><1><2><3><4><5>" {
			t.Errorf("got %v", r)
		}
	})
}

func TestAFinisherMayStandStillBeforeAnyWrite(t *testing.T) {
	for stall := range 4 {
		folder := storage.Folder(t.TempDir())
		place := PlaceOf(folder, "room", "id")
		check(t, speak(t, place, 3, 5).Close())
		check(t, speak(t, place, 9, 10).Close())
		var announced *adminpb.Recording
		var then string
		writes := 0
		late, err := Finish(t.Context(), PlaceOf(faulty{folder, func() (err error) {
			writes++
			if writes == stall+1 {
				check(t, speak(t, place, 6, 7).Close()) // A recorder that was replaced stores its backlog only now.
				announced, err = Finish(t.Context(), place, stopped(11), "")
				then = describe(t, place, announced)
			}
			return err
		}}, "room", "id"), stopped(11), "")
		if err != nil {
			late, err = Finish(t.Context(), place, stopped(11), "")
		}
		check(t, err)
		want := map[bool]string{true: "<3><4><5><6><7><9><10> 0-3 5-6 7-9", false: "<3><4><5><9><10> 0-3 5-9"}[stall == 0]
		// The backlog stays if it has come too late for the plan, unless a finisher was already about to remove all parts.
		left, _ := os.ReadDir(place.String())
		wantLeft := []int{2, 3, 3, 2}[stall]
		if now := describe(t, place, late); then != want || now != want || !proto.Equal(late, announced) || len(left) != wantLeft {
			t.Errorf("after %d writes, the recording was %q and is %q, in the files %v", stall, then, now, left)
		}
	}
}

// The store has gone back to a time before the first stop, so the room takes the recording for a running one.
func TestWhatIsRecordedAfterARecordingWasFinishedIsKeptAndListedAsAHole(t *testing.T) {
	place := PlaceOf(storage.Folder(t.TempDir()), "room", "id")
	check(t, speak(t, place, 0, 2).Close())
	if closed, err := IsClosed(t.Context(), place); closed || err != nil {
		t.Errorf("before its stop, the recording is closed: %v, %v", closed, err)
	}
	_, err := Finish(t.Context(), place, stopped(2), "")
	check(t, err)
	if closed, err := IsClosed(t.Context(), place); !closed || err != nil {
		t.Errorf("once it is finished, the recording is closed: %v, %v", closed, err)
	}
	late := speak(t, place, 10, 12)
	check(t, late.Close())
	r, err := Finish(t.Context(), place, stopped(12), "")
	check(t, err)
	if got := describe(t, place, r); got != "<0><1><2> 2-12" {
		t.Errorf("the recording has %s", got)
	}
	kept, err := place.Read(t.Context(), place.path(partsFolder, late.manifest.Name, late.manifest.Tracks[run{track: 7}].Name))
	if words(kept) != "<10><11><12>" {
		t.Errorf("the later part has %q: %v", words(kept), err)
	}
}

func TestARecordingWithNoFileHasFailed(t *testing.T) {
	place := PlaceOf(storage.Folder(t.TempDir()), "room", "id")
	w := Begin(t.Context(), place, origin, 1)
	w.Describe(stopped(3))
	sink := NewTracks(w, origin, origin)
	check(t, cmp.Or(w.Hear(second(3)), sink.Tick(capture.State{Heard: second(3)}), sink.Close(), w.Close()))
	r, err := Finish(t.Context(), place, stopped(3), "")
	if err != nil || r.State != recording.Failed || r.Problem != recording.ProblemEmpty {
		t.Errorf("got %v, %v", r, err)
	}
}

// slowToList calls before ahead of each list.
type slowToList faulty

func (s slowToList) Folders(ctx context.Context, folder string) ([]string, error) {
	if err := s.before(); err != nil {
		return nil, err
	}
	return s.Storage.Folders(ctx, folder)
}

func TestPartsThatAnotherHasJustJoinedAreNotTakenForAnEmptyRecording(t *testing.T) {
	folder := storage.Folder(t.TempDir())
	place := PlaceOf(folder, "room", "id")
	check(t, speak(t, place, 0, 1).Close())
	r, err := Finish(t.Context(), PlaceOf(slowToList{folder, func() error {
		_, err := Finish(t.Context(), place, stopped(1), "")
		return err
	}}, "room", "id"), stopped(1), "")
	if err != nil || len(r.Files) != 1 {
		t.Errorf("got %v, %v", r, err)
	}
}

func TestFramesThatTwoPartsHaveAreInTheFileOnce(t *testing.T) {
	place := PlaceOf(storage.Folder(t.TempDir()), "room", "id")
	check(t, speak(t, place, 0, 2).Close())
	w := Begin(t.Context(), place, second(3), 2)
	next := NewTracks(w, origin, second(3))
	next.Frame(capture.Track{Track: &signalpb.Track{Id: 7}, Identity: "ada"}, &client.Frame{Timestamp: 3, Captured: second(2), Data: []byte("<2>")})
	check(t, cmp.Or(next.Tick(capture.State{Heard: second(3)}), next.Close(), w.Close()))
	r, err := Finish(t.Context(), place, stopped(3), "")
	check(t, err)
	if describe(t, place, r) != "<0><1><2>" {
		t.Errorf("the file has %s", describe(t, place, r))
	}
}

func TestPicturesAreLeftOutOnlyIfTheEarlierPartEndsWithThem(t *testing.T) {
	// A picture is its number, and every tenth is a keyframe. The second part begins after picture 13.
	for want, second := range map[string][]int{
		"<10><11><12><13><14>":        {10, 11, 12, 13, 14},
		"<10><11><12><0><11><12><14>": {0, 11, 12, 14},
	} {
		place, at := PlaceOf(storage.Folder(t.TempDir()), "room", "id"), func(n int) time.Time { return origin.Add(time.Duration(n) * 33 * time.Millisecond) }
		for began, pictures := range map[int][]int{0: {10, 11, 12}, 14: second} {
			w := Begin(t.Context(), place, at(began), 1)
			sink := NewTracks(w, origin, at(began))
			for _, n := range pictures {
				track := capture.Track{Track: &signalpb.Track{Id: 7, Layers: []*signalpb.Layer{{}}}}
				sink.Frame(track, &client.Frame{Origin: client.Origin{Video: true}, Keyframe: n%10 == 0, Captured: at(n), Data: fmt.Appendf(nil, "<%d>", n)})
			}
			check(t, cmp.Or(sink.Tick(capture.State{Heard: at(14)}), sink.Close(), w.Close()))
		}
		r, err := Finish(t.Context(), place, stopped(1), "")
		check(t, err)
		if describe(t, place, r) != want {
			t.Errorf("the file has %s, want %s", describe(t, place, r), want)
		}
	}
}

func TestAnEarlierPartLeavesThePlaylistAlone(t *testing.T) {
	first, second := &manifest{Name: "1", SegmentsMs: []int64{2000}}, &manifest{Name: "2", SegmentsMs: []int64{2000}}
	live := second.extend(first.extend(first.extend(nil)))
	second.SegmentsMs = append(second.SegmentsMs, 500)
	finished := wholePlaylist([]manifest{*first, *second})
	if first.extend(live) != nil || second.extend(finished) != nil || string(second.extend(live))+playlistEnd != string(finished) {
		t.Errorf("the live playlist is\n%s\nand the finished one\n%s", live, finished)
	}
}

func TestAPlaylistOnlyGrowsAtItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		place, wish := PlaceOf(storage.Folder(t.TempDir()), "room", "id"), stopped(8)
		wish.Format = recording.HLS
		replaced, next := Begin(t.Context(), place, origin, 1), Begin(t.Context(), place, second(6), 2)
		for _, segment := range []struct {
			w    *Writer
			from int
		}{{replaced, 0}, {next, 6}, {replaced, 2}} {
			segment.w.Describe(wish)
			segment.w.AddSegment([]byte("film"), second(segment.from), second(segment.from+2))
			synctest.Wait()
		}
		check(t, cmp.Or(replaced.Close(), next.Close()))
		read := func(name string) string {
			content, err := place.Read(t.Context(), place.path(name))
			check(t, err)
			return string(content)
		}
		live := read(recording.PlaylistFile)
		r, err := Finish(t.Context(), place, wish, "")
		check(t, err)
		if ended := read(recording.PlaylistFile); ended != live+playlistEnd {
			t.Fatalf("the live playlist was\n%s\nand has become\n%s", live, ended)
		}
		if len(r.Files) != 2 || strings.Count(read(r.Files[0].Name), ".ts") != 3 {
			t.Fatalf("the files are %v", r.Files)
		}
		if left := r.Files[1].Holes; len(left) != 1 || !proto.Equal(left[0], span{second(2), second(4)}.shown()) {
			t.Errorf("the live playlist has the holes %v", left)
		}
	})
}

func FuzzNamesAreSafeAndApart(f *testing.F) {
	for _, pair := range [][2]string{{"a/b", "a_b"}, {"..", "."}, {"-rf", "rf"}, {"-", "--"}, {"会议", "会社"}, {strings.Repeat("x", 127), strings.Repeat("x", 128)}} {
		f.Add(pair[0], pair[1])
	}
	safe := regexp.MustCompile(`^\w[\w.-]{0,99}$`)
	f.Fuzz(func(t *testing.T, a, b string) {
		if a != "" && (!safe.MatchString(roomFolder(a)) || !safe.MatchString(trackName(1, a, "camera")) || a != b && roomFolder(a) == roomFolder(b)) {
			t.Errorf("%q gives %q and %q, and %q gives %q", a, roomFolder(a), trackName(1, a, "camera"), b, roomFolder(b))
		}
	})
}
