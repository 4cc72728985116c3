package recording

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// maxRunning is how many recordings and streams a meeting may have at once, besides those of single tracks.
	maxRunning    = 4
	maxLabel      = 256
	defaultHeight = 720
)

// Check says why no room would start this recording, if none would.
func Check(wish *signalpb.StartRecording) error {
	format := wish.GetFormat()
	switch makesOneFile := format == MP4 || SoundOnly(format) || wish.GetTrack() != 0; {
	case !slices.Contains([]string{MP4, HLS, RTMP, M4A, Ogg, Tracks}, format):
		return errors.New("the format must be mp4, hls, rtmp, m4a, ogg or tracks")
	case (format == RTMP) != (len(wish.SealedUrl) > 0):
		return errors.New("the format rtmp needs a url, and no other takes one")
	case !HasPicture(format) && wish.Height != 0:
		return fmt.Errorf("the format %s takes no height, since it draws no picture", format)
	case !slices.Contains([]uint32{0, 360, 540, 720, 1080}, wish.Height):
		return errors.New("the height must be 360, 540, 720 or 1080")
	case wish.Track != 0 && format != Tracks:
		return errors.New("only the format tracks takes a track")
	case wish.Name != "" && !makesOneFile:
		return errors.New("only a recording that makes one file takes a name")
	case PlainName(wish.Name) != wish.Name:
		return errors.New("a name has up to 64 ASCII letters, digits, - and _, and does not begin with -")
	case len(wish.Label) > maxLabel:
		return fmt.Errorf("a label has up to %d bytes", maxLabel)
	case wish.Layout != "":
		return checkLayout(format, wish.Layout)
	}
	return nil
}

func checkLayout(format, layout string) error {
	switch {
	case !HasPicture(format):
		return fmt.Errorf("the format %s takes no layout, since it draws no picture", format)
	case !slices.Contains([]string{Speaker, Grid, Single}, layout):
		return errors.New("the layout must be speaker, grid or single")
	}
	return nil
}

// SetLayout returns the entry that gives a recording a layout. If it has that one, the entry only repeats the state.
func SetLayout(r *logpb.Recording, layout string) (*logpb.Entry, error) {
	if err := checkLayout(r.Shown.Format, layout); err != nil {
		return nil, err
	}
	if !Running(r.Shown.State) {
		return nil, errors.New("the recording has been stopped")
	}
	return cmp.Or(change(r, func(r *logpb.Recording) { r.Shown.Layout = layout }), &logpb.Entry{Event: announcement(r)}), nil
}

// CheckSpace says why the list can take no further recording, if it cannot.
func (l List) CheckSpace(wish *signalpb.StartRecording) error {
	running := slices.DeleteFunc(slices.Clone(l), func(r *logpb.Recording) bool { return !Running(r.Shown.State) || r.Shown.Track != 0 })
	switch {
	case len(running) >= maxRunning && wish.GetTrack() == 0:
		return fmt.Errorf("a meeting may have %d recordings and streams at once", maxRunning)
	case len(l) >= maxListed && !slices.ContainsFunc(l, isOver):
		return fmt.Errorf("the room has %d recordings that are yet to be finished", maxListed)
	}
	return nil
}

// Start returns the entry that starts a recording, for a wish that has passed Check.
func Start(id, by string, wish *signalpb.StartRecording) *logpb.Entry {
	shown := &adminpb.Recording{Id: id, State: Starting, Format: wish.Format, Layout: wish.Layout, Track: wish.Track, Name: wish.Name, Label: wish.Label, StartedBy: by}
	if HasPicture(wish.Format) {
		shown.Height = cmp.Or(wish.Height, defaultHeight)
	}
	return entryOf(&logpb.Recording{Shown: shown, SealedUrl: wish.SealedUrl})
}

// Stop returns the entry that stops a recording. For one that has been stopped, it only repeats the state.
func Stop(r *logpb.Recording) *logpb.Entry {
	if !Running(r.Shown.State) {
		return &logpb.Entry{Event: announcement(r)}
	}
	return change(r, func(r *logpb.Recording) {
		if shown := r.Shown; shown.Format == RTMP && shown.State == Starting { // No file can show that it never began.
			r.Holder, r.Part, shown.Problem = 0, 0, cmp.Or(shown.Problem, "the stream was stopped before it was active")
		}
		r.Shown.State = Finishing
	})
}
