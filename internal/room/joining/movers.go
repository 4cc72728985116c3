package joining

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

// No write spans two rooms, so the one that people have left asks the other after them. The question tells
// that room to keep its log for them, and the answer frees their seats. Either may be lost or repeated.

func onHerWay(kept *logpb.KeptPass) bool { return kept.Pass.To != "" && !kept.Arrived }

func movedAt(kept *logpb.KeptPass) time.Duration {
	return time.Duration(kept.UntilUs)*time.Microsecond - PassMemory
}

// LastMove returns when, on the room's clock, the last of those left who are still on their way to another room.
func (e *Entrance) LastMove() (_ time.Duration, anybody bool) {
	for _, kept := range slices.Backward(e.passes) {
		if onHerWay(kept) {
			return movedAt(kept), true
		}
	}
	return 0, false
}

// Movers returns those who are still on their way, by the room that they go to.
func (e *Entrance) Movers() map[string]*logpb.Movers {
	byRoom := map[string]*logpb.Movers{}
	for _, kept := range e.passes {
		if !onHerWay(kept) {
			continue
		}
		pass := kept.Pass
		if byRoom[pass.To] == nil {
			byRoom[pass.To] = &logpb.Movers{}
		}
		byRoom[pass.To].People = append(byRoom[pass.To].People, &logpb.Movers_Mover{Identity: pass.Participant.GetIdentity(), MovedUs: pass.MovedUs})
	}
	return byRoom
}

// ExpectMovers returns the entry that keeps the log for somebody who is handed her pass now, or nil if none is needed.
func (e *Entrance) ExpectMovers(now time.Duration) *logpb.Entry {
	if !e.tracksIdentities() || e.arrivals.GetGuestsUntilUs() >= (now+PassLife+JoinMemory).Microseconds() {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_ExpectsMovers{ExpectsMovers: true}}
}

// ArrivedOf returns those of another room's movers who have joined since their move, by its pass or otherwise.
func (e *Entrance) ArrivedOf(coming *logpb.Movers) *logpb.Movers {
	arrived := &logpb.Movers{}
	for _, mover := range coming.People {
		if e.lastWantedUs(mover.Identity) >= mover.MovedUs {
			arrived.People = append(arrived.People, mover)
		}
	}
	return arrived
}

// NoteArrived returns the entry that frees the seats of some who have arrived elsewhere, or nil if that is no news.
func (e *Entrance) NoteArrived(arrived *logpb.Movers) *logpb.Entry {
	if len(e.awaitedAmong(arrived)) == 0 {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_Arrived{Arrived: arrived}}
}

// ApplyArrived takes such an entry.
func (e *Entrance) ApplyArrived(arrived *logpb.Movers) {
	for _, i := range e.awaitedAmong(arrived) {
		kept := e.passes[i]
		e.passes[i] = &logpb.KeptPass{SecretHash: kept.SecretHash, Pass: kept.Pass, UntilUs: kept.UntilUs, Arrived: true}
	}
}

// awaitedAmong returns the indexes of the passes with which some movers are still on their way. News of an earlier move matches none.
func (e *Entrance) awaitedAmong(movers *logpb.Movers) (indexes []int) {
	movedUs := map[string]int64{}
	for _, mover := range movers.People {
		movedUs[mover.Identity] = mover.MovedUs
	}
	for i, kept := range e.passes {
		if onHerWay(kept) && movedUs[kept.Pass.Participant.GetIdentity()] == kept.Pass.MovedUs {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
