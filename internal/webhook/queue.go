package webhook

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// An event is given up once it has waited for maxAge under one owner, or has
	// maxQueued others behind it: until then the store keeps all of the room's
	// history from that event on.
	maxAge    = 5 * time.Minute
	maxQueued = 20000
	// maxBatch is the most events in one request. With one request at a time for
	// a room, batches are what keeps up with a burst of joins.
	maxBatch = 100

	firstRetry = 200 * time.Millisecond
	lastRetry  = 10 * time.Second
)

var (
	events = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "lantern_worker_webhook_events_total", Help: "Webhook events, by whether they were delivered or dropped.",
	}, []string{"outcome"})
	delivered, dropped = events.WithLabelValues("delivered"), events.WithLabelValues("dropped")

	failures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lantern_worker_webhook_failures_total", Help: "Webhook requests that failed and will be tried again.",
	})
)

// Queue holds one room's undelivered events. Its methods never wait for the endpoint.
type Queue struct {
	ctx    context.Context
	sender *Sender
	room   string

	mu      sync.Mutex
	waiting []waiter
	sending bool
	done    uint64
}

type waiter struct {
	*adminpb.Notice
	since time.Time
}

// Queue starts a room's deliveries from a log's records after the position
// notified. They go on until ctx ends.
func (s *Sender) Queue(ctx context.Context, log *logpb.Log, notified uint64) (*Queue, error) {
	q := &Queue{ctx: ctx, sender: s, room: log.GetRoom(), done: notified}
	for i, epoch := range room.Epochs(log) {
		if position := log.GetFirst() + uint64(i); position > notified {
			event, err := room.EventOf(position, log.GetRecords()[i])
			if err != nil {
				return nil, err
			}
			q.Add(epoch, event)
		}
	}
	return q, nil
}

func typeOf(event *signalpb.Event) string {
	switch event.GetKind().(type) {
	case *signalpb.Event_Moved:
		if event.GetPosition() == 1 {
			return "room.started"
		}
	case *signalpb.Event_Ended:
		return "room.ended"
	case *signalpb.Event_Joined:
		return "participant.joined"
	case *signalpb.Event_Left:
		return "participant.left"
	case *signalpb.Event_Published:
		return "track.published"
	case *signalpb.Event_Unpublished:
		return "track.unpublished"
	}
	return ""
}

// Add takes the room's next committed event, and the epoch that wrote it. It
// keeps those that have a webhook, and never changes them.
func (q *Queue) Add(epoch uint64, event *signalpb.Event) {
	kind := typeOf(event)
	if kind == "" {
		return
	}
	notice := &adminpb.Notice{Id: fmt.Sprintf("%016x-%016x", epoch, event.GetPosition()), Type: kind, Event: event}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, waiter{notice, time.Now()})
	if !q.sending {
		q.sending = true
		go q.send()
	}
}

// Progress returns the position of the last event that was delivered or given
// up, and that of the first one still owed, which is 0 if there is none.
func (q *Queue) Progress() (done, owed uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) > 0 {
		owed = q.waiting[0].GetEvent().GetPosition()
	}
	return q.done, owed
}

func (q *Queue) send() {
	for pause := time.Duration(0); ; {
		batch := q.next()
		if len(batch) == 0 {
			return
		}
		err := q.sender.post(q.ctx, &adminpb.Webhook{Room: q.room, Events: batch})
		if err == nil {
			delivered.Add(float64(len(batch)))
			q.mu.Lock()
			q.pop(len(batch))
			q.mu.Unlock()
			pause = 0
			continue
		}
		if q.ctx.Err() != nil {
			return
		}
		if failures.Inc(); pause == 0 {
			slog.Warn("a webhook failed, and will be tried again", "room", q.room, "error", err)
		}
		pause = min(max(2*pause, firstRetry), lastRetry)
		select {
		case <-q.ctx.Done():
		case <-time.After(pause/2 + rand.N(pause/2)):
		}
	}
}

// next gives up what is overdue, and returns the next batch.
func (q *Queue) next() (batch []*adminpb.Notice) {
	q.mu.Lock()
	defer q.mu.Unlock()
	overdue := max(0, len(q.waiting)-maxQueued)
	for overdue < len(q.waiting) && time.Since(q.waiting[overdue].since) > maxAge {
		overdue++
	}
	if overdue > 0 {
		q.pop(overdue)
		dropped.Add(float64(overdue))
		slog.Error("gave up on webhook events", "room", q.room, "events", overdue, "through", q.done)
	}
	for _, w := range q.waiting[:min(len(q.waiting), maxBatch)] {
		batch = append(batch, w.Notice)
	}
	q.sending = len(batch) > 0
	return batch
}

func (q *Queue) pop(n int) {
	q.done = q.waiting[n-1].GetEvent().GetPosition()
	clear(q.waiting[:n])
	q.waiting = q.waiting[n:]
}
