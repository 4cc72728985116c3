package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// finishTimeout is how long a stop waits for the files of its recordings.
const finishTimeout = time.Minute

// finishRecordings stops the cluster's recordings, waits for their files, and says where those are.
func finishRecordings(c *cluster.Cluster, folder string, out io.Writer) error {
	ctx, cancel := context.WithTimeout(c.Context(), finishTimeout)
	defer cancel()
	api, err := adminOf(ctx, c)
	if err != nil {
		return err
	}
	rooms, err := recordedRooms(ctx, api, folder)
	for _, room := range rooms {
		var list adminpb.Recordings
		err = errors.Join(err, api.Call(ctx, http.MethodGet, admin.RecordingsPath(room), nil, &list))
		for _, r := range list.Recordings {
			if !recording.Over(r.State) {
				err = errors.Join(err, finish(ctx, api, room, r, out))
			}
		}
	}
	return err
}

func adminOf(ctx context.Context, c *cluster.Cluster) (admin.Client, error) {
	ready := c.ReadyGateways(ctx)
	if len(ready) == 0 {
		return admin.Client{}, errors.New("no gateway is ready")
	}
	signed, err := c.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	return admin.Client{URL: ready[0].URL(), Token: signed}, err
}

// recordedRooms returns those that have a meeting, and those whose meeting has left parts.
func recordedRooms(ctx context.Context, api admin.Client, folder string) (names []string, err error) {
	var live adminpb.Rooms
	err = api.Call(ctx, http.MethodGet, admin.Path("rooms"), nil, &live)
	for _, room := range live.Rooms {
		names = append(names, room.Name)
	}
	unfinished, _ := parts.AllUnfinished(ctx, storage.Folder(folder)) // The folder may hold other things too.
	for _, found := range unfinished {
		names = append(names, found.Room)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func finish(ctx context.Context, api admin.Client, room string, r *adminpb.Recording, out io.Writer) error {
	_, _ = fmt.Fprintf(out, "Finishing the recording %s of the room %q...\n", r.Id, room)
	id := r.Id
	err := api.Call(ctx, http.MethodPost, admin.Path("rooms", room, "recordings", id, "stop"), nil, r)
	for err == nil && !recording.Over(r.State) {
		time.Sleep(100 * time.Millisecond)
		err = api.Call(ctx, http.MethodGet, admin.RecordingsPath(room, id), nil, r)
	}
	if r.State == recording.Failed {
		_, _ = fmt.Fprintln(out, "  It has failed:", r.Problem)
	}
	for _, file := range r.Files {
		_, _ = fmt.Fprintln(out, " ", filepath.Join(r.Location, file.Name))
	}
	return err
}
