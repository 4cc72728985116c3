package plane

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

const (
	// maxRoomRate caps a room's datagrams a second on a loop, in and out, for each of its people on any: some 30 Mbit/s.
	maxRoomRate = 3000
	// An offender takes offenderShare of a loop's datagrams, and offenderRatio times as many for each person as the other rooms.
	offenderShare, offenderRatio = 0.1, 3
	// A room is a newcomer for this long after its meeting began.
	newcomerAge = 15 * time.Second
	// One room in lastResortShare loses its main tiles at a time.
	lastResortShare = 8
	// Harm in a window that was behind for less than harmfulShare is put down to a stall.
	harmfulShare = 0.6
)

// reason is why a room sheds. Those before it in this list go first.
type reason string

const (
	overCap  reason = "cap"
	backlog  reason = "backlog"
	offender reason = "offender"
	newcomer reason = "newcomer"
	everyone reason = "loop"
)

// Prometheus sees no increase in a series that begins with its first event.
func init() {
	for _, why := range []reason{overCap, backlog, offender, newcomer, everyone} {
		sheds.WithLabelValues(string(why))
	}
}

// burden is what a partition costs its loop, and what it has had to shed by itself.
type burden struct {
	// In this load window: its datagrams in and out, and for how long its own video was behind.
	packets int
	behind  time.Duration

	arrived time.Duration
	// inherited says that its meeting began on another worker.
	inherited bool

	shedder shedder
	// It keeps the reason for its last step until blamedUntil, since shedding hides the evidence.
	blamed      reason
	blamedUntil time.Duration
}

// triage decides who sheds when a loop falls behind: an offender, down to its audio; then
// meetings that have just begun, down to their main tiles; then every room alike; and last of all main tiles.
type triage struct {
	shedder shedder
	// shedding says that some room does. Any goroutine may read it.
	shedding atomic.Bool
	// lag is the last window's, and singled when a culprit last shed.
	lag, singled time.Duration
}

func (t *triage) idle() {
	t.shedder = shedder{}
	t.shedding.Store(false)
}

func (t *triage) observe(partitions []*partition, w window) {
	if w.harmed() && w.behind > harmfulShare {
		w.behind = 1
	}
	// The others' steps stay as they are meanwhile, and so do everybody's while the loop catches up.
	spared := min(w.behind, (restoreShare+shedShare)/2)
	if !w.dropped && w.lag < t.lag {
		w.behind = spared
	}
	var culprits []*partition
	why := everyone
	if w.behind > spared {
		// What the culprits have shed gets time to work before anybody else pays.
		if culprits, why = t.choose(partitions, w.end); why == everyone && w.end-t.singled < shedAfter {
			w.behind = spared
		}
	}
	shedding := false
	for _, part := range partitions {
		behind := spared
		if slices.Contains(culprits, part) {
			behind = w.behind
		}
		next := func(steps int) int { return part.media.NextShed(max(steps, t.shedder.steps)) }
		part.burden.packets -= part.takeFloods(w)
		shedding = part.burden.observe(int(part.handle.roomPeople.Load()), behind, why, w, next) || shedding
		if part.burden.shedder.shed == w.end && why != everyone {
			t.singled = w.end
		}
	}
	if len(culprits) > 0 {
		w.behind = spared
	}
	t.shedder.rest(w.busy, w.end)
	if t.shedder.observe(w.behind, w.harmed(), w.end, func(steps int) int { return nextShed(partitions, steps) }) {
		sheds.WithLabelValues(string(everyone)).Inc()
	}
	t.lag = w.lag
	t.shedding.Store(shedding || t.shedder.steps > 0)
}

// choose returns the partitions that should shed next by themselves, or none if all should together.
func (t *triage) choose(partitions []*partition, now time.Duration) (culprits []*partition, why reason) {
	var all usage
	var offenders, newcomers, others []*partition
	for _, part := range partitions {
		all.add(part, now)
	}
	for _, part := range partitions {
		switch b := &part.burden; {
		case part.cut || part.media.Quiet(part.now()) || b.shedder.steps == forward.MaxShed:
		case all.offends(part) || b.was(offender, now):
			offenders = append(offenders, part)
		case b.isNew(now) && all.settled > 0 && part.media.NextShed(max(b.shedder.steps, t.shedder.steps)) <= forward.ShedSmall:
			newcomers = append(newcomers, part)
		default:
			others = append(others, part)
		}
	}
	switch {
	case len(offenders) > 0:
		return offenders, offender
	case len(newcomers) > 0:
		return newcomers, newcomer
	case nextShed(partitions, t.shedder.steps) < forward.MaxShed:
		return nil, everyone
	}
	// Only main tiles are left. The rooms that came last give theirs up, a few at a time.
	return others[len(others)-(len(others)+lastResortShare-1)/lastResortShare:], everyone
}

func nextShed(partitions []*partition, steps int) int {
	next := forward.MaxShed
	for _, part := range partitions {
		next = min(next, part.media.NextShed(steps))
	}
	return next
}

// takeFloods returns how many datagrams its people have sent in a window beyond their own shares of
// the cap. Shedding the others' video would stop none of those.
func (part *partition) takeFloods(w window) (excess int) {
	share := int(maxRoomRate * w.length.Seconds())
	for _, p := range part.peers {
		excess += max(p.received-share, 0)
		p.received = 0
	}
	return excess
}

// observe ends a partition's window, with the share of it that it must answer for the loop's
// being behind, and why. It reports whether the partition sheds for want of time.
func (b *burden) observe(people int, behind float32, why reason, w window, next func(int) int) bool {
	harmed := w.harmed()
	if own := float32(b.behind) / float32(w.length); float64(b.packets) > maxRoomRate*float64(people)*w.length.Seconds() {
		behind, why, harmed = 1, overCap, false
	} else if own > behind {
		behind, why = own, backlog
	}
	if b.blamed != overCap {
		b.shedder.rest(w.busy, w.end)
	}
	if b.shedder.observe(behind, harmed, w.end, next) {
		b.blamed = why
		sheds.WithLabelValues(string(why)).Inc()
	}
	if b.shedder.steps > 0 {
		b.blamedUntil = w.end + newcomerAge
	}
	b.packets, b.behind = 0, 0
	return b.shedder.steps > 0 && b.blamed != overCap
}

func (b *burden) was(why reason, now time.Duration) bool {
	return b.blamed == why && now < b.blamedUntil
}

func (b *burden) isNew(now time.Duration) bool {
	return !b.inherited && now-b.arrived < newcomerAge || b.was(newcomer, now)
}

// usage adds up a loop's partitions that have traffic. settled counts those that are no newcomers.
type usage struct{ packets, people, settled int }

func (u *usage) add(part *partition, now time.Duration) {
	if part.media.Quiet(part.now()) {
		return
	}
	if u.packets, u.people = u.packets+part.burden.packets, u.people+len(part.peers); !part.burden.isNew(now) {
		u.settled++
	}
}

func (u *usage) offends(part *partition) bool {
	packets, people := part.burden.packets, len(part.peers)
	return float64(packets) > offenderShare*float64(u.packets) && packets*(u.people-people) > offenderRatio*(u.packets-packets)*people
}
