package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Request is the record of one attempt at a join or a change.
type Request struct {
	p            *Participant
	join, repeat bool
	subscription *signalpb.Subscription
	// due is when the first attempt was to be sent.
	due, sent, decided time.Duration
	counter            uint64
	outcome            outcome
	refusal            *signalpb.Error
}

type outcome uint8

const (
	undecided outcome = iota
	acknowledged
	refused
	// abandoned requests outlived their client.
	abandoned
)

// Attempt describes a change that is about to be sent.
type Attempt struct {
	// Due is when it was first to be sent.
	Due time.Duration
	// Repeat is set if it follows a refusal.
	Repeat bool
	// Subscription is set if that is what it asks for.
	Subscription *signalpb.Subscription
}

// Requests records an attempt.
func (p *Participant) Requests(a Attempt, now time.Duration) *Request {
	r := &Request{p: p, repeat: a.Repeat, subscription: a.Subscription, due: a.Due, sent: now}
	p.control(func() {
		p.open(r)
		if s := r.subscription; s != nil {
			t := &p.tiles[s.GetSlot()]
			t.asked = append(t.asked, s.GetTrack())
			p.reconsider(p.room.sources[s.GetTrack()], now)
		}
	})
	return r
}

// Decided records the answer that the application got: a refusal, or with nil
// an acknowledgement.
func (r *Request) Decided(counter uint64, refusal *signalpb.Error, now time.Duration) {
	p := r.p
	p.control(func() {
		r.counter = counter
		if refusal == nil {
			p.acknowledged++
			p.decide(r, acknowledged, nil, now)
		} else {
			p.decide(r, refused, refusal, now)
		}
		if s := r.subscription; s != nil {
			t := &p.tiles[s.GetSlot()]
			i := slices.Index(t.asked, s.GetTrack())
			t.asked = slices.Delete(t.asked, i, i+1)
			p.reconsider(p.room.sources[s.GetTrack()], now)
		}
	})
}

func (p *Participant) open(r *Request) {
	r.decided = Never
	p.requests = append(p.requests, r)
	p.pending++
}

func (p *Participant) decide(r *Request, o outcome, refusal *signalpb.Error, now time.Duration) {
	r.outcome, r.refusal, r.decided = o, refusal, now
	p.pending--
}

func (r *Request) String() string {
	switch {
	case r.join:
		return "its join"
	case r.counter == 0:
		return "a change"
	}
	return fmt.Sprintf("its change %d", r.counter)
}

// judgeRequests holds a participant's requests to the promises about the store.
func (t *trial) judgeRequests(p *Participant) {
	for _, r := range p.requests {
		t.countRequest(r)
		for _, outage := range t.noQuorum {
			if !outage.Contains(r.sent) {
				continue
			}
			deadline := r.sent + refusalLimit
			if r.outcome == acknowledged && r.decided < outage.To {
				p.found(AckedWithoutQuorum, r.decided, "%v was sent %v into an outage, and acknowledged during it", r, r.sent-outage.From)
			} else if r.sent > outage.From+refusalLimit && deadline < min(outage.To, t.stop, r.decided) {
				p.found(RequestUnanswered, r.sent, "%v was sent %v into an outage, and not refused within %v", r, r.sent-outage.From, refusalLimit)
			}
		}
		switch r.outcome {
		case undecided:
			// A client repeats a refused join by itself, so one may have only just been sent.
			if r.sent+refusalLimit < t.stop && !touches(Span{t.stop, t.stop}, t.noQuorum) {
				p.found(RequestUnanswered, r.sent, "%v was still pending at the end, after %v", r, t.stop-r.sent)
			}
		case refused:
			t.judgeRefusal(p, r)
		case acknowledged, abandoned:
		}
	}
}

func (t *trial) judgeRefusal(p *Participant, r *Request) {
	if position, ok := t.room.ledger.effects[effect{p.id, r.counter}]; ok && !r.join {
		p.found(RefusedChangeApplied, r.decided, "%v was refused (%v), but took effect at position %d", r, r.refusal, position)
	}
	if !t.excused(r) {
		p.found(RefusedWithQuorum, r.decided, "%v was refused: %v", r, r.refusal)
	}
}

// excused reports whether a refusal had a reason that the promises allow.
func (t *trial) excused(r *Request) bool {
	code := r.refusal.GetCode()
	if code == signalpb.Error_CODE_FULL && t.room.run.scenario.Cluster.Capacity > 0 {
		return true
	}
	if code == signalpb.Error_CODE_FULL || code == signalpb.Error_CODE_UNAVAILABLE {
		recently := Span{r.sent - storeGrace, r.decided}
		return touches(recently, t.timeline.NoWorker) || slices.ContainsFunc(t.timeline.Faults, func(f Fault) bool {
			return f.hitsStore() && f.Do != scenario.Add && recently.touches(Span{f.At, f.Until})
		})
	}
	// A subscription is not valid once its track has gone.
	gone, ok := t.room.ledger.gone[t.room.ledger.publishers[r.subscription.GetTrack()]]
	return ok && gone <= r.decided
}

func (t *trial) countRequest(r *Request) {
	n := &t.group.Counts
	switch {
	case r.join && r.outcome == refused:
		n[joinsRefused]++
	case r.outcome == refused:
		n[changesRefused]++
	}
	if r.join || !t.measured.Contains(r.due) {
		return
	}
	if !r.repeat {
		n[changesOffered]++
	}
	if r.outcome == acknowledged {
		t.group.ChangeAck.Add(r.decided - r.due)
		if !slices.ContainsFunc(t.timeline.Faults, func(f Fault) bool { return f.window().touches(Span{r.due, r.decided}) }) {
			t.group.CalmAck.Add(r.decided - r.due)
		}
		if t.measured.Contains(r.decided) {
			n[changesAcked]++
		}
	}
}
