package webhook

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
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

// Queue delivers one room's events. Its methods never wait for the endpoint.
type Queue struct {
	ctx    context.Context
	sender *Sender
	room   string
	shard  uint32
	// progress belongs to the goroutine that is sending.
	progress progress

	mu      sync.Mutex
	backlog backlog
	sending bool
	// epoch is the newest one seen, and ended says that no meeting has begun since the last room.ended.
	epoch uint64
	ended bool
	// era is that of the owner's claim.
	era      uint32
	idFloors epochs.IDFloors
	// release ends the hold of StoreReset, and is nil without one.
	release func()
}

// From is where a room's earlier owners got to, as its log records.
type From struct {
	Shard int
	// Notified is the position through which events were delivered, and Lost that through which they were given up.
	Notified, Lost uint64
	// GapIsLoss says that if the log starts after both, it may have dropped events that were owed.
	GapIsLoss bool
	// Ended says that the log's last meeting is over, and KeepsLosses that the log stands for those of others.
	Ended, KeepsLosses bool
	IDFloors           epochs.IDFloors
	// Withheld has the entries that have committed after the log, and are yet to be added. They may recount some of it.
	Withheld []*logpb.Entry
}

func (s *Sender) newQueue(ctx context.Context, room string, shard int) *Queue {
	return &Queue{ctx: ctx, sender: s, room: room, shard: uint32(shard)}
}

// Resume starts a room's deliveries with what its log still owes. They go on until ctx ends.
func (s *Sender) Resume(ctx context.Context, log *logpb.Log, from From) (*Queue, error) {
	if from.KeepsLosses {
		s.AnnounceLoss()
	}
	if from.GapIsLoss && log.GetFirst() > max(from.Notified, from.Lost)+1 {
		from.Lost = log.GetFirst() - 1
		slog.Error("a room's log no longer has webhook events that may be owed", "room", log.GetRoom(), "through", from.Lost)
	}
	q := s.newQueue(ctx, log.GetRoom(), from.Shard)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.backlog.done, q.epoch, q.ended = from.Notified, log.GetClaim().GetEpoch(), from.Ended
	q.idFloors = from.IDFloors
	// Ids must rise, so a loss takes the epoch of the last event that was lost, or else of the oldest one kept.
	q.era = epochs.EraOf(log.GetClaim())
	lossEpoch, lossEra, eras := q.epoch, q.era, epochs.Eras(log)
	owed, err := owedEntries(log, from)
	if err != nil {
		return nil, err
	}
	for i, epoch := range epochs.Epochs(log) {
		position := log.GetFirst() + uint64(i)
		if i == 0 || position <= from.Lost {
			lossEpoch, lossEra = epoch, eras[i]
		}
		q.add(epoch, eras[i], owed[i])
	}
	if from.Lost > from.Notified {
		q.backlog.loss = &pending{q.newNotice(typeLost, lossEpoch, lossEra, &logpb.Entry{Event: &signalpb.Event{Position: from.Lost}}), time.Now()}
	}
	q.wake()
	return q, nil
}

// owedEntries returns an entry for each of a log's records, with its last summaries. Those that are not owed are nil.
func owedEntries(log *logpb.Log, from From) ([]*logpb.Entry, error) {
	owed, recounts := make([]*logpb.Entry, len(log.GetRecords())), room.Recounts{}
	for _, entry := range from.Withheld {
		recounts.Note(entry)
	}
	for i, record := range slices.Backward(log.GetRecords()) {
		position := log.GetFirst() + uint64(i)
		if position <= max(from.Notified, from.Lost) {
			break
		}
		entry, err := room.EntryOf(position, record)
		if err != nil {
			return nil, err
		}
		recounts.Note(entry)
		if typeOf(entry) != "" {
			owed[i] = recounts.Apply(entry)
		}
	}
	return owed, nil
}

// Add takes the room's next committed entry, with the epoch that wrote it. It
// keeps those that have a webhook, and never changes them.
func (q *Queue) Add(epoch uint64, entry *logpb.Entry) {
	if typeOf(entry) == "" {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.add(epoch, q.era, entry)
	q.wake()
}

func (q *Queue) add(epoch uint64, era uint32, entry *logpb.Entry) {
	if kind := typeOf(entry); kind != "" {
		q.epoch, q.ended = max(q.epoch, epoch), kind == typeEnded || q.ended && entry.GetRecording() != nil
		q.backlog.waiting = append(q.backlog.waiting, pending{q.newNotice(kind, epoch, era, entry), time.Now()})
	}
}

// SetIDFloors replaces the floors. They must give every event that has been added the id that it has.
func (q *Queue) SetIDFloors(floors epochs.IDFloors) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.idFloors = floors
}

// StoreReset tells the app that the room was lost with the store's last era. No log
// has that event, so it takes the last id of the room's generation, which is the same from any owner.
// The room's next meeting waits for it, since the app would skip that id after a higher one.
func (q *Queue) StoreReset(scene *logpb.Scene, summaries ...*signalpb.Summary) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.ended {
		end := &signalpb.End{Reason: signalpb.End_REASON_STORE_RESET}
		event := &signalpb.Event{Position: math.MaxInt64, Kind: &signalpb.Event_Ended{Ended: end}}
		q.add(q.idFloors.Lift(q.epoch, math.MaxUint64)|math.MaxUint32, q.era, &logpb.Entry{Event: event, TimeUs: time.Now().UnixMicro(), Scene: scene, Summaries: summaries})
		q.release = q.sender.Hold(q.room, q.epoch)
		q.wake()
	}
}

// Progress returns the position through which the app has heard of everything, and
// that of the first event still owed, which is 0 if there is none.
func (q *Queue) Progress() (done, owed uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.backlog.waiting) > 0 {
		owed = q.backlog.waiting[0].position()
	}
	return q.backlog.done, owed
}

// Settled takes the position through which the queue has been given the log's events. It returns
// that through which nothing is owed, which may be of a record that has no webhook.
func (q *Queue) Settled(added uint64) uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch b := &q.backlog; {
	case b.loss != nil:
		return b.done
	case len(b.waiting) > 0:
		return b.waiting[0].position() - 1
	}
	return added
}

// Lost returns the position through which events were given up, or 0 once the app has been told.
func (q *Queue) Lost() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.backlog.loss == nil {
		return 0
	}
	return q.backlog.loss.position()
}

// GiveUp drops the events before a position, which the log can no longer keep.
func (q *Queue) GiveUp(before uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.drop(q.backlog.countWhile(func(p pending) bool { return p.position() < before }))
}

func (q *Queue) drop(n int) {
	if n > 0 {
		q.backlog.giveUp(n, time.Now())
		dropped.Add(float64(n))
		slog.Error("gave up on webhook events", "room", q.room, "events", n, "through", q.backlog.loss.position())
	}
}

func (q *Queue) wake() {
	if !q.sending && (q.backlog.loss != nil || len(q.backlog.waiting) > 0) {
		q.sending = true
		go q.send()
	}
}

func (q *Queue) send() {
	size, pause := maxBatchBytes, time.Duration(0)
	for q.pending() {
		if released := q.held(); released != nil {
			select {
			case <-released:
			case <-q.ctx.Done():
			case <-time.After(lastRetry): // Events that are held can become overdue too.
			}
			continue
		}
		var batch []Event
		var err error
		// The batch is made last, so that it has all that came during the wait.
		q.sender.connections.inTurn(q.ctx, func() {
			batch = q.batch(size)
			if len(batch) > 0 {
				err = q.deliver(batch)
			}
		})
		switch {
		case len(batch) == 0:
			continue
		case err == nil:
			pause = 0
			continue
		case q.ctx.Err() != nil:
			return
		case errors.Is(err, errTooLarge) && len(batch) > 1:
			size /= 2
			continue
		}
		failures.Inc()
		if pause == 0 {
			slog.Warn("a webhook failed, and will be tried again", "room", q.room, "error", err)
		}
		pause = min(max(2*pause, firstRetry), lastRetry)
		select {
		case <-q.ctx.Done():
		case <-time.After(pause/2 + rand.N(pause/2)):
		}
	}
}

// deliver posts a batch, and forgets as much of it as the app has taken.
func (q *Queue) deliver(batch []Event) (err error) {
	var taken int
	if q.sender.format != nil {
		taken, err = q.sender.postEach(q.ctx, q.room, batch, &q.progress)
	} else {
		for _, request := range q.requests(batch) {
			if err := q.sender.post(q.ctx, request); err != nil {
				return err
			}
		}
		taken = len(batch)
	}
	if taken > 0 {
		q.mu.Lock()
		defer q.mu.Unlock()
		delivered.Add(float64(q.backlog.acknowledge(batch[taken-1].GetEvent().GetPosition())))
	}
	return err
}

// pending gives up what is overdue, and reports whether there is more to send.
func (q *Queue) pending() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	b := &q.backlog
	q.sending = q.ctx.Err() == nil
	if q.sending {
		q.drop(b.overdue(time.Now()))
		q.sending = b.loss != nil || len(b.waiting) > 0
	}
	if !q.sending && q.release != nil {
		q.release()
		q.release = nil
	}
	return q.sending
}

func (q *Queue) held() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.sender.holds.before(q.room, q.epoch)
}

func (q *Queue) batch(size int) []Event {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.backlog.batch(size - sizeInList(q.envelope()))
}

// envelope returns a request with no events.
func (q *Queue) envelope() *adminpb.Webhook { return &adminpb.Webhook{Room: q.room, Shard: q.shard} }
