package check

import (
	"regexp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// blamesTheStore tells the refusals for an outage from those for overload, which have the same code.
var blamesTheStore = regexp.MustCompile(`quorum|store cannot be reached`)

func (t *trial) judgeRefusal(p *Participant, r *Request) {
	if position, ok := p.meeting.effects[effect{p.id, r.counter}]; ok && !r.join {
		p.found(RefusedChangeApplied, r.decided, "%v was refused (%v), but took effect at position %d", r, r.refusal, position)
	}
	if !t.excused(r) {
		p.found(RefusedWithQuorum, r.decided, "%v was refused: %v", r, r.refusal)
	}
}

// excused reports whether a refusal's reason was true.
func (t *trial) excused(r *Request) bool {
	recently := Span{r.sent - refusalGrace, r.decided}
	noQuorum := touches(recently, t.noQuorum) || touches(recently, t.quorumInDoubt)
	switch code := r.refusal.GetCode(); {
	case blamesTheStore.MatchString(r.refusal.GetMessage()):
		return noQuorum
	case code == signalpb.Error_CODE_FULL && r.join || code == signalpb.Error_CODE_UNAVAILABLE:
		return noQuorum || touches(recently, t.timeline.NoWorker) || t.overloaded(r, recently)
	case code == signalpb.Error_CODE_LIMIT && r.message:
		return t.overloaded(r, recently)
	case code == signalpb.Error_CODE_REJOIN && r.join:
		// After a long wait its meeting may be over.
		return r.decided-r.sent >= longAbsence || t.mayBeRefusedCopy(r)
	}
	// A subscription is not valid once its track has gone.
	gone, ok := r.p.meeting.gone[r.p.meeting.publishers[r.subscription.GetTrack()]]
	return ok && gone <= r.decided
}

// mayBeRefusedCopy reports whether an owner could not tell a join from a late copy of one that was refused as FULL.
// Either its secret was refused, or the store refused to make its room while it was on its way.
func (t *trial) mayBeRefusedCopy(r *Request) bool {
	for _, earlier := range slices.Backward(r.p.requests[:slices.Index(r.p.requests, r)]) {
		if earlier.refusal.GetCode() == signalpb.Error_CODE_REJOIN {
			break // That brought a new secret.
		} else if earlier.foundFull() {
			return true
		}
	}
	onItsWay := Span{r.sent - clockLag, r.decided}
	return slices.ContainsFunc(t.room.everybody, func(other *Participant) bool {
		return other != r.p && slices.ContainsFunc(other.requests, func(o *Request) bool {
			return o.foundFull() && onItsWay.touches(Span{o.sent, o.decided}) && !t.room.occupied(o.sent)
		})
	})
}

func (r *Room) occupied(at time.Duration) bool {
	return slices.ContainsFunc(r.everybody, func(p *Participant) bool { return p.session.Contains(at) })
}

func (r *Request) foundFull() bool { return r.join && r.refusal.GetCode() == signalpb.Error_CODE_FULL }

// overloaded reports whether the scenario asked for more than the service had to give.
func (t *trial) overloaded(r *Request, recently Span) bool {
	for i, f := range t.timeline.Faults {
		if f.Do.Degrades() && recently.touches(Span{f.At, f.Until}) && t.starves(i, r) {
			return true
		}
	}
	switch m := t.room.group().Messages; {
	case r.join:
		return t.room.run.crowded
	case r.message:
		// Those that waited out a fault of the room's own arrive in a burst.
		return m.PerSecond*float64(t.room.plan.Messengers*m.Bytes) > roomBytesPerSecond ||
			m.PerSecond*float64(1+m.Bytes>>10) > messagesPerSecond || touches(recently, t.failed)
	}
	return false
}

// starves reports whether a fault degrades a process that could have given a request's refusal.
func (t *trial) starves(fault int, r *Request) bool {
	switch f := t.timeline.Faults[fault]; {
	case r.refusal.GetCode() == signalpb.Error_CODE_FULL:
		return f.hits(scenario.Worker) // Admission goes by the whole fleet's load.
	case slices.Contains(f.Shards, t.shard):
		return true
	case f.hits(scenario.Gateway) && r.join:
		return slices.Contains(f.Gateways, r.refusedAt)
	case f.hits(scenario.Gateway):
		return slices.Contains(f.Gateways, r.p.gatewayAt(r.sent)) || slices.Contains(f.Gateways, r.p.gatewayAt(r.decided))
	}
	return len(t.injections[fault]) > 0
}

// crowded reports whether a scenario limits its servers, or brings more people than they take with one worker gone.
func crowded(s *scenario.Scenario) bool {
	return s.Cluster.Capacity > 0 || len(s.Cluster.Cores) > 0 || s.People() > float64(defaultCapacity*max(s.Cluster.Workers-1, 1))
}
