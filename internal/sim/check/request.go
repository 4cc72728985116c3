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
	p                     *Participant
	join, repeat, message bool
	subscription          *signalpb.Subscription
	// due is when the first attempt was to be sent.
	due, sent, decided time.Duration
	counter            uint64
	outcome            outcome
	refusal            *signalpb.Error
	// refusedAt is the gateway that brought a join's refusal.
	refusedAt string
	// sentTo has the gateways that got a join.
	sentTo []visit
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
	// Message is set for an app message, which is counted apart from changes.
	Message bool
	// Subscription is set if that is what it asks for.
	Subscription *signalpb.Subscription
}

// Requests records an attempt.
func (p *Participant) Requests(a Attempt, now time.Duration) *Request {
	r := &Request{p: p, repeat: a.Repeat, message: a.Message, subscription: a.Subscription, due: a.Due, sent: now}
	p.control(func() {
		p.open(r)
		if s := r.subscription; s != nil {
			t := &p.tiles[s.GetSlot()]
			t.asked = append(t.asked, wish{s.GetTrack(), s.GetLayer()})
			p.reconsider(p.meeting.sources[s.GetTrack()], now)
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
			i := slices.Index(t.asked, wish{s.GetTrack(), s.GetLayer()})
			t.asked = slices.Delete(t.asked, i, i+1)
			p.reconsider(p.meeting.sources[s.GetTrack()], now)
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
	case r.message:
		return "its message"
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
			deadline := r.sent + refusalLimit + t.travel(r) + t.discount(Span{r.sent, min(r.decided, t.stop)}, t.away...)
			if r.outcome == acknowledged && r.decided < outage.To {
				p.found(AckedWithoutQuorum, r.decided, "%v was sent %v into an outage, and acknowledged during it", r, r.sent-outage.From)
			} else if r.sent > outage.From+refusalLimit && deadline < min(outage.To, t.stop, r.decided) && !t.lostWithGateway(r) {
				p.found(RequestUnanswered, r.sent, "%v was sent %v into an outage, and not refused within %v", r, r.sent-outage.From, refusalLimit)
			}
		}
		switch r.outcome {
		case undecided:
			// A client repeats a refused join by itself, so one may have only just been sent.
			waited := t.stop - r.sent - t.discount(Span{r.sent, t.stop}, t.away...)
			if waited > refusalLimit+t.travel(r) && !touches(Span{t.stop, t.stop}, t.noQuorum) {
				p.found(RequestUnanswered, r.sent, "%v was still pending at the end, after %v", r, t.stop-r.sent)
			}
		case refused:
			t.judgeRefusal(p, r)
		case acknowledged, abandoned:
		}
	}
}

// lostWithGateway reports a request whose gateway was killed before its answer could have come.
// Nobody can tell whether it has committed, so it must stay pending.
func (t *trial) lostWithGateway(r *Request) bool {
	sentTo := r.sentTo
	if !r.join {
		sentTo = []visit{{r.p.gatewayAt(r.sent), r.sent}}
	}
	for _, v := range sentTo {
		underWay := Span{v.since, v.since + t.room.group().Network.RoundTrip() + promptAck}
		killed := func(f Fault) bool {
			return f.Do == scenario.Kill && slices.Contains(f.Gateways, v.url) && underWay.Contains(f.At)
		}
		if slices.ContainsFunc(t.timeline.Faults, killed) {
			return true
		}
	}
	return false
}

// travel is how long the dials that a request waits for spend on the emulated network, which no server can shorten.
// A join's first always counts, and any other only while a gateway is at fault.
func (t *trial) travel(r *Request) time.Duration {
	each := time.Duration(t.room.run.scenario.Cluster.DialTrips()) * t.room.group().Network.RoundTrip()
	waiting, underWay, most := Span{r.sent, r.decided}, r.sent-each, 0
	if r.join {
		underWay, most = r.sent, 1
	}
	if slices.ContainsFunc(t.timeline.Faults, func(f Fault) bool { return f.hits(scenario.Gateway) && waiting.touches(Span{f.At, f.Until}) }) {
		most = mostDials
	}
	dials := 0
	for _, began := range r.p.dials {
		if began >= underWay && began <= r.decided {
			dials++
		}
	}
	return time.Duration(min(dials, most)) * each
}

func (t *trial) countRequest(r *Request) {
	n := &t.group.Counts
	if r.outcome == refused {
		t.countRefusal(r)
	} else if r.message && r.outcome == acknowledged {
		n[messagesAccepted]++
	}
	if r.join || r.message || !t.measured.Contains(r.due) {
		return
	}
	if r.decided-r.due < promptAck {
		t.count(r.due, Tick{Prompt: 1})
	} else {
		t.count(r.due, Tick{Slow: 1})
	}
	if !r.repeat {
		n[changesOffered]++
	}
	if r.outcome == acknowledged {
		t.group.ChangeAck.Add(r.decided - r.due)
		t.second(r.due).ChangeAck.addRounded(r.decided-r.due, secondPrecision)
		if !slices.ContainsFunc(t.timeline.Faults, func(f Fault) bool { return f.window().touches(Span{r.due, r.decided}) }) {
			t.group.CalmAck.Add(r.decided - r.due)
		}
		if t.measured.Contains(r.decided) {
			n[changesAcked]++
			t.count(r.decided, Tick{Acked: 1})
		}
	}
}
