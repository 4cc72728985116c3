package webhook

import (
	"sync"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// An ended room's log is kept for lossTimeout to announce a loss. After that, one
// notice stands for all such rooms, or a dead endpoint would fill the store with them.
const lossTimeout = 15 * time.Minute

// orphans announces the losses of rooms that are gone. Its notice must outlive the worker too,
// so one room's log is marked, and kept until the notice is delivered. Whoever loads that log owes it.
type orphans struct {
	queue *Queue

	mu sync.Mutex
	// keeper is the room whose mark has committed, or nil.
	keeper *Queue
}

// AnnounceLoss tells the app of a loss that may be about any room. That has no log position, so the time orders its id.
func (s *Sender) AnnounceLoss() {
	q, now := s.orphans.queue, time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.backlog.loss = &pending{q.newNotice(typeLost, 0, 0, &logpb.Entry{Event: &signalpb.Event{Position: uint64(now.UnixMicro())}, TimeUs: now.UnixMicro()}), now}
	q.wake()
}

// overdueAfter is longer than a sound endpoint takes, and shorter than a rollout.
const overdueAfter = 500 * time.Millisecond

// NoticeOverdue reports that the app has failed to take the notice of AnnounceLoss.
func (s *Sender) NoticeOverdue() bool {
	q := s.orphans.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.backlog.loss != nil && time.Since(q.backlog.loss.since) > overdueAfter
}

// KeepsLosses takes whether the room's log has a committed mark, and returns whether it should have one.
// If the room has ended with a loss that has long been owed, and some log is marked, it hands that loss over.
func (q *Queue) KeepsLosses(marked bool) bool {
	o := &q.sender.orphans
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.keeper != nil && o.keeper.ctx.Err() != nil {
		o.keeper = nil
	}
	if marked && o.keeper == nil {
		o.keeper = q
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if b := &q.backlog; q.ended && len(b.waiting) == 0 && b.loss != nil && time.Since(b.loss.since) > lossTimeout {
		if o.keeper == nil {
			return true
		}
		q.sender.AnnounceLoss()
		b.acknowledge(b.loss.position())
	}
	if o.keeper == q && o.queue.Lost() == 0 {
		o.keeper = nil
	}
	return o.keeper == q
}
