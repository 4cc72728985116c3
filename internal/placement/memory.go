package placement

import (
	"time"

	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A Placer lasts one term. What it has learned from crashes, and why it moved a room, go into the claims
// that it asks for, and the next leader reads them back from each room's newest claim.

// crashes returns what the room's next claim must record, or nil if there is nothing.
func (p *Placer) crashes(r *room) *logpb.Crashes {
	probation := r.owner.Probation()
	if r.streak == 0 && probation == 0 {
		return nil
	}
	return &logpb.Crashes{
		Streak: uint32(r.streak), Quick: uint32(r.quickCrashes), Chance: float32(r.chance), Quarantined: r.quarantined,
		ProbationMs: uint32(probation.Milliseconds()),
	}
}

// recall restores what a claim records. The room must not have an owner yet.
func (p *Placer) recall(r *room, claim *logpb.Claim) {
	c, age := claim.GetCrashes(), p.now.Sub(r.claimed)
	if age <= clearAfter {
		r.crashHistory = crashHistory{streak: int(c.GetStreak()), quickCrashes: int(c.GetQuick()), chance: float64(c.GetChance()), quarantined: c.GetQuarantined()}
	}
	if r.quarantined {
		p.quarantine[r] = struct{}{}
	}
	p.Health.Recall(claim.GetPrevious().GetId(), r.claimed, time.Duration(c.GetProbationMs())*time.Millisecond)
}

// remember notes a move whose reason holds back later ones.
func (p *Placer) remember(r *room, why string, at time.Time) {
	switch why {
	case WhyDrain:
		p.lastDrain = spell.Later(p.lastDrain, at)
	case WhyBalance:
		r.balancedAt = at
		if r.previous != nil {
			r.previous.shedAt = spell.Later(r.previous.shedAt, at)
		}
	case WhyUnreachable:
		r.troubledAt = at
	case WhyImpaired:
		r.troubledAt, r.impairedOn, r.impairedAt = at, r.previous, at
	}
}

// recallMove restores what the last leader knew of the move that brought a room to its owner.
func (p *Placer) recallMove(r *room, claim *logpb.Claim) {
	if i, found := p.find(claim.GetPrevious().GetId()); found {
		r.previous = p.workers[i]
	}
	p.remember(r, claim.GetWhy(), r.claimed)
	if claim.GetWhy() == WhyUnreachable {
		r.avoids, r.rescuedAt, r.rescueWait = r.previous, r.claimed, firstRescueWait
	}
	if claim.GetCause() == logpb.Claim_CAUSE_FAILED && !r.Ended {
		p.stormAt, r.owner.earlierTakeovers = spell.Later(p.stormAt, r.claimed), append(r.owner.earlierTakeovers, r.claimed)
	}
}
