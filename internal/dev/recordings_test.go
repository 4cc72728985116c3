package dev

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

func TestAStopFinishesTheRecordingsThatAreToBeKept(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	out, ended := make(printed, 100), make(chan error, 1)
	cfg := Config{Binary: clustertest.Binary(t), Recordings: t.TempDir(), Out: out}
	go func() { ended <- Run(ctx, cfg) }()
	told := out.await(t, `(?s)Gateways +(\S+).*"demo":\s+(\S+).*Bearer (\S+)' (\S+)/v1/rooms`)
	guest, err := client.New(client.Config{Gateways: told[:1], Token: told[1]})
	must(t, err)
	defer guest.Close()
	must(t, guest.Join(ctx))
	api, r := admin.Client{URL: told[3], Token: told[2]}, new(adminpb.Recording)
	must(t, api.Call(ctx, http.MethodPost, admin.Path("rooms", "demo", "recordings"), &adminpb.StartRecording{Height: 360}, r))
	for began := time.Now(); r.State != recording.Active && time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		must(t, api.Call(ctx, http.MethodGet, admin.RecordingsPath("demo", r.Id), nil, r))
	}
	stop()
	must(t, <-ended)
	_, err = os.Stat(out.await(t, `(\S+/recording\.mp4)`)[0])
	must(t, err)
}
