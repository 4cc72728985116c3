package health

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/spell"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A quick verdict rests on three kinds of evidence that fail apart: other workers
// no longer get a worker's UDP heartbeats, it answers none of this node's UDP
// probes, and its TCP link has brought no heartbeat since it was asked for one.

const (
	// SuspectAfter is the silence that observers report: three UDP heartbeats.
	SuspectAfter = 30 * time.Millisecond
	// SilenceEvery is how often they repeat that, and silenceLifetime how long one report counts.
	SilenceEvery    = 20 * time.Millisecond
	silenceLifetime = 3 * SilenceEvery
	// ProbeEvery is how often a worker is probed while nothing is wrong. That shows
	// that probes get through, so that their going unanswered means something.
	ProbeEvery = 2 * time.Second

	// A suspect is probed every urgentProbeEvery. It must leave urgentProbes in a row
	// unanswered, which takes longer than its polling.
	urgentProbeEvery = 5 * time.Millisecond
	urgentProbes     = 6
	// A worker whose TCP heartbeat is lateBy overdue is probed at that interval, too.
	lateBy = 25 * time.Millisecond
	// probeGrace is how long answers to probes excuse a silent link. The worker is alive, but its
	// rooms cannot change. It outlasts TCP's fourth retransmission, and the worker's dialling again.
	probeGrace = 3500 * time.Millisecond
)

// suspicion is what a node knows of a worker beyond its TCP heartbeats.
type suspicion struct {
	address netip.AddrPort
	// silences has the newest report of each observer.
	silences map[uint64]silence
	// probed is when the last probe was sent, and answered when the last one that was answered was.
	probed, answered time.Time
	// roundTrips are the times that the last few answers took, newest first. Timed is when the newest's probe was sent.
	roundTrips [4]time.Duration
	timed      time.Time
	// unanswered counts the urgent probes since the worker was last heard.
	unanswered int
	// suspectedSince is when the present silence began.
	suspectedSince time.Time
}

type silence struct {
	since, expires time.Time
	jitter         time.Duration
}

// Probes is what a node should send now.
type Probes struct {
	UDP []Target
	// Ping lists the workers to ask for a heartbeat on their links.
	Ping []uint64
	// Suspects lists the workers that have just become Suspected.
	Suspects []uint64
	// Alarm means that a worker has just become Suspected or Overdue.
	Alarm bool
	// Overdue is the least Timeout of the Overdue workers that own rooms, or 0 if there is none.
	Overdue time.Duration
	// Rest is how long the next call can wait, if no report comes.
	Rest time.Duration
}

// Target is a worker and its UDP address.
type Target struct {
	Worker  uint64
	Address netip.AddrPort
}

// Resolved records where a worker takes UDP.
func (w *Observer) Resolved(id uint64, address netip.AddrPort) {
	if x := w.find(id); x != nil {
		x.address = address
	}
}

// Reported records one worker's word that another has fallen silent.
func (w *Observer) Reported(now time.Time, observer uint64, report *clusterpb.Silence) {
	if x := w.find(report.GetWorker()); x != nil && observer != x.ID {
		if x.silences == nil {
			x.silences = map[uint64]silence{}
		}
		x.silences[observer] = silence{
			since: now.Add(-milliseconds(report.GetSilentMs())), expires: now.Add(silenceLifetime),
			jitter: milliseconds(report.GetJitterMs()),
		}
	}
}

// Answered records the answer to a probe that was sent at a time.
func (w *Observer) Answered(id uint64, sent time.Time) {
	if x := w.find(id); x != nil && sent.After(x.answered) {
		x.answered = sent
		x.alive()
	}
}

// Probe updates who is Suspected and Overdue, and says whom to ask. It must follow
// a read of all the answers that are waiting.
func (w *Observer) Probe(now time.Time) Probes {
	// A node that is late itself gives no evidence: what it sent may not have left either.
	stalled := now.Sub(w.probedAll) > 3*urgentProbeEvery
	w.probedAll = now
	probes, habit := Probes{Rest: RestEvery}, sync.OnceValue(w.habit)
	for _, x := range w.watched {
		if x.wanted {
			x.wanted, probes.Ping = false, append(probes.Ping, x.ID)
		}
		if !x.address.IsValid() || x.Closed {
			continue
		}
		if stalled {
			x.unanswered = 0
		}
		x.timeAnswer(now)
		began := x.assess(now, habit, &probes)
		if x.Overdue && x.owner {
			probes.Overdue = min(cmp.Or(probes.Overdue, x.Timeout), x.Timeout)
		}
		every := ProbeEvery
		switch late := now.Sub(x.due); {
		case x.Suspected && now.Sub(x.suspectedSince) < MaxTimeout:
			every = urgentProbeEvery
		case x.answers(now) && (len(x.silences) > 0 || late > 2*lateBy && late < probeGrace):
			every = lateBy
		}
		probes.Rest = min(probes.Rest, every)
		if len(x.silences) > 0 {
			probes.Rest = min(probes.Rest, urgentProbeEvery)
		}
		if left := x.Timeout - now.Sub(x.suspectedSince); x.Suspected && left > 0 {
			probes.Rest = min(probes.Rest, left)
		}
		if began || now.Sub(x.probed) > every-urgentProbeEvery/2 {
			x.probed, probes.UDP = now, append(probes.UDP, Target{x.ID, x.address})
			if every == urgentProbeEvery {
				x.unanswered++
			}
		}
		if x.probed.After(x.answered) && now.Sub(x.probed) < MaxTimeout { // Its answer is timed when it is read.
			probes.Rest = min(probes.Rest, urgentProbeEvery)
		}
	}
	return probes
}

func (x *watched) timeAnswer(now time.Time) {
	if !x.answered.After(x.timed) {
		return
	}
	took := now.Sub(x.answered)
	if x.timed.IsZero() {
		x.roundTrips = [...]time.Duration{took, took, took, took}
	}
	copy(x.roundTrips[1:], x.roundTrips[:])
	x.roundTrips[0], x.timed = took, x.answered
}

// roundTrip leaves out the answers that a stall at either end has held up.
func (x *watched) roundTrip() time.Duration { return min(slices.Min(x.roundTrips[:]), MaxTimeout) }

// assess follows one worker's silence from its start to its end, and reports whether it has just begun.
func (x *watched) assess(now time.Time, habit func() time.Duration, probes *Probes) (began bool) {
	since := x.silentSince(now)
	if since.IsZero() || now.Sub(since) < SuspectAfter {
		x.alive()
		since, x.Missed = x.missed(now)
		if x.Missed && x.ask(since) { //mutant:missed-is-due
			probes.Ping = append(probes.Ping, x.ID)
		}
		return false
	}
	began = !x.Suspected
	if began {
		x.Suspected, x.suspectedSince, x.Timeout = true, since, x.timeout(now, habit())
		// Its observers soon forget a dead worker, whose next rare heartbeat might not be due by then.
		x.ask(since) //mutant:suspect-is-due
		probes.Ping, probes.Suspects, probes.Alarm = append(probes.Ping, x.ID), append(probes.Suspects, x.ID), true
	}
	if !x.Overdue && x.unanswered >= urgentProbes && now.Sub(since) >= x.Timeout {
		x.Overdue, probes.Alarm = true, true
	}
	return began
}

// silentSince returns when a worker fell silent by the word of two observers, or of
// its only one, and by all that this node has heard. It is zero if they do not say so.
func (x *watched) silentSince(now time.Time) time.Time {
	var starts []time.Time
	for observer, s := range x.silences {
		if now.After(s.expires) {
			delete(x.silences, observer)
		} else {
			starts = append(starts, s.since)
		}
	}
	needed := min(int(x.Heartbeat.GetObservers()), 2)
	if needed == 0 || len(starts) < needed || !x.answers(now) {
		return time.Time{}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return spell.Later(starts[needed-1], x.lastSign())
}

// missed reports whether an observer's word has stood for as long as two probes take, and since when.
func (x *watched) missed(now time.Time) (since time.Time, missed bool) {
	since = now
	for _, s := range x.silences {
		if s.since.Before(since) {
			since = s.since
		}
	}
	since = spell.Later(since, x.lastSign())
	return since, x.answers(now) && now.Sub(since) >= 2*lateBy
}

// answers reports whether this node's probes lately got through to the worker.
func (x *watched) answers(now time.Time) bool { return now.Sub(x.answered) < 3*ProbeEvery }

func (x *watched) lastSign() time.Time { return spell.Later(x.heard, x.answered) }

func (x *watched) alive() { x.Suspected, x.Overdue, x.Missed, x.unanswered = false, false, false, 0 }

// silence is how long a worker has been silent by all the evidence.
func (x *watched) silence(now time.Time) time.Duration {
	silence := now.Sub(x.due)
	if silence < probeGrace {
		silence = min(silence, now.Sub(x.answered))
	}
	if x.Suspected {
		silence = max(silence, now.Sub(x.suspectedSince))
	}
	return max(silence, 0)
}
