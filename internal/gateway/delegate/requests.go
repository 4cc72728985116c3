package delegate

import (
	"context"
	"slices"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Answer takes a change's event once it has committed, or else why it never will.
type Answer func(*signalpb.Event, *signalpb.Error)

// request is one that has yet to be decided.
type request struct {
	counter, chain uint64
	change         *signalpb.Change
	repeated       bool
	answer         Answer
}

// Request asks for a change. A later Next or Poll calls answer, unless the session ends first.
func (d *Delegate) Request(change *signalpb.Change, answer Answer) {
	d.RequestInChain(0, change, answer)
}

// NextCounter returns the one that the next request gets.
func (d *Delegate) NextCounter() uint64 { return d.counter + 1 }

// RequestInChain is Request with a chain, as in [signalpb.Request].
func (d *Delegate) RequestInChain(chain uint64, change *signalpb.Change, answer Answer) {
	d.counter++
	r := &request{counter: d.counter, chain: chain, change: change, answer: answer}
	d.open = append(d.open, r)
	d.send(r)
}

// Ask returns a change's event once it has committed. If ctx or the session ends first, it may yet commit.
func (d *Delegate) Ask(ctx context.Context, change *signalpb.Change) (*signalpb.Event, error) {
	var event *signalpb.Event
	var refusal *signalpb.Error
	d.Request(change, func(e *signalpb.Event, why *signalpb.Error) { event, refusal = e, why })
	for event == nil {
		if _, err := d.Next(ctx); err != nil {
			return nil, err
		} else if refusal != nil {
			return nil, &RefusedError{Why: refusal}
		}
	}
	return event, nil
}

func (d *Delegate) send(r *request) {
	m := &signalpb.Request{Counter: r.counter, Attachment: d.attachment, Retry: r.repeated, Chain: r.chain, Change: r.change}
	d.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: m}})
}

func (d *Delegate) repeatRequests() {
	for _, r := range d.open {
		r.repeated = true
		d.send(r)
	}
}

func (d *Delegate) takeRefusal(refusal *signalpb.Refusal) {
	i := slices.IndexFunc(d.open, func(r *request) bool { return r.counter == refusal.GetCounter() })
	if i >= 0 && (refusal.GetFinal() || !d.open[i].repeated) {
		r := d.open[i]
		d.open = slices.Delete(d.open, i, i+1)
		r.answer(nil, refusal.GetError())
	}
}

// takeAnswers decides the requests that a feed answers, and with each of them all earlier ones.
func (d *Delegate) takeAnswers(feed *signalpb.Feed) {
	for _, event := range feed.GetEvents() {
		if event.GetActor() != d.resume.GetParticipant() {
			continue
		}
		d.decided = max(d.decided, event.GetCounter())
		for len(d.open) > 0 && d.open[0].counter <= event.GetCounter() {
			r := d.open[0]
			d.open = slices.Delete(d.open, 0, 1)
			switch {
			case r.counter < event.GetCounter():
				r.answer(nil, session.Failure(signalpb.Error_CODE_UNAVAILABLE, "the request was lost in a handoff"))
			case event.GetRejected() != nil:
				r.answer(nil, event.GetRejected())
			default:
				r.answer(event, nil)
			}
		}
	}
}
