package parts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// Unfinished is a recording as its parts describe it, for when no room's log does.
type Unfinished struct {
	Room string
	// Recording counts as stopped where its parts end.
	Recording *adminpb.Recording
	place     Place
}

var errNoParts = errors.New("no unfinished recording is there")

// AllUnfinished returns every recording in a storage that has parts and no result. Some may still be running.
func AllUnfinished(ctx context.Context, s storage.Storage) (all []Unfinished, err error) {
	rooms, err := s.Folders(ctx, "")
	for _, room := range rooms {
		ids, failure := s.Folders(ctx, room)
		err = errors.Join(err, failure)
		for _, id := range ids {
			if found, failure := UnfinishedAt(ctx, s, s.Location(path.Join(room, id))); failure == nil {
				all = append(all, found)
			} else if !errors.Is(failure, errNoParts) {
				err = errors.Join(err, failure)
			}
		}
	}
	return all, err
}

// UnfinishedAt returns the recording at one of a storage's locations.
func UnfinishedAt(ctx context.Context, s storage.Storage, location string) (Unfinished, error) {
	location = strings.TrimSuffix(location, "/")
	place := Place{Storage: s, folder: path.Join(path.Base(path.Dir(location)), path.Base(location))}
	if place.String() != location {
		return Unfinished{}, fmt.Errorf("the location %q is not like %s", location, s.Location("ROOM/ID"))
	}
	found, err := readUnfinished(ctx, place)
	if err != nil {
		err = fmt.Errorf("%s: %w", location, err)
	}
	return found, err
}

func readUnfinished(ctx context.Context, place Place) (Unfinished, error) {
	if _, err := place.Read(ctx, place.path(recording.ResultFile)); err == nil {
		return Unfinished{}, errNoParts
	} else if !errors.Is(err, fs.ErrNotExist) {
		return Unfinished{}, err
	}
	plan, err := (&finisher{Place: place}).plan(ctx)
	if errors.Is(err, errEmpty) {
		return Unfinished{}, errNoParts
	} else if err != nil {
		return Unfinished{}, err
	}
	var manifests []manifest
	if err := json.Unmarshal(plan, &manifests); err != nil {
		return Unfinished{}, err
	}
	last := manifests[len(manifests)-1]
	described, err := decodeRecording(last.Recording)
	described.Stopped, described.Location = timestamppb.New(last.Until), place.String()
	return Unfinished{last.Room, described, place}, err
}

// Finish is for a recording that no recorder will be asked to finish. It first watches the parts for some seconds,
// since another cluster that shares the storage may be adding to them.
func (u Unfinished) Finish(ctx context.Context, ffmpeg string) (*adminpb.Recording, error) {
	select {
	case <-time.After(slowAfter):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	later, err := readUnfinished(ctx, u.place)
	if err != nil {
		return nil, err
	}
	if later.Recording.Stopped.AsTime().After(u.Recording.Stopped.AsTime()) {
		return nil, fmt.Errorf("a recorder is still adding to %s", u.place)
	}
	return Finish(ctx, u.place, u.Recording, ffmpeg)
}
