package worker

import (
	"log/slog"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// preparationLife is well over the store's wait for an answer to its Prepare.
const preparationLife = 5 * time.Second

// preparation is a room's log, replayed. A drain's successor makes one ahead of its claim,
// so that clients do not wait for that. It has no effect outside the worker's memory.
type preparation struct {
	log     *logpb.Log
	state   *room.State
	journal *journal
	at      time.Duration
}

func sideBySide(tasks []func()) { together(tasks, func(_ int, task func()) { task() }) }

func replayLog(log *logpb.Log, keys room.Sealer) (p *preparation, err error) {
	p = &preparation{log: log, journal: newJournal(log, keys)}
	p.state, err = room.Replay(log, sideBySide, p.journal.note)
	return p, err
}

// complete applies what was logged since the preparation, through the claim. Without
// a preparation, rest is the whole log.
func (p *preparation) complete(rest *logpb.Log, keys room.Sealer) (*preparation, error) {
	if p == nil {
		return replayLog(rest, keys)
	}
	p.log.Claim, p.log.Records = rest.Claim, append(p.log.Records, rest.Records...)
	p.journal.extend(rest.Records)
	return p, p.state.Continue(rest.Records, sideBySide, p.journal.note)
}

// prepare loads a room that is about to be drained here, and opens a link to its owner.
func (w *worker) prepare(shard int, log *logpb.Log) {
	signal(w.takeovers)
	w.handoffLinks.open(log.GetClaim().GetOwner())
	w.background(func() {
		// Without an answer the store sends the whole log with the claim, and the owner deals with what is wrong.
		defer func() {
			if cause := recover(); cause != nil {
				slog.Error("cannot prepare a room", "room", log.GetRoom(), "error", panicked(cause))
			}
		}()
		p, err := replayLog(log, w.keys)
		if err != nil {
			return
		}
		answer := &clusterpb.Prepared{Room: log.Room, Epoch: log.Claim.Epoch, Position: p.state.Position()}
		w.mu.Lock()
		defer w.mu.Unlock()
		p.at, w.preparations[log.Room] = w.now(), p
		w.store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Prepared{Prepared: answer}})
	})
}

// takePreparation returns the preparation that an Assign continues without a gap, or nil.
// A record that was skipped could be a ceiling that the old owner has used.
func (w *worker) takePreparation(assign *clusterpb.Assign) *preparation {
	rest := assign.Log
	p := w.preparations[rest.Room]
	delete(w.preparations, rest.Room)
	if p == nil || assign.Prepared != p.state.Position() || rest.First != assign.Prepared+1 || room.Before(rest.Claim) != room.Epoch(p.log.Claim.Epoch) {
		return nil
	}
	return p
}
