package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

type recordingsSalvageCommand struct {
	Location     *string `arg:"" optional:"" help:"The location of the recording to finish. With none, those that can be finished are listed."`
	storageFlags `embed:""`
}

func (c *recordingsSalvageCommand) Run(ctx context.Context, parent *recordingsCommand) error {
	if err := mistakes(c.checkStorage()); err != nil {
		return err
	}
	s, err := c.storage()
	if err != nil {
		return err
	}
	ctx = storage.Insist(ctx, func(err error) { slog.Warn("trying the storage again", "error", err) })
	if c.Location == nil {
		return parent.listAbandoned(ctx, s)
	}
	found, err := parts.UnfinishedAt(ctx, s, *c.Location)
	if err != nil {
		return err
	}
	if tended, err := parent.tends(ctx, found); err != nil {
		return err
	} else if tended {
		return fmt.Errorf("the room %q still has that recording, so a recorder will finish it", found.Room)
	}
	result, err := found.Finish(ctx, c.FFmpeg)
	if err != nil {
		return err
	}
	return parent.print(result)
}

// tends reports whether the cluster will finish a recording by itself.
func (c *recordingsCommand) tends(ctx context.Context, found parts.Unfinished) (bool, error) {
	var known adminpb.Recordings
	err := c.call(ctx, http.MethodGet, admin.RecordingsPath(found.Room), nil, &known)
	return slices.ContainsFunc(known.Recordings, func(r *adminpb.Recording) bool { return r.Id == found.Recording.Id && !recording.Over(r.State) }), err
}

func (c *recordingsCommand) listAbandoned(ctx context.Context, s storage.Storage) error {
	all, unread := parts.AllUnfinished(ctx, s)
	var abandoned adminpb.Recordings
	for _, found := range all {
		if tended, err := c.tends(ctx, found); err != nil {
			return err
		} else if !tended {
			abandoned.Recordings = append(abandoned.Recordings, found.Recording)
		}
	}
	return errors.Join(unread, c.show(&abandoned, func(row func(...any)) {
		row("LOCATION", "FORMAT", "STARTED", "STOPPED")
		for _, r := range abandoned.Recordings {
			row(r.Location, r.Format, moment(r.Started), moment(r.Stopped))
		}
	}))
}
