package webhook

import (
	"context"
	"net/http"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Format is another product's way of writing webhooks, in which an event takes any number of requests.
type Format interface {
	// Bodies must return the same for the same event, on any worker.
	Bodies(room string, event Event) ([][]byte, error)
	Sign(header http.Header, body []byte) error
}

// Event is one that a Format is to write.
type Event struct {
	*adminpb.Notice
	// Scene is set for the start and end of a meeting, a participant's session or a track.
	Scene *logpb.Scene
}

// NewFormatSender is NewSender for another format. The endpoint must have passed CheckURL.
func NewFormatSender(endpoint string, format Format) *Sender {
	s := senderTo(endpoint, format.Sign)
	s.format = format
	return s
}

// NeedsScenes reports whether entries must be logged with their scenes. The sender may be nil.
func (s *Sender) NeedsScenes() bool { return s != nil && s.format != nil }

// sceneOf also has one for a log's first meeting, whose start is a claim and no entry.
func sceneOf(epoch uint64, entry *logpb.Entry) *logpb.Scene {
	if event := entry.GetEvent(); event.GetPosition() == 1 && event.GetMoved() != nil {
		return &logpb.Scene{Roster: &signalpb.Roster{Life: epoch}, StartedUs: entry.GetTimeUs()}
	}
	return entry.GetScene()
}

// progress counts the requests of one event that the app has taken, so that a failure does not send them all again.
type progress struct {
	event *adminpb.Notice
	taken int
}

// postEach returns how many of the events were delivered whole.
func (s *Sender) postEach(ctx context.Context, room string, events []Event, done *progress) (int, error) {
	for i, event := range events {
		if done.event != event.Notice {
			*done = progress{event: event.Notice}
		}
		bodies, err := s.format.Bodies(room, event)
		for err == nil && done.taken < len(bodies) {
			if err = s.postBody(ctx, bodies[done.taken]); err == nil {
				done.taken++
			}
		}
		if err != nil {
			return i, err
		}
	}
	return len(events), nil
}
