package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Only a client can show that an unreached worker is well again, and drains are paused until
// one does. So a drain that waits lends it a room now and then, which the old owner relays.

const (
	// trialTime lets people try their route, and the worker report on it.
	trialTime = 3 * time.Second
	// The wait for a trial doubles with each that fails.
	firstTrialWait, maxTrialWait = 20 * time.Second, 10 * time.Minute
)

type trial struct {
	// lent is the room that is on the worker until triedAt and trialTime, or nil.
	lent      *room
	triedAt   time.Time
	trialWait time.Duration
}

// beginTrial lends one of a draining worker's rooms to an unreached one, if one is due.
func (p *Placer) beginTrial(from *worker) {
	for _, w := range p.workers {
		wait := max(w.trialWait, firstTrialWait)
		finding, failedAt := w.Failure()
		unreached := finding == health.Unreachable && w.Disqualified()
		if !unreached || w.draining() || p.now.Sub(spell.Later(failedAt, w.triedAt)) < wait {
			continue
		}
		rooms := slices.DeleteFunc(slices.Collect(maps.Values(from.rooms)), func(r *room) bool {
			return r.Participants == 0 || r.released || r.quarantined || p.now.Sub(r.claimed) < settleTime
		})
		if len(rooms) == 0 {
			continue
		}
		// The fault may have been with the people who were there last.
		r := slices.MinFunc(rooms, func(a, b *room) int { return cmp.Or(a.strandedAt.Compare(b.strandedAt), largestFirst(b, a)) })
		w.trial = trial{r, p.now, min(2*wait, maxTrialWait)}
		p.move(r, w, logpb.Claim_CAUSE_DRAINED, WhyDrain)
	}
}

// endTrial takes back a room whose people have not reached the worker.
func (p *Placer) endTrial(w *worker) {
	switch r := w.lent; {
	case !w.Failed():
		w.trial = trial{}
	case r != nil && (w.Lost() || p.now.Sub(w.triedAt) >= trialTime):
		w.lent = nil
		if w.rooms[r.name] == r {
			r.strandedAt, p.unassigned[r] = p.now, struct{}{}
		}
	}
}
