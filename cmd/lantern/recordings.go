package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

type recordingsCommand struct {
	adminFlags `embed:""`

	Start  recordingsStartCommand  `cmd:"" help:"Record a room's meeting, or stream it out."`
	List   recordingsListCommand   `cmd:"" help:"List a room's recent recordings."`
	Show   recordingsShowCommand   `cmd:"" help:"Show a recording, with its files and holes."`
	Layout recordingsLayoutCommand `cmd:"" help:"Change the layout of a recording or a stream."`
	Stop   recordingsStopCommand   `cmd:"" help:"Stop a recording."`

	Salvage recordingsSalvageCommand `cmd:"" help:"Make the files of a recording that the cluster has lost or given up, from its parts in the storage."`
}

type recordingArgument struct {
	roomArgument `embed:""`
	ID           string `arg:"" help:"The recording's id."`
}

type recordingsStartCommand struct {
	roomArgument `embed:""`
	Format       string `nonempty:"" placeholder:"FORMAT" help:"mp4, hls, rtmp, m4a, ogg or tracks. The default is mp4, or rtmp with --url-file."`
	URLFile      string `name:"url-file" nonempty:"" placeholder:"FILE" help:"Holds the rtmp:// or rtmps:// URL to stream to, with its key. It may be /dev/stdin."`
	Height       uint32 `placeholder:"PIXELS" help:"360, 540, 720 or 1080. The default is 720."`
	Layout       string `nonempty:"" placeholder:"LAYOUT" help:"speaker, grid or single. The default is speaker."`
	Track        uint32 `placeholder:"ID" help:"Record only this track, until it ends."`
	Name         string `nonempty:"" placeholder:"NAME" help:"Of the MP4 file or of that track's, without its extension."`
	Label        string `nonempty:"" placeholder:"TEXT" help:"A note that answers and webhooks repeat."`
	Wait         bool   `help:"Return only once the meeting is being recorded, and fail if it has a problem before."`
}

func (c *recordingsStartCommand) Run(ctx context.Context, parent *recordingsCommand) error {
	wish, r := &adminpb.StartRecording{Format: c.Format, Height: c.Height, Layout: c.Layout, Track: c.Track, Name: c.Name, Label: c.Label}, new(adminpb.Recording)
	if c.URLFile != "" {
		text, err := os.ReadFile(c.URLFile)
		wish.Url = strings.TrimSpace(string(text))
		if err != nil {
			return err
		} else if wish.Url == "" {
			return usageError{errors.New("--url-file holds no URL")}
		}
	}
	if err := parent.call(ctx, http.MethodPost, c.path("recordings"), wish, r); err != nil {
		return err
	}
	return parent.await(ctx, c.Room, r, c.Wait, recording.Starting)
}

type recordingsLayoutCommand struct {
	recordingArgument `embed:""`
	Layout            string `arg:"" help:"speaker, grid or single."`
}

func (c *recordingsLayoutCommand) Run(ctx context.Context, parent *recordingsCommand) error {
	var r adminpb.Recording
	if err := parent.call(ctx, http.MethodPut, c.path("recordings", c.ID, "layout"), &adminpb.SetLayout{Layout: c.Layout}, &r); err != nil {
		return err
	}
	return parent.print(&r)
}

type recordingsStopCommand struct {
	recordingArgument `embed:""`
	Wait              bool `help:"Return only once its files are safely stored, and fail if it has a problem before."`
}

func (c *recordingsStopCommand) Run(ctx context.Context, parent *recordingsCommand) error {
	r := new(adminpb.Recording)
	if err := parent.call(ctx, http.MethodPost, c.path("recordings", c.ID, "stop"), nil, r); err != nil {
		return err
	}
	return parent.await(ctx, c.Room, r, c.Wait, recording.Finishing)
}

// await prints a recording: with wait, once it has left a state, or has a new problem.
func (c *recordingsCommand) await(ctx context.Context, room string, r *adminpb.Recording, wait bool, state string) (err error) {
	for known := r.Problem; wait && err == nil && r.State == state && (r.Problem == "" || r.Problem == known); {
		time.Sleep(100 * time.Millisecond)
		next := new(adminpb.Recording)
		if err = c.call(ctx, http.MethodGet, admin.RecordingsPath(room, r.Id), nil, next); err == nil {
			r = next
		}
	}
	if wait && err == nil && r.Problem != "" {
		err = fmt.Errorf("the recording is %s: %q", r.State, r.Problem)
	}
	return errors.Join(c.print(r), err)
}

type recordingsListCommand struct {
	roomArgument `embed:""`
}

func (c *recordingsListCommand) Run(ctx context.Context, parent *recordingsCommand) error {
	var list adminpb.Recordings
	if err := parent.call(ctx, http.MethodGet, admin.RecordingsPath(c.Room), nil, &list); err != nil {
		return err
	}
	return parent.show(&list, func(row func(...any)) {
		row("ID", "FORMAT", "STATE", "STARTED", "RECORDER", "PROBLEM")
		for _, r := range list.GetRecordings() {
			row(r.GetId(), r.GetFormat(), r.GetState(), moment(r.GetStarted()), r.GetRecorder(), r.GetProblem())
		}
	})
}

type recordingsShowCommand struct {
	recordingArgument `embed:""`
}

func (c *recordingsShowCommand) Run(ctx context.Context, parent *recordingsCommand) error {
	var r adminpb.Recording
	if err := parent.call(ctx, http.MethodGet, admin.RecordingsPath(c.Room, c.ID), nil, &r); err != nil {
		return err
	}
	return parent.print(&r)
}

func (c *recordingsCommand) print(r *adminpb.Recording) error {
	return c.show(r, func(row func(...any)) {
		for _, field := range [][2]string{
			{"Id", r.GetId()}, {"Format", r.GetFormat()}, {"Layout", r.GetLayout()}, {"Label", r.GetLabel()}, {"State", r.GetState()}, {"Problem", r.GetProblem()}, {"Started", moment(r.GetStarted())},
			{"Started by", r.GetStartedBy()}, {"Stopped", moment(r.GetStopped())}, {"Recorder", r.GetRecorder()}, {"Location", r.GetLocation()},
		} {
			if field[1] != "" {
				row(field[0], field[1])
			}
		}
		holes := func(label string, spans []*adminpb.Span) {
			for _, s := range spans {
				row(label, fmt.Sprintf("%v from %s", s.GetTo().AsTime().Sub(s.GetFrom().AsTime()), moment(s.GetFrom())))
			}
		}
		holes("Hole", r.GetHoles())
		for _, file := range r.GetFiles() {
			row("File", fmt.Sprintf("%s (%d bytes)", file.GetName(), file.GetSize()))
			holes("  Hole", file.GetHoles())
		}
		if r.GetTruncated() {
			row("More", "recording.json lists all files and holes")
		}
	})
}

// moment returns "" for no time.
func moment(at *timestamppb.Timestamp) string {
	return when(at != nil, at.AsTime().Format("2006-01-02T15:04:05.000Z"))
}
