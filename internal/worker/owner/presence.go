package owner

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// ResumeWindow is how long a participant may have neither signalling nor media, and a room
	// no participant. Time without a store quorum does not count, here or below.
	ResumeWindow = 30 * time.Second
	// CutOffWindow is the same for somebody who may have lost media to a handoff, and has no signalling.
	// Without signalling the client cannot learn its new route, however healthy it is.
	CutOffWindow = 5 * time.Minute
	// GatewayLossTimeout is how long a participant whose DTLS ends in a gateway may be without that, whatever her media does.
	// Her data channels are dead meanwhile, and unanswered checks are all that some clients notice. Time in which no gateway reaches a worker does not count.
	GatewayLossTimeout = 10 * time.Second
	// absenceStep is how often a growing absence is logged, so that the next owner goes on with the count.
	absenceStep = 5 * time.Second
	// mediaSilence outlasts the interval of RTCP reports, which is all that a listener sends.
	mediaSilence = 8 * time.Second
	// Media is steady if it is heard at tick after tick, and has stopped after steadySilence.
	steadySilence = TickInterval * 3 / 2
)

// presence is what an owner knows of whether a participant is still there.
type presence struct {
	// absentSince is when it last had a session or fresh media, on the awake clock.
	absentSince time.Duration
	// The rest are on the room's clock, and 0 if they have not happened under this owner.
	heard, steadySince, detachedAt time.Duration
	// resumedFrom is the position that its feed went on from at resumedAt, by a resume or by a repeated join.
	resumedAt   time.Duration
	resumedFrom uint64
	// fedThrough is how far the log had committed at detachedAt.
	fedThrough uint64
	progress   progress
	// readThrough is how far its client has read, if that was short of what it had been sent. Otherwise it is 0.
	readThrough uint64
}

// hear takes the time of its last fresh media.
func (p *presence) hear(heard, awake time.Duration) {
	if heard > p.heard { //mutant:media-presence
		if heard-p.heard > steadySilence {
			p.steadySince = heard
		}
		p.heard, p.absentSince = heard, awake
	}
}

// stoppedWithSignalling reports that steady media ended no later than the last connection did, as when a client dies.
func (p *presence) stoppedWithSignalling(now time.Duration) bool {
	return p.heard-p.steadySince >= TickInterval && p.heard < p.detachedAt+TickInterval/4 && now-p.heard > steadySilence
}

func (p *person) attachedUntil(now time.Duration) time.Duration {
	if len(p.sessions) > 0 {
		return now
	}
	return p.detachedAt
}

// attendance follows who is still there, and how much of the log those who are away may need.
type attendance struct {
	*ownership
	journal *journal
	people  people
	// checked is the awake clock at the last check, and deaf for how long the worker had by then dropped its input.
	checked, deaf time.Duration
}

// unheard returns how much of the time since the last check says nothing of who was there, since the worker dropped what they sent.
func (a *attendance) unheard() time.Duration {
	deaf := a.host.Plane.Deaf()
	unheard := min(deaf-a.deaf, a.awake-a.checked)
	a.checked, a.deaf = a.awake, deaf
	return unheard
}

// check removes those who have been away for too long, and logs who has gone silent or come back.
// A crash can come at any moment, so the log must say all along who would be cut off by it.
func (a *attendance) check(now time.Duration) {
	var back, silent, away []uint32
	var absences []*logpb.Absence
	unheard := a.unheard()
	for id, p := range a.people {
		member := a.state.Member(id)
		if member == nil {
			continue
		}
		absentSince := p.absentSince
		p.absentSince = min(p.absentSince+unheard, a.awake)
		p.hear(p.peer.LastHeard(), a.awake)
		// A break in the log takes the keys of those who were there, and only signalling can tell them so.
		keyed := member.SealedKeys != nil || member.MediaOnly && p.attachedUntil(now) == 0
		there, window := keyed && a.mayBeThere(p, member.MediaOnly, now), ResumeWindow
		// No handoff cuts an unsignalled client off, since its relay follows the room.
		if there && !room.Unsignalled(member) {
			window = CutOffWindow
		}
		if room.HasGatewayDTLS(member) { //mutant:tether
			window, p.absentSince = GatewayLossTimeout, absentSince
			if status := a.host.Shards.last(a.shard); status.GetNoGateways() || status.GetAllBlind() { //mutant:await-gateways
				p.absentSince = a.awake
			}
		}
		if seconds := a.absenceToLog(p, window); seconds != member.AbsentS {
			absences = append(absences, &logpb.Absence{Participant: id, Seconds: seconds})
		}
		switch {
		// The awake clock moves in ticks, so an absence may have begun a tick later than it says.
		case len(p.sessions) == 0 && a.awake-p.absentSince > window+TickInterval:
			away = append(away, id)
		case room.Unsignalled(member) && a.needsNewTransport(p):
			p.log(a.log, "the client must make a new offer", "handshake_finished", p.keyed)
			away = append(away, id) // Its checks then go unanswered, which is all that it can be told.
		case there && !member.MediaOnly:
			back = append(back, id)
		case !there && member.MediaOnly:
			silent = append(silent, id)
		}
	}
	for _, ids := range [][]uint32{back, silent, away} {
		slices.Sort(ids)
	}
	slices.SortFunc(absences, func(a, b *logpb.Absence) int { return cmp.Compare(a.Participant, b.Participant) })
	if len(back)+len(silent)+len(absences) > 0 {
		a.journal.propose(&logpb.Entry{Detail: &logpb.Entry_Presence{Presence: &logpb.Presence{MediaOnly: back, NotMediaOnly: silent, Absences: absences}}})
	}
	for _, id := range away {
		a.journal.propose(a.state.Dismiss(id, signalpb.Leave_REASON_TIMED_OUT))
	}
}

// inheritAbsences goes on with the last owner's counts. It leaves each a step, since she may just have come back.
func (a *attendance) inheritAbsences() {
	for id, p := range a.people {
		p.absentSince -= min(time.Duration(a.state.Member(id).GetAbsentS())*time.Second, ResumeWindow-absenceStep)
	}
}

// absenceToLog returns the seconds that count against somebody's ResumeWindow, in whole steps.
func (a *attendance) absenceToLog(p *person, window time.Duration) uint32 {
	if len(p.sessions) > 0 || window != ResumeWindow {
		return 0
	}
	return uint32((a.awake - p.absentSince).Truncate(absenceStep) / time.Second)
}

// needsNewTransport reports that a client's SSRCs have changed, or that it has no keys though it has had time for a handshake here.
// It had then begun one with an earlier owner, and will not begin again.
func (a *attendance) needsNewTransport(p *person) bool {
	lostHandshake := !p.keyed && p.routed == 0 && a.awake-p.absentSince > handshake.Timeout
	return p.hasChangedSSRCs() || lostHandshake
}

// mayBeThere reports that nothing shows somebody with keys to have gone. Logged is the last such verdict.
func (a *attendance) mayBeThere(p *person, logged bool, now time.Duration) bool {
	switch {
	case len(p.sessions) > 0:
		return true
	case p.stoppedWithSignalling(now):
		return false
	case p.heard != 0 && now-p.heard < mediaSilence:
		return true
	case p.peer.Reached() || p.relayed || p.relayLapsed:
		// Its media has a way here, so silence means that it has gone.
		return logged && now-max(a.since, p.detachedAt) < mediaSilence
	}
	return logged
}

// need covers everybody who may yet resume, or is catching up.
func (a *attendance) need() need {
	now := a.clock()
	n := need{since: now - RetentionWindow, after: a.journal.Committed()}
	for _, p := range a.people {
		if len(p.sessions) == 0 && !room.Unsignalled(a.state.Member(p.id)) {
			n.since = min(n.since, p.detachedAt-feedLag) //mutant:absent-reader
		}
		for _, s := range p.sessions {
			if s.behind {
				n.after = min(n.after, s.position)
			}
		}
		if p.readThrough != 0 {
			n.after = min(n.after, p.readThrough) //mutant:slow-reader
		}
		// What it was sent when it resumed may not have arrived.
		if p.resumedAt != 0 && p.attachedUntil(now)-p.resumedAt < feedLag {
			n.after = min(n.after, p.resumedFrom)
		}
	}
	return n
}
