package worker

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// resumeWindow is how long a participant may have neither signalling nor media, and a room
	// no participant. Time without a store quorum does not count, here or below.
	resumeWindow = 30 * time.Second
	// cutOffWindow is the same for somebody who had only media, and lost that to a handoff.
	// Without signalling the client cannot learn its new route, however healthy it is.
	cutOffWindow = 5 * time.Minute
	// mediaSilence outlasts the interval of RTCP reports, which is all that a listener sends.
	mediaSilence = 8 * time.Second
	// briefAbsence is how long signalling may be away before the log is told.
	briefAbsence = 2 * time.Second
)

// presence is what an owner knows of whether a participant is still there.
type presence struct {
	// absentSince is when it last had a session or fresh media, on the awake clock.
	absentSince time.Duration
	// The rest are on the room's clock, and 0 if they have not happened under this owner.
	heard, detachedAt time.Duration
	// resumedFrom is the position that its feed went on from at resumedAt.
	resumedAt   time.Duration
	resumedFrom uint64
	// readThrough is how far its client has read, if that was short of what it had been sent. Otherwise it is 0.
	readThrough uint64
}

func (p *person) attachedUntil(now time.Duration) time.Duration {
	if len(p.sessions) > 0 {
		return now
	}
	return p.detachedAt
}

// attendance follows who is still there, and how much history those who are away may need.
type attendance struct {
	*ownership
	journal *journal
	people  people
}

// check removes those who have been away for too long, and logs who has only media.
func (a *attendance) check(now time.Duration) {
	var mediaOnly, notMediaOnly, away []uint32
	for id, p := range a.people {
		member := a.state.Member(id)
		if member == nil {
			continue
		}
		if heard := p.peer.LastHeard(); heard > p.heard {
			p.heard, p.absentSince = heard, a.awake
		}
		only, window := a.mediaOnly(p, member.MediaOnly, now), resumeWindow
		if only {
			window = cutOffWindow
		}
		switch {
		// The awake clock moves in ticks, so an absence may have begun a tick later than it says.
		case len(p.sessions) == 0 && a.awake-p.absentSince > window+tickInterval:
			away = append(away, id)
		case only && !member.MediaOnly:
			mediaOnly = append(mediaOnly, id)
		case !only && member.MediaOnly:
			notMediaOnly = append(notMediaOnly, id)
		}
	}
	for _, ids := range [][]uint32{mediaOnly, notMediaOnly, away} {
		slices.Sort(ids)
	}
	if len(mediaOnly)+len(notMediaOnly) > 0 {
		a.journal.propose(&logpb.Entry{Detail: &logpb.Entry_Presence{Presence: &logpb.Presence{MediaOnly: mediaOnly, NotMediaOnly: notMediaOnly}}})
	}
	for _, id := range away {
		a.journal.propose(a.state.Dismiss(id, signalpb.Leave_REASON_TIMED_OUT))
	}
}

// mediaOnly reports whether somebody has media and no signalling, as far as anybody can tell.
func (a *attendance) mediaOnly(p *person, logged bool, now time.Duration) bool {
	switch {
	case len(p.sessions) > 0:
		return false
	case p.heard != 0 && now-p.heard < mediaSilence:
		return logged || now-max(p.detachedAt, a.since) > briefAbsence
	case p.peer.Reached() || p.relayed:
		// Its media has a way here, so silence means that it has gone.
		return logged && now-a.since < mediaSilence
	}
	return logged
}

// need covers everybody who may yet resume, or is catching up.
func (a *attendance) need() need {
	now := a.clock()
	n := need{since: now - historyWindow, after: a.journal.Committed()}
	for _, p := range a.people {
		if len(p.sessions) == 0 {
			n.since = min(n.since, p.detachedAt-feedLag)
		}
		for _, s := range p.sessions {
			if s.behind {
				n.after = min(n.after, s.position)
			}
		}
		if p.readThrough != 0 {
			n.after = min(n.after, p.readThrough)
		}
		// What it was sent when it resumed may not have arrived.
		if p.resumedAt != 0 && p.attachedUntil(now)-p.resumedAt < feedLag {
			n.after = min(n.after, p.resumedFrom)
		}
	}
	return n
}
