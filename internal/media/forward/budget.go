package forward

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
)

// Every packet that a participant sends can cost one for each of a room's members.
// These limits keep that in proportion, whatever the packets say. Each is a rate
// a second, and the most at once.
var (
	// A video track's packets, in all its layers: some 14 Mbit/s. The numbers that
	// it skips count too, as each takes an index of every viewer's.
	videoLimit = newLimit(1500, 3000)
	// The same for all of a publisher's video tracks together: a camera and a screen, each in HD.
	publisherLimit = newLimit(2000, 4000)
	// An audio track's, likewise. That leaves room for padding between frames of 10 ms.
	audioLimit = newLimit(150, 300)
	// The RTCP messages that a member sends.
	reportLimit = newLimit(1000, 1000)
	// The numbers in its NACKs, of which one message can hold thousands. A viewer repeats a few hundred in each round trip.
	nackLimit = newLimit(20_000, 5000)
	// The packets that a viewer is sent again.
	resendLimit = newLimit(200, 300)
	// The packets that a viewer is sent from caches, as its slots start at keyframes.
	startLimit = newLimit(1000, 4000)
)

// restartCost is how many packets a break in a video layer's numbering counts as.
const restartCost = 32

// limit is the time in which one token is earned, and in which a full bucket is.
type limit struct{ each, burst time.Duration }

func newLimit(rate, burst int) limit {
	each := time.Second / time.Duration(rate)
	return limit{each, time.Duration(burst) * each}
}

// budget is a token bucket, kept as the time at which it will be full again.
type budget struct{ full time.Duration }

// take spends tokens if the bucket has any. It may go into debt, so that a large cost cannot starve.
func (b *budget) take(tokens uint64, l limit, now time.Duration) bool {
	if b.full-now > l.burst {
		return false
	}
	b.full = max(b.full, now) + time.Duration(tokens)*l.each
	return true
}

// afford reports whether the layer's track may have another packet now.
func (l *layer) afford(in *inbound, p *Packet, now time.Duration) bool {
	t, cost, limit := l.track, uint64(1), videoLimit
	switch {
	case t.audio():
		cost, limit = 1+min(p.Index-min(p.Index, l.next), maxAudioHole), audioLimit
		if t.publisher.transport.Unsignalled {
			limit = encoderSoundLimit(p)
		}
	case in.rtx:
	case !l.continues(in, p):
		cost = restartCost
	case p.Index > l.next:
		cost += p.Index - l.next
	}
	if !l.crowdsOut(now) && t.budget.take(cost, limit, now) && (t.audio() || t.publisher.sources.budget.take(cost, publisherLimit, now)) {
		return true
	}
	t.publisher.throttled()
	// A hole would be asked for again, and its repairs would use up the budget in turn.
	if !t.audio() && !in.rtx && l.next != 0 {
		l.restart(l.run + 1)
	}
	return false
}

// encoderSoundLimit charges a standard client's audio packet a little less than the time that it plays, so frames as short as Opus has (2.5 ms) pass at their own pace.
func encoderSoundLimit(p *Packet) limit {
	l := audioLimit
	if plays := codec.OpusDuration(p.Payload); plays > 0 {
		l.each = min(l.each, plays*9/10)
	}
	return l
}

// excess is how far a layer and those below it are together over a track's limit, whether or not their packets are taken.
type excess struct {
	budget
	// over holds from when they have used half of the burst until that is down to a quarter.
	over bool
}

// crowdsOut counts a packet, and reports whether to drop it so that the layers below stay within the track's limit.
// The layer's viewers have been leaving it since half of the burst was used.
func (l *layer) crowdsOut(now time.Duration) bool {
	t, burst := l.track, videoLimit.burst
	for i := l.number; i < len(t.layers); i++ {
		e := &t.excess[i]
		e.over = e.full > now+burst/2 || e.over && e.full > now+burst/4
		e.full = min(max(e.full, now)+videoLimit.each, now+burst)
	}
	return t.excess[l.number].full > now+burst-burst/8 && slices.ContainsFunc(t.layers[:l.number], (*layer).sending)
}

func (m *Member) throttled() {
	m.quality.Throttled++
	m.room.counts.Throttled++
}
