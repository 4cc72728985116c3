package lead

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// preloadLife is how long after a Prepare an Assign may build on it. Workers keep one for longer.
	preloadLife = 3 * time.Second
	// preloadFresh is how long a Prepare serves for further suspicions too.
	preloadFresh = 2 * time.Second

	// Most suspicions are wrong, so their logs get a budget: a few workers' rooms at
	// once, and then a small share of the leader's network.
	preloadBurst = 16 << 20
	preloadRate  = 2 << 20
)

// preloads uses the wait for a verdict. It sends a suspect's rooms to their likely
// successors, so that a claim has only the newer records to bring. It sends only what
// is committed and changes nothing, so it waits for no commit and needs no undoing.
type preloads struct {
	budget *rate.Limiter
	sent   map[string]preload
	// unreported counts those sent since the last Report. Their own round may need no commit.
	unreported int
}

// preload is a Prepare that was sent.
type preload struct {
	to *subscriber
	// The log was under an epoch, and ended at a position.
	epoch, position uint64
	at              time.Time
}

func newPreloads() preloads {
	return preloads{budget: rate.NewLimiter(preloadRate, preloadBurst), sent: map[string]preload{}}
}

func (t *Term) sendPreloads(plan []placement.Successor) {
	if len(plan) > 0 {
		maps.DeleteFunc(t.preloads.sent, func(_ string, s preload) bool { return t.now.Sub(s.at) >= preloadLife })
	}
	for _, s := range plan {
		to, room := t.workers[s.Worker.GetId()], t.table.Room(s.Room)
		settled := t.preparing[s.Room] == nil
		if to != nil && room != nil && settled && t.preloads.send(to, room, t.now, t.pendingBatch.Header.Time) {
			t.preloads.unreported++
		}
	}
}

// send reports whether the room was needed, and fitted the budget.
func (s *preloads) send(to *subscriber, room *roomlog.Room, now time.Time, clock int64) bool {
	last, epoch := s.sent[room.Name], room.Claim.GetEpoch()
	if last.to == to && last.epoch == epoch && now.Sub(last.at) < preloadFresh || to.backedUp() || !s.budget.AllowN(now, room.Size()-room.HistorySize()) {
		return false
	}
	s.sent[room.Name] = preload{to, epoch, room.End, now}
	to.prepare(room, clock, true)
	return true
}

// take returns how far a move's new owner has the room's log, or 0. A preload serves
// once, and only for the crash claim that directly follows the epoch that it loaded.
func (s *preloads) take(move placement.Move, to *subscriber, from *logpb.Claim, now time.Time) (loaded uint64) {
	last, ok := s.sent[move.Room]
	delete(s.sent, move.Room)
	if ok && move.Cause == logpb.Claim_CAUSE_FAILED && last.to == to && last.epoch == from.GetEpoch() && now.Sub(last.at) < preloadLife {
		return last.position
	}
	return 0
}

func (s *subscriber) prepare(room *roomlog.Room, clock int64, standby bool) {
	prepare := &clusterpb.Prepare{TimeUs: clock, Standby: standby}
	prepare.Log, prepare.HistoryFrom = logToLoad(room)
	s.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Prepare{Prepare: prepare}})
}
