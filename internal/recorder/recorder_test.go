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

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// busyRoom plays the gateway of a room with streams that wait to be finished.
type busyRoom struct {
	mu     sync.Mutex
	vacant int
}

func (b *busyRoom) RoundTrip(request *http.Request) (*http.Response, error) {
	var report adminpb.RecorderReport
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = protojson.Unmarshal(body, &report)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	answer := new(adminpb.Assignment)
	if report.Id == "" && b.vacant > 0 {
		b.vacant--
		report.Id = fmt.Sprint(b.vacant)
	}
	if report.Id != "" {
		answer.Part, answer.Recording = 1, &adminpb.Recording{Id: report.Id, Format: recording.RTMP, State: recording.Finishing}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(admin.JSON(answer)))}, err
}

func TestOneMentionOfARoomHasAllOfItsRecordingsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordings = 20
		room := &busyRoom{vacant: recordings}
		cfg := Config{Gateways: []string{"http://gateway.invalid"}, Storage: storage.Folder(t.TempDir()), Key: func() (token.Key, error) {
			return token.Key{ID: "key", Secret: make([]byte, 32)}, nil
		}}
		r := &recorder{Config: cfg, gateways: &gateways{Config: cfg, transport: room}, taken: make(chan struct{}, recordings)}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.tryRoom(ctx, ctx, "room")
		r.jobs.Wait()
		if room.vacant > 0 {
			t.Errorf("%d are left", room.vacant)
		}
	})
}
