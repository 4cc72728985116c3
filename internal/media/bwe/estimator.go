// Package bwe fits a subscriber's video to its downlink: an [Estimator] measures the link from
// transport-wide feedback, and paces and probes it, and [Allocate] shares it between tiles.
//
// A forwarder sends whatever its layers weigh, so most of the time it learns only that the link is
// fast enough. The estimate therefore changes only on a measurement: what the link delivered while
// it was overloaded, or during a probe. Until the first overload there is no estimate, and no limit but on the bursts of keyframes.
//
// Rates are in bits a second and count [Headers]. Times are offsets on one monotonic scale.
package bwe

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/prefetch"
)

// Headers is what IPv4 and UDP add to each packet. It is a fifth of an audio packet, so leaving it
// out would make a link's capacity depend on what it carries.
const Headers = 28

const (
	// minEstimate leaves room for three talkers, who are sent whatever the estimate.
	minEstimate = 150_000
	maxEstimate = 1_000_000_000
	// Delay without loss may be a receiver that is short of CPU. It takes the estimate below
	// doubtfulEstimate, where tiles are paused, only if it comes again within confirmWithin.
	// No overload does so while the link delivers over copingPercent of its load, as it does beside a download.
	copingPercent    = 95
	doubtfulEstimate = 600_000
	confirmWithin    = 3 * time.Second
	// A short measurement is off by a few percent, and too high an estimate keeps a queue standing.
	measuredPercent = 97
	// usablePercent of the link is allocated. The rest drains keyframes and carries repairs.
	usablePercent = 85
	// Behind a queue video is paced at drainPercent, since an estimate may be a little too high.
	drainPercent = 92
	// paceBurst is the queue that video may build at the bottleneck, and so what it costs audio.
	paceBurst, repairBurst = 30 * time.Millisecond, 80 * time.Millisecond
	// paceCredit is how much idle time can be made up for, so that a coarse tick loses no rate.
	paceCredit = 10 * time.Millisecond
	// maxDebt bounds how long video can be held for what was sent before, since audio never waits.
	maxDebt = time.Second
)

// Estimator follows one subscriber's downlink. The zero value has no estimate.
type Estimator struct {
	estimate int
	// granted lags estimate while probes keep passing, so that video rises in one move and does
	// not buy a keyframe at every step. A paused tile does not wait for that.
	granted   int
	history   history
	newest    progress // the last arrival that feedback has reported
	detector  detector
	prober    prober
	rescue    rescue
	brake     brake
	cross     crossTraffic
	bursts    bursts
	allowance allowance
	busy      time.Duration // when the link will have delivered all that was sent
	idle      time.Duration // when it last had
	repaired  time.Duration // when the share for repairs behind a backlog will be whole again
	spilled   time.Duration // the last feedback that showed loss
	cut       time.Duration // the last overload
	braked    time.Duration // the last that a surge showed
}

// Start adopts an earlier estimate, such as a predecessor's. 0 stands for none.
func (e *Estimator) Start(estimate int) {
	if estimate > 0 {
		e.estimate = min(max(estimate, minEstimate), maxEstimate)
		e.granted = e.estimate
	}
}

// Estimate returns the link's capacity, or 0 if the link has carried all that it was given.
func (e *Estimator) Estimate() int { return e.estimate }

// Lost returns how many packets feedback has missed. It falls again for those that were only late.
func (e *Estimator) Lost() int64 { return e.history.lost }

// Reported returns how many packets feedback has told the fate of.
func (e *Estimator) Reported() int64 { return e.history.packets }

// CoversAudio reports whether the subscriber's feedback is known to tell of audio packets too.
func (e *Estimator) CoversAudio() bool { return e.history.coversAudio }

// Congested reports that the link has a queue, so that its losses may be overflow.
func (e *Estimator) Congested() bool { return e.detector.queue > shortQueue }

// Budget returns the rate that media may take, or 0 if there is no limit.
func (e *Estimator) Budget() int { return usable(e.granted) }

func usable(rate int) int { return rate / 100 * usablePercent }

// Prefetch starts to load the newest records, which Sent and Feedback use.
func (e *Estimator) Prefetch() {
	if h := &e.history; len(h.ring) > 0 {
		prefetch.Value(h.at(h.next))
	}
}

// Sent notes every packet that takes a transport-wide sequence number, and its UDP payload's size.
func (e *Estimator) Sent(sequence uint16, size int, audio bool, now time.Duration) {
	size += Headers
	e.history.add(sequence, size, audio, now)
	e.prober.sent(now)
	e.bursts.sent(size, now)
	e.allowance.sent(size, now)
	rate := e.pace(now)
	if rate == 0 {
		return
	}
	if e.busy <= now {
		e.idle = now
	}
	if !e.Probing(now) { // A probe makes up for any tick that it missed.
		e.busy = max(e.busy, now-paceCredit)
	}
	e.busy = min(e.busy+timeFor(int64(size), rate), now+maxDebt)
}

// pace returns the rate at which to send now, or 0 if there is no limit.
func (e *Estimator) pace(now time.Duration) int {
	trial := e.brake.pace(now)
	switch {
	case trial > 0 && (trial < e.estimate || e.estimate == 0):
		return trial
	case e.cross.shared:
	case e.newest.sent < e.braked: // The wait for that queue is in busy already.
	case e.cross.draining(e.newest) && !e.Probing(now):
		return min(e.estimate, max(e.cross.measured, minEstimate)) / 2
	case e.detector.queue > longQueue && !e.Probing(now):
		return e.estimate / 2 // better that video waits here than audio at the bottleneck
	case e.detector.queue > busyQueue && !e.Probing(now):
		return e.estimate / 100 * drainPercent
	}
	return e.estimate
}

func timeFor(bytes int64, rate int) time.Duration {
	return time.Duration(bytes) * 8 * time.Second / time.Duration(rate)
}

// Ready reports whether the link has room for a video packet now.
func (e *Estimator) Ready(now time.Duration) bool {
	if e.Probing(now) {
		return e.Pad(now)
	}
	allowed := e.estimate > 0 || e.allowance.ready(now)
	return e.busy <= now+paceBurst && e.bursts.ready(now) && allowed
}

// GaveUp says that a camera's video has been dropped for waiting too long.
func (e *Estimator) GaveUp(now time.Duration) { e.brake.failed = e.brake.pace(now) > 0 }

// ExpectBurst says that a keyframe begins. For a moment Ready then bounds the queue of a link that has no estimate too.
func (e *Estimator) ExpectBurst(now time.Duration) { e.allowance.until = now + burstLength }

// AdmitRepair is Ready for a retransmission, which goes ahead of video that waits. A few pass
// even behind a backlog, since one that is refused freezes a tile for another round trip.
func (e *Estimator) AdmitRepair(now time.Duration) bool {
	const packet, share, burst = 1200, 20, 400 * time.Millisecond
	rate := e.pace(now)
	if e.busy <= now+repairBurst || rate == 0 {
		return true
	}
	repaired := max(e.repaired, now) + timeFor(packet*share, rate)
	if repaired > now+burst {
		return false
	}
	e.repaired = repaired
	return true
}

// Want says what budget the subscriber's choice would need. While that is more than Budget, the
// estimator probes from time to time. Call it a few times a second.
func (e *Estimator) Want(budget int, now time.Duration) {
	if e.busy == 0 {
		e.busy = now // the link counts as unused from here, and not since 1970
	}
	if e.estimate == 0 || budget <= usable(e.estimate) {
		e.granted = e.estimate
		return
	}
	// Sound alone may keep a backlog here, so a rescue waits only for the bottleneck.
	unused, drained := now-e.busy > rescueSpacing, e.newest.delay()-e.detector.base <= shortQueue
	rescues := e.rescue.due(e.spilled, now) && now >= e.brake.end && (unused || drained)
	if !rescues && (now < e.prober.next || !e.calm(now)) {
		return
	}
	percent := probePercent
	e.rescue.probing = rescues
	if rescues {
		percent, e.rescue.next = e.rescue.percent(e.estimate), now+rescueSpacing
	}
	e.busy = min(max(e.busy, now), now+maxDebt/2) // The probe must be able to add to it.
	e.prober.begin(e.estimate, percent, e.busy-now, now)
}

// Need says what budget would leave no tile paused, or 0 if none is. It reports whether Want should be called more often for now.
func (e *Estimator) Need(budget int, now time.Duration) (urgent bool) {
	e.rescue.need(budget/usablePercent*sparePercent, now)
	return budget > 0 && now < e.rescue.until
}

// Blank says that the estimate leaves the viewer no picture at all. A jam can look just like a
// policer, and she has more to gain from finding its end than to lose by a probe.
func (e *Estimator) Blank() { e.prober.hurry() }

// calm reports that feedback is flowing, and that no backlog, here or at the bottleneck,
// would add to a probe's. A link that has lain unused is calm too, or paused video in a silent
// room would never come back. Nor is a backlog waited for once it has outlasted any keyframe's:
// audio alone may be over the estimate, and only a probe can show that to be too low.
func (e *Estimator) calm(now time.Duration) bool {
	if now < e.brake.end {
		return false
	}
	if now-e.busy > minProbeWait {
		return true
	}
	return (e.busy <= now || now-e.idle < probeLength || now-e.idle > 2*maxDebt) &&
		e.detector.filled == len(e.detector.marks) && (e.detector.queue <= shortQueue && !e.cross.draining(e.newest) || e.cross.shared)
}

// Probing reports whether a probe is being sent. While one is, ask Pad at least every 10 ms.
func (e *Estimator) Probing(now time.Duration) bool { return e.prober.sending(now) }

// Pad reports whether a probe needs a packet now. What a probe sends above the estimate is a
// backlog like any other until it passes, so that the queue of one that fails is drained.
func (e *Estimator) Pad(now time.Duration) bool {
	return e.Probing(now) && e.busy <= now+e.prober.allowance(now)
}

// Feedback takes a transport-wide feedback packet, and reports whether to allocate again.
// Whatever it says of numbers that were not passed to Sent is ignored.
func (e *Estimator) Feedback(p feedback.Packet, now time.Duration) bool {
	estimate, granted, lost := e.estimate, e.granted, e.history.lost
	e.cross.retest(e.estimate, now)
	e.bursts.relax(now)
	var alarm surge
	for status := range p.Statuses() {
		sent, news := e.history.acknowledge(status, now)
		if !news {
			continue
		}
		if status.Missing > 0 && e.detector.delay-e.detector.base < busyQueue {
			if passed, known := e.history.beforeLostTail(status.Missing); known {
				e.bursts.lost(passed, sent, now)
			}
		}
		at := progress{sent, status.At, e.history.totals}
		before := cmp.Or(e.newest, at)
		e.newest = at
		e.allowance.observe(at)
		if e.cross.observe(before, at) {
			e.Start(max(e.estimate, e.cross.measured, doubtfulEstimate))
			e.busy = min(e.busy, now)
		}
		if s, surging := e.brake.observe(before, at); surging {
			alarm = s
		}
		if since, overloaded := e.detector.observe(at, now); overloaded && !e.cross.explains(since, at) {
			e.overloaded(surge{rate: at.rateSince(since), since: since, spilled: at.spilledSince(since)}, at, now)
			alarm = surge{}
		} else if rate, done := e.prober.observe(at, e.cross.shared, now); done {
			if rate > e.estimate/100*newsPercent {
				e.estimate = min(rate, maxEstimate)
			}
			passed := e.prober.wait == 0
			e.rescue.ended(passed, e.prober.queued(), now)
			if !passed || e.rescue.needed > 0 {
				e.granted = e.estimate
			}
			if passed {
				e.busy = min(e.busy, now)
			}
		}
	}
	if e.history.lost > lost+1 {
		e.spilled = now
	}
	if alarm.rate > 0 && e.estimate == 0 && e.allowance.absorbs(alarm.rate, now) {
		alarm = surge{}
	}
	if e.estimate == 0 && e.allowance.overloaded(now) {
		e.Start(e.allowance.shown / 100 * measuredPercent)
	}
	// A probe or a keyframe that fills a link of about the known rate is no news.
	switch {
	case alarm.rate > 0 && (e.estimate == 0 || alarm.rate < e.estimate/100*fallPercent):
		e.surged(alarm, now)
	case e.brake.refuted(e.newest, now):
		e.brake.release(now)
		e.busy = min(e.busy, now)
	case e.brake.failed:
		e.surged(e.brake.surge, now)
	}
	e.brake.failed = false
	return e.estimate != estimate || e.granted != granted
}

func (e *Estimator) surged(s surge, now time.Duration) {
	confirmed := e.brake.confirms(s) || e.brake.failed
	e.busy = max(e.busy, e.brake.apply(s, e.newest, e.history.inFlight(), now))
	e.prober.rate = 0
	if confirmed {
		e.braked = now
		e.overloaded(s, e.newest, now)
	}
}

// overloaded cuts the estimate to what the link has delivered, up to the arrival at.
func (e *Estimator) overloaded(s surge, at progress, now time.Duration) {
	capacity := max(s.rate/100*measuredPercent, 1)
	// A policer has no queue, and always passes its rate. To take a jam for one would leave tiles paused long after it.
	jammed := capacity <= minEstimate || capacity < doubtfulEstimate && at.delay()-e.detector.base > longQueue
	e.prober.overloaded(s.spilled && capacity < e.Budget() && !jammed, now)
	e.rescue.overloaded(capacity, now)
	before, least := cmp.Or(e.estimate, maxEstimate), 0
	if !s.spilled && now-e.spilled > standingFor && now-e.cut > confirmWithin || at.deliveredSince(s.since) > copingPercent {
		least = min(before, doubtfulEstimate)
	}
	if e.cross.shared { // As TCP does.
		least = max(least, before/100*fallPercent)
	}
	e.cut = now
	e.brake.release(now)
	e.Start(max(capacity, least))
	if e.estimate < before {
		e.cross.cut(at, e.detector.base, capacity, now)
	}
}

// progress is the state of the link when one packet arrived.
type progress struct {
	sent    time.Duration // on our clock
	arrived time.Duration // on the receiver's
	totals
}

func (p progress) delay() time.Duration { return p.arrived - p.sent }

// spilledSince reports loss between two arrivals. One missing packet may only have been overtaken.
func (p progress) spilledSince(earlier progress) bool { return p.lost > earlier.lost+1 }

// deliveredSince returns the rate at which the link delivered between two arrivals, in percent of what it was given.
func (p progress) deliveredSince(earlier progress) float64 {
	return 100 * (1 - p.lossSince(earlier)) * float64(p.sent-earlier.sent) / float64(max(p.arrived-earlier.arrived, 1))
}

func (p progress) lossSince(earlier progress) float64 {
	return float64(p.lost-earlier.lost) / float64(max(1, p.packets-earlier.packets))
}

// rateSince returns the rate at which the link delivered between two arrivals.
func (p progress) rateSince(earlier progress) int {
	span := max(p.arrived-earlier.arrived, time.Millisecond)
	bytes := p.bytes - earlier.bytes
	// Packets whose feedback was lost are taken to have fared like the others.
	if lost := p.lost - earlier.lost; lost > 0 && p.packets > earlier.packets {
		bytes -= (p.presumed - earlier.presumed) * lost / (p.packets - earlier.packets)
	}
	return int(min(float64(bytes)*8/span.Seconds(), maxEstimate))
}
