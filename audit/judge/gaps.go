package judge

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// drainLimit is P6's. A gap as long as that also counts as having affected a healthy room.
	drainLimit = 200 * time.Millisecond
	// distantLimit takes its place for a stream with a distant end. The audit itself holds up such a stream's packets, and no repair can be quick.
	distantLimit = drainLimit + record.LongestHold
	// startLimit is how long a stream that has just become due may take to show.
	startLimit = 2 * time.Second
	// switchTime is how long a slot may go on showing what it showed before.
	switchTime = time.Second
	// standbyTime is how long a newcomer may take to have a pair to her standby, if only the media can tell her of it.
	standbyTime = 3 * time.Second
	// guardTime is how long, by docs/promises.md, rooms stay on workers that have lost the store together.
	guardTime = 3 * time.Second
)

// gap is a wait for a usable frame of a stream that was due.
type gap struct {
	span
	what string
	// paired says that the sender and the viewer can both be moved by their standby.
	paired bool
	// charged is the part after the last injection to the room's worker, and after the store came back.
	charged moment
	// distant says that the sender or the viewer is.
	distant bool
	// keyed is when the later of the two finished her first handshake.
	keyed moment
}

func (g gap) String() string { return fmt.Sprintf("%s for %v", g.what, ms(g.Length())) }

// checkGaps is P6 and half of P7, for every stream that was due to one person.
func (r *receiver) checkGaps() {
	present := span{From: r.mediaDue(r.s), To: r.s.until}
	for _, talker := range r.s.room.sessions {
		if talker != r.s {
			r.walk(source{person: talker.Number}, present, talker.captures[signalpb.Source_SOURCE_MICROPHONE])
		}
	}
	watched := r.subscriptions()
	for from, spans := range watched {
		for _, during := range spans {
			r.walk(from, common(during, present), r.sessions[from.person].captures[signalpb.Source_SOURCE_CAMERA])
		}
	}
	for from, arrivals := range r.usable {
		for _, at := range arrivals {
			near := func(s span) bool { return s.Overlaps(span{From: at - switchTime, To: at + recoveryLimit}) }
			if from.video && !slices.ContainsFunc(watched[from], near) && !r.pending(from, at) {
				r.fail(Media, at, "%v was shown track %d on slot %d, and had not asked for it", r.s, from.track, from.slot)
				break
			}
		}
	}
}

// mediaDue returns the moment from which a newcomer's first media is awaited. Keys must commit before the first packet. So a handshake
// that an outage overtook waits for the store, and one whose owner lost the store with over two workers waits until such rooms may move.
func (t *trial) mediaDue(s *session) moment {
	due := s.joinedAt
	overtook := func(barred span) bool {
		return barred.From-failureTimeout <= s.joinedAt && s.joinedAt <= barred.To && barred.To < s.keyedAt
	}
	for _, o := range t.outages {
		if overtook(o.span) {
			due = o.served
		}
	}
	for _, e := range s.room.epochSpans {
		for _, i := range e.faults {
			f := t.faults[i]
			guarded := span{From: f.From, To: min(f.Struck+guardTime, f.To)}
			if e.From <= s.joinedAt && s.joinedAt < e.To && t.cutWithMany(f) && overtook(guarded) {
				due = max(due, guarded.To)
			}
		}
	}
	return due
}

// cutWithMany reports whether a fault is one of over two that began together, and cut a worker from the store alone.
func (t *trial) cutWithMany(f record.Fault) bool {
	fromStore := func(f record.Fault) bool {
		return f.Role == record.Worker && f.Action == record.Cut && f.Detail == "from [s1 s2 s3]"
	}
	cut := map[string]bool{}
	for _, other := range t.faults {
		if fromStore(other) && (other.From-f.From).Abs() < failureTimeout {
			cut[other.Node] = true
		}
	}
	return fromStore(f) && len(cut) > 2
}

// pending reports whether a request for the source was on its way.
func (r *receiver) pending(from source, at moment) bool {
	for _, request := range r.s.requests {
		if asked := request.change.GetSubscribe(); asked.GetTrack() == from.track && asked.Slot == from.slot && request.sent() <= at && at <= request.answered {
			return true
		}
	}
	return false
}

// subscriptions works out from the log when each slot was pointed at each track. Layers play no part.
func (r *receiver) subscriptions() map[source][]span {
	room, watched, slots := r.s.room, map[source][]span{}, map[uint32]source{}
	// pointed is when each slot was last given a track.
	pointed := map[uint32]moment{}
	end := func(at moment, ends func(source) bool) {
		maps.DeleteFunc(slots, func(_ uint32, from source) bool {
			if ends(from) {
				watched[from][len(watched[from])-1].To = at
			}
			return ends(from)
		})
	}
	for position := r.s.roster.GetPosition(); position <= room.last; position++ {
		e, at := room.log[position].GetEvent(), room.seenAt(position)
		if gone := e.GetUnpublished(); gone != nil {
			end(at, func(from source) bool { return from.track == gone.Track })
		}
		asked := e.GetSubscribed()
		if asked == nil || e.Actor != r.s.id || slots[asked.Slot].track == asked.Track {
			continue
		}
		sender := room.byID[room.tracks[asked.Track].GetParticipant()]
		if sender == nil {
			end(at, func(from source) bool { return from.slot == asked.Slot })
			continue
		}
		// Media and news take different ways, so the new track may show before anybody hears of the change.
		next := source{sender.Number, true, asked.Slot, asked.Track}
		if request := r.s.requests[e.Counter]; request != nil {
			at = min(at, r.firstFrame(next, max(request.sent(), pointed[asked.Slot])))
		}
		end(at, func(from source) bool { return from.slot == asked.Slot })
		slots[asked.Slot], pointed[asked.Slot] = next, at
		watched[next] = append(watched[next], span{From: at, To: never})
	}
	return watched
}

// firstFrame returns when a source's first usable frame since some moment came.
func (r *receiver) firstFrame(from source, since moment) moment {
	arrivals := r.usable[from]
	if i, _ := slices.BinarySearch(arrivals, since); i < len(arrivals) {
		return arrivals[i]
	}
	return never
}

// walk judges each wait for a frame while a source was both wanted and captured.
func (r *receiver) walk(from source, wanted span, captures []span) {
	what := fmt.Sprintf("%v had no audio from person-%d", r.s, from.person)
	if from.video {
		what = fmt.Sprintf("%v had no video of track %d (person-%d) on slot %d", r.s, from.track, from.person, from.slot)
		captures = r.capturesOf(from, captures)
	}
	for _, capture := range captures {
		due := common(wanted, capture)
		if due.Length() <= 0 {
			continue
		}
		arrivals := r.usable[from]
		first, _ := slices.BinarySearch(arrivals, due.From)
		after, _ := slices.BinarySearch(arrivals, due.To)
		last := due.From
		// A voice that was heard before a silence is no new stream.
		spoke, again := r.sessions[from.person].spokeAgain[due.From]
		resumed := again && first > 0 && arrivals[first-1] > spoke
		if resumed {
			r.tally["voices after a silence"]++
		}
		for i, at := range append(arrivals[first:after:after], due.To) {
			// A shorter wait is the pace of the frames.
			if at-last > 25*time.Millisecond {
				wait, sender := span{From: last, To: at}, r.sessions[from.person]
				g := gap{span: wait, what: what, paired: r.s.paired(wait) && sender.paired(wait), distant: r.s.Distant || sender.Distant}
				g.keyed = max(r.s.keyedAt, sender.keyedAt)
				r.judgeGap(g, i == 0 && !resumed)
			}
			last = at
		}
	}
}

// capturesOf drops the captures that fed the camera's later tracks.
func (r *receiver) capturesOf(from source, captures []span) []span {
	for _, request := range r.sessions[from.person].requests {
		if request.change.GetUnpublish().GetTrack() == from.track {
			captures = slices.DeleteFunc(slices.Clone(captures), func(c span) bool { return c.From > request.sent() })
		}
	}
	return captures
}

// injections lists the failures of the room's owners, in some epochs, that may have caused a gap.
func (t *trial) injections(r *room, during span, first, last uint64) (found []int) {
	for _, epochSpan := range r.epochSpans {
		for _, i := range epochSpan.faults {
			f := t.faults[i]
			felt := span{From: f.From, To: min(epochSpan.To, t.servedAfter(f.To)) + recoveryLimit}
			if storm, found := t.stormIn(f.Span); found { // Some may follow the room much later than others.
				felt.To = max(felt.To, storm.To)
			}
			if f.Action != record.Drain && first <= epochSpan.epoch && epochSpan.epoch <= last && felt.Overlaps(during) {
				found = append(found, i)
			}
		}
		// The old owner of a drain still relays, and may die with the handoff state in hand.
		if next := r.epochSpanFrom(epochSpan.epoch, 1); next != nil && next.cause == "drained" && first <= epochSpan.epoch && epochSpan.epoch <= last {
			for i, f := range t.faults {
				if f.Node == epochSpan.worker && f.Action != record.Drain && f.From > epochSpan.To && f.From < epochSpan.To+drainLimit && during.Overlaps(span{From: f.From, To: f.From + recoveryLimit}) {
					found = append(found, i)
				}
			}
		}
	}
	return found
}

// judgeGap finds what a gap should be blamed on, and holds it to that cause's limit.
func (r *receiver) judgeGap(g gap, starting bool) {
	g.charged = g.Length()
	if injections := r.injections(r.s.room, g.span, 0, math.MaxUint64); len(injections) > 0 {
		last := slices.Max(injections)
		since := max(g.From, r.faults[last].From)
		for _, o := range r.outages {
			if g.Overlaps(span{From: o.From, To: o.served}) {
				since = max(since, o.served)
			}
		}
		since = max(since, min(max(r.signallingBack(g, r.faults[last].From), r.heldUpUntil(g.span)), g.To))
		g.charged = g.To - since
		if !starting || g.charged > recoveryLimit {
			r.charge(last, g)
		}
		return
	}
	check, limit := Bystander, drainLimit
	if g.distant {
		limit = distantLimit
	}
	if slices.ContainsFunc(r.outages, func(o outage) bool { return o.Overlaps(g.span) }) {
		check = OutageMedia
	}
	for i, epochSpan := range r.s.room.epochSpans {
		if epochSpan.cause != "drained" || !g.Overlaps(span{From: epochSpan.From - drainLimit, To: epochSpan.From + drainLimit}) {
			continue
		}
		check = Drain
		for _, j := range r.s.room.epochSpans[i-1].faults {
			if f := r.faults[j]; f.Action == record.Drain && f.To+drainLimit > epochSpan.From && !starting {
				r.charge(j, g)
			}
		}
	}
	if starting {
		check, limit = Available, startLimit
	}
	if g.Length() >= limit {
		r.missed(check, g.span, g.Length()-limit, 0, g.String())
	}
}

func (r *receiver) charge(fault int, g gap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if longest, ok := r.gaps[fault][r.s]; !ok || g.charged > longest.charged {
		r.gaps[fault][r.s] = g
	}
	if soon := r.faults[fault].Struck + 20*time.Millisecond; g.paired && !g.distant && g.From < soon && soon < g.To {
		r.pairedGaps[fault] = append(r.pairedGaps[fault], g.Length())
	}
}

// checkRecovery wants 99% of each failure's people back in time. The rest may take as long again.
func (t *trial) checkRecovery() {
	for i, f := range t.faults {
		slow := slices.DeleteFunc(slices.Collect(maps.Values(t.gaps[i])), func(g gap) bool { return g.charged <= recoveryLimit })
		for _, g := range slow {
			if f.Action != record.Drain && (len(slow)*100 > len(t.gaps[i]) || g.charged > 2*recoveryLimit) {
				t.late(Recovery, span{From: g.To - g.charged, To: g.To}, g.charged-recoveryLimit, "%v, %v of it after the %s of %s", g, ms(g.charged), f.Action, f.Node)
			}
		}
	}
}
