package recorder

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// busyRoom plays the gateway of a room with streams that wait to be finished.
type busyRoom struct {
	mu     sync.Mutex
	vacant int
	// track is what each records, or 0. If ended is not nil, no holder's report is answered until that is closed.
	track uint32
	ended chan struct{}
	// version is the room's, and last is the newest report.
	version uint32
	last    *adminpb.RecorderReport
}

func (b *busyRoom) RoundTrip(request *http.Request) (*http.Response, error) {
	var report adminpb.RecorderReport
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = protojson.Unmarshal(body, &report)
	}
	if report.Id != "" && b.ended != nil {
		<-b.ended
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	answer := &adminpb.Assignment{Version: b.version}
	b.last = &report
	if report.Id == "" && b.vacant > 0 {
		b.vacant--
		report.Id = fmt.Sprint(b.vacant)
	}
	if report.Id != "" {
		answer.Part, answer.Recording = 1, &adminpb.Recording{Id: report.Id, Format: recording.RTMP, State: recording.Finishing, Track: b.track}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(admin.JSON(answer)))}, err
}

func recorderOf(t *testing.T, room *busyRoom, capacity int) *recorder {
	cfg := Config{Gateways: []string{"http://gateway.invalid"}, Storage: storage.Folder(t.TempDir()), Capacity: capacity, Key: func() (token.Key, error) {
		return token.Key{ID: "key", Secret: make([]byte, 32)}, nil
	}}
	return newRecorder(cfg, &gateways{Config: cfg, transport: room})
}

func TestOneMentionOfARoomHasAllOfItsRecordingsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordings = 20
		room := &busyRoom{vacant: recordings}
		r := recorderOf(t, room, recordings)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.tryRoom(ctx, ctx, "room")
		r.jobs.Wait()
		if room.vacant > 0 {
			t.Errorf("%d are left", room.vacant)
		}
	})
}

func TestRecordingsOfOneTrackDoNotUseUpTheCapacity(t *testing.T) {
	const recordings, capacity = 30, 2
	for track, want := range map[uint32]int{0: capacity, 7: capacity + singlesPerPlace*capacity} {
		synctest.Test(t, func(t *testing.T) {
			room := &busyRoom{vacant: recordings, track: track, ended: make(chan struct{})}
			r := recorderOf(t, room, capacity)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			r.tryRoom(ctx, ctx, "room")
			synctest.Wait()
			if taken := recordings - room.vacant; taken != want {
				t.Errorf("with track %d, %d are taken, want %d", track, taken, want)
			}
			close(room.ended)
			r.jobs.Wait()
			if held := len(r.taken) + len(r.singles); held > 0 {
				t.Errorf("%d places stay taken", held)
			}
		})
	}
}

func TestARecorderThatIsFullOfProgrammesTakesSingleTracks(t *testing.T) {
	knownbug.Expect(t, "the track is not taken")
	synctest.Test(t, func(t *testing.T) {
		room := &busyRoom{vacant: 1, track: 7}
		r := recorderOf(t, room, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.taken <- struct{}{}
		r.tryRoom(ctx, ctx, "room")
		r.jobs.Wait()
		if room.vacant > 0 {
			t.Error("the track is not taken")
		}
	})
}

// A gateway of the last release refuses a report with a field that it does not know, and the job would then never end.
func TestLapsesAreReportedOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	for at, want := range map[uint32]bool{0: false, version.Lapses - 1: false, version.Lapses: true} {
		room := &busyRoom{vacant: 1, version: at}
		h := newHold(t.Context(), recorderOf(t, room, 1).gateways, &adminpb.RecorderReport{Id: "id"})
		h.confirm()
		for _, capturing := range []bool{true, false, true, false} {
			h.tell(capturing, "")
		}
		h.confirm()
		if (room.last.Lapsed != nil) != want || (len(room.last.PastLapses) == 1) != want {
			t.Errorf("at version %d the report is %v", at, room.last)
		}
	}
}

// strictGateway refuses every report as malformed.
type strictGateway struct{}

func (strictGateway) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusBadRequest, Body: io.NopCloser(bytes.NewReader(admin.JSON(&adminpb.Error{Code: "invalid"})))}, nil
}

func TestAReportThatIsRefusedAsMalformedIsNotRepeatedForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := recorderOf(t, nil, 1).gateways
		g.transport = strictGateway{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		newHold(ctx, g, &adminpb.RecorderReport{Id: "id"}).confirm()
		if ctx.Err() != nil {
			t.Error("the job keeps its place")
		}
	})
}
