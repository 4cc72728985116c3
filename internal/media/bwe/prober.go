package bwe

import "time"

const (
	// A probe sends probePercent of the estimate for probeLength. If the estimate was right, that
	// queues 60 ms at the bottleneck, and loses nothing. A fast link shows as much in shortProbe.
	probePercent         = 140
	probeLength          = 150 * time.Millisecond
	shortProbe, fastLink = 100 * time.Millisecond, 700_000
	// passPercent of a probe's rate must arrive for the next to follow at once.
	passPercent = 88
	// A probe that shows less than newsPercent of the estimate has only measured the same link
	// again. Taking the higher figure would ratchet on noise, and move video for no reason.
	newsPercent = 115

	minProbeWait = time.Second
	maxProbeWait = 4 * time.Second
	// regretWithin is how soon after a passed probe an overload shows that the probe misled, as
	// a policer's burst allowance does.
	regretWithin  = 5 * time.Second
	maxRegretWait = 30 * time.Second
	// hurriedWait takes the place of that for a viewer who has no picture.
	hurriedWait = 3 * time.Second
)

// prober decides when to look for more capacity, and reads the answer.
type prober struct {
	rate          int // of the probe that awaits its answer, or 0
	percent       int // that rate, as a share of the estimate
	start, length time.Duration
	backlog       time.Duration // the pacer's, at the start
	latest        time.Duration // when its last packet so far was sent
	first, last   progress      // of the probe's packets
	answered      bool          // first and last are set

	next   time.Duration // the earliest start of another
	wait   time.Duration // after a failure
	passed time.Duration // when one last passed
	regret time.Duration // the wait after an overload
	cut    time.Duration // when the last overload was
}

// begin starts a probe. It replaces one whose feedback never came.
func (p *prober) begin(estimate, percent int, backlog, now time.Duration) {
	p.rate, p.percent, p.start, p.backlog, p.answered = estimate/100*percent, percent, now, backlog, false
	p.next, p.length = now+feedbackTimeout, probeLength
	if estimate >= fastLink || percent > 2*probePercent {
		p.length = shortProbe
	}
}

func (p *prober) sent(now time.Duration) {
	if p.sending(now) {
		p.latest = now - now%timeUnit // as the history has it
	}
}

func (p *prober) sending(now time.Duration) bool { return p.rate > 0 && now-p.start < p.length }

// allowance returns how far the probe may run ahead of the estimate.
func (p *prober) allowance(now time.Duration) time.Duration {
	return p.backlog + (now-p.start)*time.Duration(p.percent-100)/100
}

// observe takes each newly reported arrival, and returns what a probe proved once it is over.
func (p *prober) observe(at progress, shared bool, now time.Duration) (rate int, done bool) {
	if p.rate == 0 || at.sent < p.start {
		return 0, false
	}
	if !p.answered {
		p.first, p.answered = at, true
	}
	if at.sent-p.start < p.length {
		p.last = at
		if at.sent < p.latest || now-p.start < p.length {
			return 0, false
		}
	}
	span := p.last.sent - p.first.sent
	if span >= p.length/2 {
		rate = p.last.rateSince(p.first)
		if shared {
			rate = rate / 100 * sharedPercent
		}
		rate = min(rate, p.rate)
	}
	// A slow probe is a dozen packets, and one more or less says nothing against a link that kept up.
	keptUp := p.last.lost == p.first.lost && p.last.arrived-p.first.arrived <= span+noise
	if rate >= p.rate/100*passPercent || keptUp && rate > p.rate/p.percent*newsPercent {
		p.wait, p.passed = 0, now
	} else {
		rate = rate / 100 * measuredPercent
		p.wait = min(max(2*p.wait, minProbeWait), maxProbeWait)
	}
	p.rate, p.next = 0, now+p.wait
	if span < p.length/2 && !at.spilledSince(p.first) {
		p.next = now + minProbeWait/2 // Its feedback was lost, which says nothing of the link.
	}
	return rate, true
}

// queued reports that the last probe has met a queue.
func (p *prober) queued() bool { return p.last.delay()-p.first.delay() > busyQueue }

// overloaded abandons any probe, and gives the queue time to drain before the next.
func (p *prober) overloaded(cut bool, now time.Duration) {
	switch {
	case cut && p.passed != 0 && now-p.passed < regretWithin:
		p.regret, p.passed = min(2*max(p.regret, minProbeWait), maxRegretWait), 0
	case now > p.next+regretWithin || p.passed != 0:
		p.regret = 0
	}
	p.rate, p.wait = 0, minProbeWait
	p.next, p.cut = now+max(p.regret, minProbeWait), now
}

// hurry forgoes most of the wait that regret has set.
func (p *prober) hurry() {
	if p.next == p.cut+p.regret {
		p.next = min(p.next, p.cut+hurriedWait)
	}
}
