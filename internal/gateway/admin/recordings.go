package admin

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (c *call) startRecording() (*adminpb.Recording, error) {
	var m adminpb.StartRecording
	c.body = &m
	if c.ContentLength != 0 {
		if err := c.decode(&m); err != nil {
			return nil, err
		}
	}
	wish := &signalpb.StartRecording{Format: cmp.Or(m.GetFormat(), recording.MP4), Height: m.GetHeight(), Layout: m.GetLayout(), Track: m.GetTrack(), Name: m.GetName(), Label: m.GetLabel()}
	if wish.Track != 0 {
		wish.Format = cmp.Or(m.GetFormat(), recording.Tracks)
	}
	// An empty url is an unset variable, and must not make a file in place of a stream.
	if c.rawBody != nil && c.bodyHas("url") {
		destination, err := recording.ParseStreamURL(m.GetUrl())
		if err != nil {
			return nil, refusal(signalpb.Error_CODE_INVALID, "%v", err)
		}
		wish.Format, wish.SealedUrl = cmp.Or(m.GetFormat(), recording.RTMP), c.Sealer.Seal([]byte(destination.WithSecrets()), streamContext(c.room))
	}
	if err := recording.Check(wish); err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "%v", err)
	}
	return c.changeRecording(&signalpb.Change{Kind: &signalpb.Change_StartRecording{StartRecording: wish}})
}

func (c *call) setRecordingLayout() (*adminpb.Recording, error) {
	var m adminpb.SetLayout
	c.body = &m
	if err := c.decode(&m); err != nil {
		return nil, err
	}
	wish := &signalpb.RecordingLayout{Id: c.PathValue("recording"), Layout: m.GetLayout()}
	return c.changeRecording(&signalpb.Change{Kind: &signalpb.Change_RecordingLayout{RecordingLayout: wish}})
}

func streamContext(room string) []byte { return []byte("stream of " + room) }

func (c *call) stopRecording() (*adminpb.Recording, error) {
	id := c.PathValue("recording")
	stopped, err := c.changeRecording(&signalpb.Change{Kind: &signalpb.Change_StopRecording{StopRecording: &signalpb.StopRecording{Id: id}}})
	if failed, ok := errors.AsType[*Error](err); ok && failed.Status == http.StatusNotFound {
		// The end of its meeting may have stopped it first.
		if found, _ := c.findRecording(id); found != nil && !recording.Running(found.GetState()) {
			return found, nil
		}
	}
	return stopped, err
}

// changeRecording answers with the recording that a change has started, changed or stopped.
func (c *call) changeRecording(change *signalpb.Change) (*adminpb.Recording, error) {
	event, err := c.change(change)
	if err != nil {
		return nil, err
	}
	told := event.GetRecording()
	found, _ := c.findRecording(told.GetId()) // The change has committed, whether or not it can now be read.
	return cmp.Or(found, &adminpb.Recording{Id: told.GetId(), State: told.GetState(), Format: told.GetFormat(), Layout: told.GetLayout()}), nil
}

// RecordingsPath returns the route that reads a room's recordings, or with an id one of them.
func RecordingsPath(room string, id ...string) string {
	return PathWith(url.Values{"room": {room}}, append([]string{"recordings"}, id...)...)
}

func (c *call) listRecordings() (*adminpb.Recordings, error) {
	all, err := c.recordings()
	return &adminpb.Recordings{Recordings: all}, err
}

func (c *call) showRecording() (*adminpb.Recording, error) {
	return c.findRecording(c.PathValue("recording"))
}

func (c *call) findRecording(id string) (*adminpb.Recording, error) {
	all, err := c.recordings()
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(all, func(r *adminpb.Recording) bool { return r.GetId() == id })
	if i < 0 {
		return nil, refusal(signalpb.Error_CODE_NOT_FOUND, "the room has no recording %q", id)
	}
	return all[i], nil
}

// recordings works between meetings too.
func (c *call) recordings() ([]*adminpb.Recording, error) {
	r, err := c.rooms.describe(c.Context(), c.room)
	if errors.Is(err, ErrNoRoom) {
		err = nil
	}
	return r.GetRecordings(), err
}
