package forward

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
)

// A publisher still has the packets that it sent to a failed worker. The successor asks for them in its
// first flight, before any packet has shown where a stream stands, and slots then resume with them.
const (
	// Media is retransmitted from this long before the crash. A publisher sends all the audio that is
	// asked for, but only the video that no transport-wide feedback has covered.
	audioRetransmissionSpan, videoRetransmissionSpan = 40 * time.Millisecond, 400 * time.Millisecond
	// maxRetransmissionAge is the most by which any of it precedes the takeover.
	maxRetransmissionAge = 900 * time.Millisecond
	// Sound that is older than maxSoundAge when it comes would reach its listeners about a second late.
	maxSoundAge = 800 * time.Millisecond
	// A publisher takes about as long to send missed video as the outage has lasted. After
	// this much of one, counted until the first packet could be here, a keyframe is quicker.
	maxVideoOutage = 280 * time.Millisecond

	// A stream that may be retransmitted is logged every retransmissionStep packets. The request for video
	// covers that, the packets until the log has it, and those of the outage.
	retransmissionStep                         = 512
	retransmissionBefore, retransmissionBeyond = 256, 1536
	// An audio stream is logged when its index strays this far from what its timestamp predicts.
	retransmissionSlack = 2
	// One that was logged in a pause can have sent no more packets than this since.
	retransmissionAfterPause = 128

	// A stream that has brought nothing this long after its publisher's first packet is asked for again.
	retransmissionTimeout = 15 * time.Millisecond
	// Live sound waits for the answer this much longer than a round trip.
	holdTimeout = 50 * time.Millisecond
)

// origin is what every Room must know of how a packet came in.
type origin struct {
	// shift is what the layer's timeline has added to the publisher's numbers.
	shift frameID
	// retransmittable says that a successor could have the stream retransmitted, and continued that this owner has.
	retransmittable, continued bool
	// excessive says that the layer puts its track over the limit, and will be dropped if that goes on.
	excessive bool
}

// opening is what the log says may be retransmitted of a stream: what it has carried of a track since some time.
type opening struct {
	track uint32
	since time.Duration
	// duration is that of an audio packet, in ticks, or 0 if the stream has paused.
	duration uint16
}

// retransmission is a successor's request for a stream's indexes, from one to just below another.
type retransmission struct {
	from, to uint64
	// Nothing that was due before since is taken. It is 0 if there is no request.
	since time.Duration
	// began is when the stream's first packet came, or 0.
	began time.Duration
	// continued says that a run has begun with it, and answered that a packet has come in answer.
	continued, answered bool
	// held is live sound that waits, until heldUntil, for what was said before it.
	held      []Packet
	heldUntil time.Duration
	// firstFrom is where the request began before reachBack extended it, or 0. What it has brought waits like live sound.
	firstFrom uint64
}

// retransmissionRequester sends a member's requests.
type retransmissionRequester struct {
	member *Member
	// crashed is when the last owner stopped.
	crashed time.Duration
	// holds says that some stream may have packets held.
	holds bool
	// repeats says that they are yet to be sent a second time, at due if that is not 0.
	repeats bool
	due     time.Duration
}

func (l *layer) retransmittable() bool {
	t := l.track
	return t.publisher.resumes && //mutant:fetch-only-if-safe
		(t.audio() || l.format.Numbered && l.resendsSafely())
}

// openingNow returns what the log should say may be retransmitted of the stream.
func (in *inbound) openingNow(now time.Duration) opening {
	l := in.layer
	if l == nil || l.in != in || l.next == 0 || !l.retransmittable() {
		return in.opening
	}
	current := opening{track: l.track.info.Id, since: now}
	if in.opening.track == current.track {
		current.since = in.opening.since
	}
	if now-in.newest.at < audioLength(l.timeline.duration)+pauseAfter {
		current.duration = l.timeline.duration
	}
	return current
}

// outrunsRetransmission reports that a successor would ask for the wrong indexes, unless the stream is logged again.
func (in *inbound) outrunsRetransmission() bool {
	packets := int64(in.newest.index - in.logged.index)
	if duration := int64(in.opening.duration); duration != 0 {
		off := int64(int32(in.newest.timestamp-in.logged.timestamp))/duration - packets
		return max(off, -off) > retransmissionSlack
	}
	return in.opening.track != 0 && packets >= retransmissionStep
}

// plan decides what to ask for after a crash.
func (f *retransmissionRequester) plan(crashed time.Duration) {
	m := f.member
	started := m.room.started
	f.crashed = crashed
	for _, in := range m.sources.inbound {
		l, logged := in.layer, in.logged
		if l == nil || l.in != in {
			continue
		}
		// A layer's first packets wait in the publisher's pacer, each for another time, so they would date its frames wrongly.
		if !l.track.audio() {
			l.clock = clock{logged.timestamp, logged.at}
		}
		if in.opening.track != l.track.info.Id { //mutant:fetch-only-if-open
			continue
		}
		f.repeats = true
		if !l.track.audio() {
			in.retransmission = retransmission{
				from: logged.index - min(logged.index, retransmissionBefore), to: logged.index + retransmissionBeyond,
				since: max(crashed-videoRetransmissionSpan, started-maxRetransmissionAge, in.opening.since),
			}
			continue
		}
		indexAt := func(at time.Duration) uint64 {
			return logged.index + uint64(max(at-logged.at, 0)/audioLength(in.opening.duration))
		}
		since := max(crashed-audioRetransmissionSpan, started-maxRetransmissionAge, in.opening.since)
		in.retransmission = retransmission{from: max(indexAt(since), retransmissionSlack) - retransmissionSlack, to: indexAt(started+eagerSpan) + retransmissionSlack, since: since}
		if in.opening.duration == 0 {
			in.retransmission.from, in.retransmission.to = logged.index+1, logged.index+retransmissionAfterPause
		}
		in.indexes.KeepHoles()
	}
}

// start sends the requests, when the member is first reached.
func (f *retransmissionRequester) start(now time.Duration) {
	late := now+f.member.roundTrip-f.crashed > maxVideoOutage
	for _, t := range f.member.sources.tracks {
		// A screen's keyframe takes longer to leave than all that may have been missed.
		if t.audio() || t.screen() {
			continue
		}
		// Missed frames would hold up a keyframe in the publisher's pacer, and the two together would overload the successor.
		if !late && !slices.ContainsFunc(t.watchers, (*slot).needsKeyframe) {
			continue
		}
		for _, l := range t.layers {
			l.forgoRetransmission(now)
		}
	}
	f.ask(now)
}

// forgoRetransmission has the viewers of a layer start on a keyframe.
func (l *layer) forgoRetransmission(now time.Duration) {
	if l.in == nil || !l.in.retransmitting(now) {
		return
	}
	l.in.retransmission = retransmission{}
	l.requestKeyframe(true, now)
	for _, s := range l.track.watchers {
		switch {
		case !s.pending || int(s.mapping.layer) != l.number:
		case l.track.screen():
			s.stuck = true // It stays pending, since its keyframe must keep clear of the frame that was cut.
		default:
			s.pending = false
		}
	}
}

// heard notes an RTP packet, which shows that the member sends here.
func (f *retransmissionRequester) heard(now time.Duration) {
	if f.repeats && f.due == 0 {
		f.due = now + retransmissionTimeout
		f.member.wake(f.due)
	}
}

func (f *retransmissionRequester) service(now time.Duration) {
	if f.holds {
		f.holds = false
		for _, in := range f.member.sources.inbound {
			in.release(now)
			if len(in.retransmission.held) > 0 {
				f.holds = true
				f.member.wake(in.retransmission.heldUntil)
			}
		}
	}
	switch {
	case !f.repeats || f.due == 0:
	case now < f.due:
		f.member.wake(f.due)
	default:
		f.repeats = false
		f.ask(now)
	}
}

// ask goes from the smallest layer up, since a publisher may answer in that order.
func (f *retransmissionRequester) ask(now time.Duration) {
	m := f.member
	for _, t := range m.sources.tracks {
		for _, l := range t.layers {
			in := l.in
			if in == nil || !in.retransmitting(now) || in.retransmission.answered {
				continue
			}
			to := in.retransmission.to
			if l.next != 0 {
				to = min(to, l.first-indexBase)
			}
			if in.retransmission.from < to {
				m.out.sendControl(feedback.AppendNackRange(m.out.path.Buffer(), 0, in.ssrc, uint16(in.retransmission.from), int(to-in.retransmission.from)))
			}
		}
	}
}

func (in *inbound) retransmitting(now time.Duration) bool {
	return in.retransmission.since != 0 && in.layer != nil && in.layer.in == in && now-in.layer.track.room.started < in.layer.track.retransmissionSpan()
}

// mayRequestRetransmission reports whether a packet from before the takeover is one that was asked for.
func (in *inbound) mayRequestRetransmission(timestamp uint32, now time.Duration) bool {
	if !in.retransmitting(now) || in.layer.track.audio() && in.lateBy(timestamp, now) > maxSoundAge {
		return false
	}
	return now-in.lateBy(timestamp, now) >= in.retransmission.since //mutant:fetch-span
}

// wentElsewhere reports that a packet was first sent before the publisher turned to this owner. The last one may have forwarded it.
func (l *layer) wentElsewhere(p *Packet, now time.Duration) bool {
	in := l.in
	switch {
	case !in.retransmitting(now):
		return false
	case p.resent || l.track.audio():
		return in.lateBy(p.Timestamp, in.retransmission.began) > maxEarly
	}
	// It waited in the publisher's pacer, or is a replay.
	return in.lateBy(p.Timestamp, l.track.room.started) > maxLate
}

// continueRun makes a run that is beginning the sequel of the last owner's, if its stream is being retransmitted.
func (l *layer) continueRun(now time.Duration) {
	if in := l.in; in.retransmitting(now) && !in.retransmission.continued {
		in.retransmission.began, in.retransmission.continued = cmp.Or(in.retransmission.began, now), true
		l.continued, l.clock = true, clock{in.logged.timestamp, in.logged.at}
	}
}

// hold reports whether an audio packet must wait for retransmitted ones. A jitter buffer that had played it would drop those.
func (l *layer) hold(in *inbound, p *Packet, now time.Duration) bool {
	f, m := &in.retransmission, l.track.publisher
	if !in.retransmitting(now) || !l.track.audio() {
		return false
	}
	if f.began == 0 {
		f.began, f.heldUntil = now, now+m.roundTrip+holdTimeout
		in.reachBack(p, now)
	}
	isNext := p.Index <= max(l.next, indexBase+max(in.logged.index+1, f.from))
	awaited := l.wentElsewhere(p, now) && (f.firstFrom == 0 || p.Index < indexBase+f.firstFrom)
	if now >= f.heldUntil || isNext || awaited {
		return false
	}
	kept := *p
	kept.Payload = slices.Clone(p.Payload)
	place, _ := slices.BinarySearchFunc(f.held, p.Index, func(held Packet, index uint64) int { return cmp.Compare(held.Index, index) })
	f.held, m.retransmissionRequester.holds = slices.Insert(f.held, place, kept), true
	m.wake(f.heldUntil)
	return true
}

// reachBack takes a stream's first packet of sound, and asks for more if that shows the request to have begun too late.
// The log predicts an index from the time, and so goes too far if the microphone has paused since it was logged.
func (in *inbound) reachBack(first *Packet, now time.Duration) {
	f, at := &in.retransmission, first.Index-indexBase
	if in.opening.duration == 0 { // It was asked for from its logged index on.
		return
	}
	due := now - in.lateBy(first.Timestamp, now)
	missed := uint64(max(due-f.since, 0) / audioLength(in.opening.duration))
	from, to := max(at-min(missed, at), in.logged.index+1), min(f.from, at)
	if from >= to {
		return
	}
	f.from, f.firstFrom = from, to
	out := &in.layer.track.publisher.out
	out.sendControl(feedback.AppendNackRange(out.path.Buffer(), 0, in.ssrc, uint16(from), int(to-from)))
}

// answersTooLate reports that a packet of sound is one that was asked for, and is too old to be played.
func (in *inbound) answersTooLate(index uint64, timestamp uint32, now time.Duration) bool {
	t, late := in.layer.track, in.lateBy(timestamp, now)
	return t.audio() && index < in.retransmission.to && late > maxSoundAge && now-late < t.room.started+eagerSpan
}

// release passes on the held packets, once they are next or have waited long enough.
func (in *inbound) release(now time.Duration) {
	held := in.retransmission.held
	if len(held) == 0 || in.layer == nil {
		return
	}
	if behindHole := held[0].Index > in.layer.next; behindHole && now < in.retransmission.heldUntil {
		return
	}
	in.retransmission.held, in.retransmission.heldUntil = nil, 0
	for i := range held {
		in.layer.arrived(in, &held[i], now)
	}
}

// takeRetransmitted takes a retransmitted video packet while its stream is being retransmitted.
func (l *layer) takeRetransmitted(sequence uint16, p *Packet, now time.Duration) {
	in := l.in
	p.Index = indexBase + index.Extend(in.retransmission.from, sequence)
	asked := p.Index >= indexBase+in.retransmission.from && p.Index < max(indexBase+in.retransmission.to, l.next)
	if !asked || !in.mayRequestRetransmission(p.Timestamp, now) || l.at(p.Index) != nil {
		return
	}
	if l.next == 0 {
		l.first = p.Index
		l.continueRun(now)
	}
	l.admit(p, now)
}

// noteOrigin tells the other Rooms and the slots how a local publisher's packet came in.
func (l *layer) noteOrigin(p *Packet) {
	p.origin = origin{l.timeline.shift, l.retransmittable(), l.continued, l.track.excess[l.number].over}
	if p.retransmitted {
		// A drain's successor would not know who may have it.
		p.given, l.in.retransmission.answered = true, true
		l.track.room.counts.FromFailover++
	}
}

// shut ends all retransmission of a stream whose track is muted, unmuted or ended.
func (in *inbound) shut() { in.opening, in.retransmission = opening{}, retransmission{} }
