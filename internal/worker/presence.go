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
	// routed is when it was first told its transport's route, and reached that it has used that.
	routed  time.Duration
	reached bool
}

func (p *person) attachedUntil(now time.Duration) time.Duration {
	if len(p.sessions) > 0 {
		return now
	}
	return p.detachedAt
}

// checkPresence removes those who have been away for too long, and logs who has only media.
func (o *owner) checkPresence(now time.Duration) {
	var mediaOnly, notMediaOnly, gone []uint32
	for id, p := range o.people {
		member := o.state.Member(id)
		if member == nil {
			continue
		}
		if heard := p.peer.LastHeard(); heard > p.heard {
			p.heard, p.absentSince = heard, o.awake
		}
		only, window := o.mediaOnly(p, member.MediaOnly, now), resumeWindow
		if only {
			window = cutOffWindow
		}
		switch {
		// The awake clock moves in ticks, so an absence may have begun a tick later than it says.
		case len(p.sessions) == 0 && o.awake-p.absentSince > window+tickInterval:
			gone = append(gone, id)
		case only && !member.MediaOnly:
			mediaOnly = append(mediaOnly, id)
		case !only && member.MediaOnly:
			notMediaOnly = append(notMediaOnly, id)
		}
	}
	for _, ids := range [][]uint32{mediaOnly, notMediaOnly, gone} {
		slices.Sort(ids)
	}
	if len(mediaOnly)+len(notMediaOnly) > 0 {
		o.propose(&logpb.Entry{Detail: &logpb.Entry_Presence{Presence: &logpb.Presence{MediaOnly: mediaOnly, NotMediaOnly: notMediaOnly}}})
	}
	for _, id := range gone {
		o.propose(o.state.Dismiss(id, signalpb.Leave_REASON_TIMED_OUT))
	}
}

// mediaOnly reports whether somebody has media and no signalling, as far as anybody can tell.
func (o *owner) mediaOnly(p *person, logged bool, now time.Duration) bool {
	switch {
	case len(p.sessions) > 0:
		return false
	case p.heard != 0 && now-p.heard < mediaSilence:
		return logged || now-max(p.detachedAt, o.since) > briefAbsence
	case p.peer.Reached() || o.handoff.unmoved[p.id]:
		// Its media has a way here, so silence means that it has gone.
		return logged && now-o.since < mediaSilence
	}
	return logged
}
