package plane

import (
	"slices"
	"sync"
	"time"
)

// A takeover sends first what ends a gap. People with media go first, and get their whole first flight. The others need
// only a nomination and a report. Their probes are some ten packets each with the answers, so those wait if there are many.
const (
	// nominationsAtOnce take about a millisecond, after which the loop may turn to other rooms.
	nominationsAtOnce = partitionSize
	// Each loop probes probeBurst people without media at once, and then one in each probeSpacing. That is 5,000 packets a second.
	probeBurst, probeSpacing = partitionSize, 2 * time.Millisecond
	// Those who have to wait do so for probeDelay more, while the people with media get their keyframes.
	probeDelay = eagerSpan + settleSpan
)

// lineUp lists the peers that a takeover is to nominate.
func (part *partition) lineUp() {
	var idle []*peer
	for m := range part.media.Members() {
		p := part.peers[m.ID()]
		p.linedUp = !p.inDoubt
		switch {
		case !p.linedUp:
		case m.HadMedia():
			part.unnominated = append(part.unnominated, p)
		default:
			idle = append(idle, p)
		}
	}
	part.unnominated = append(part.unnominated, idle...)
}

// nominateNext is a partition's note to itself to go on with its line. It is never sent.
type nominateNext struct{}

func (c nominateNext) apply(part *partition) {
	count := min(len(part.unnominated), nominationsAtOnce)
	for _, p := range part.unnominated[:count] {
		if p.linedUp && !p.closed {
			p.adopt() //mutant:nominate
		}
	}
	if count == len(part.unnominated) {
		part.unnominated = nil
		return
	}
	part.unnominated, part.commands = part.unnominated[count:], append(part.commands, c)
}

// probeSchedule spaces out the probes of all of a plane's rooms. Any goroutine may use it.
type probeSchedule struct {
	mu sync.Mutex
	// last is the latest time that it has given out.
	last time.Duration
}

// book returns when one more person may be probed, which may be in the past.
func (s *probeSchedule) book(now time.Duration, loops int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = max(s.last, now-probeBurst*probeSpacing) + probeSpacing/time.Duration(loops)
	return s.last
}

// heldProbes is a peer's place in that schedule.
type heldProbes struct {
	peer  *peer
	until time.Duration
}

// rationProbes reports whether the peer's probes have to wait.
func (p *peer) rationProbes() bool {
	part := p.partition
	if part.takeover.Proof == nil || p.member.HadMedia() {
		return false
	}
	until := part.plane.probes.book(part.clock, len(part.plane.loops))
	if until <= part.clock {
		return false
	}
	p.member.HoldProbes()
	part.unprobed = append(part.unprobed, heldProbes{p, until + probeDelay})
	return true
}

// releaseProbes sends those whose time has come, once everybody has been nominated.
func (part *partition) releaseProbes() {
	due := 0
	for ; len(part.unnominated) == 0 && due < len(part.unprobed) && part.unprobed[due].until <= part.clock; due++ {
		if p := part.unprobed[due].peer; !p.closed {
			p.member.ReleaseProbes(part.now())
		}
	}
	part.unprobed = slices.Delete(part.unprobed, 0, due)
}
