package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxChange is far above every limit of a room, and below what makes a gateway hang up.
const maxChange = 60 << 10

// Request is a change on its way. The client repeats it across handoffs until
// it is decided, and it takes effect once. A refused one is not tried again,
// since later changes may have overtaken it: see Error.Temporary and Backoff.
type Request struct {
	// Counter is 0 if the client turned the change down by itself, or has to wait for a track's id.
	Counter uint64
	Change  *signalpb.Change

	c       *Client
	sends   int
	sentAt  time.Duration
	outcome *Outcome
	effect  func(Outcome) // the client's own, run under its lock
	then    []func(Outcome)
	done    chan struct{}
	inFeed  bool // an event answers it, so done is closed when the roster shows that
}

// Outcome is how a request ended.
type Outcome struct {
	Counter uint64
	// Event is the log entry that acknowledged or rejected it, if one did.
	Event *signalpb.Event
	// Err is nil for an acknowledgement and an *Error for a refusal. Otherwise it wraps ErrUndecided.
	Err error
}

// Then has f called with the outcome: as a callback, or at once if there is one already.
func (r *Request) Then(f func(Outcome)) {
	r.c.mu.Lock()
	outcome := r.outcome
	if outcome == nil {
		r.then = append(r.then, f)
	}
	r.c.mu.Unlock()
	if outcome != nil {
		f(*outcome)
	}
}

// Wait returns the outcome's Err. If ctx ends first, the request goes on.
func (r *Request) Wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.outcome.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

type requests struct {
	counter   uint64
	undecided []*Request // by counter
}

// Submit asks for a change, which must not be modified afterwards. Like every
// method that returns a Request, it does not block. Tracks go through Publish.
func (q requester) Submit(change *signalpb.Change) *Request {
	c := q.client
	data, err := proto.Marshal(change)
	switch {
	case err != nil:
		return c.turnDown(change, signalpb.Error_CODE_INVALID, err.Error())
	case len(data) > maxChange:
		return c.turnDown(change, signalpb.Error_CODE_LIMIT, fmt.Sprintf("a change of %d bytes is too large", len(data)))
	case change.GetKind() == nil || change.GetPublish() != nil || change.GetReconnect() != nil:
		return c.turnDown(change, signalpb.Error_CODE_INVALID, "not a change that Submit takes")
	}
	c.mu.Lock()
	defer c.unlock()
	if c.err == nil && (c.rejoining || q.bound && q.meetingID != c.session.Life) {
		return c.turnDown(change, signalpb.Error_CODE_REJOIN, "the request is for a stay in the room that is over")
	}
	if t := c.trackWithID(change.GetMute().GetTrack()); t != nil {
		return t.setMuted(change.GetMute().GetMuted())
	}
	return c.submit(change, nil, clock())
}

func (c *Client) turnDown(change *signalpb.Change, code signalpb.Error_Code, why string) *Request {
	r := &Request{Change: change, c: c, done: make(chan struct{})}
	r.settle(nil, &Error{Code: code, Message: why})
	return r
}

func (c *Client) submit(change *signalpb.Change, effect func(Outcome), now time.Duration) *Request {
	if c.err != nil {
		return c.turnDown(change, signalpb.Error_CODE_GONE, c.err.Error())
	}
	c.requests.counter++
	r := &Request{Counter: c.requests.counter, Change: change, c: c, effect: effect, done: make(chan struct{})}
	c.requests.undecided = append(c.requests.undecided, r)
	c.sendRequest(r, now)
	c.endSpreadIfPressed(now)
	return r
}

func (c *Client) sendRequest(r *Request, now time.Duration) {
	conn := c.signal.conn
	if conn == nil || !conn.open {
		return
	}
	r.sends, r.sentAt = r.sends+1, now
	c.alarm.setBy(&conn.probeAt, now+silence+c.signal.rtt)
	request := &signalpb.Request{Counter: r.Counter, Attachment: conn.attachment, Retry: r.sends > 1, Change: r.Change}
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: request}})
}

// answeredBy returns the undecided request that e answers, or nil. Its caller must close the request's done.
func (c *Client) answeredBy(e *signalpb.Event) *Request {
	if e.Actor != c.session.Participant {
		return nil
	}
	for _, r := range c.requests.undecided {
		if r.Counter == e.Counter {
			r.inFeed = true
			now := clock()
			c.signal.conn.noteAnswer(r.sentAt, now)
			if r.sends == 1 { // Karn's rule: the answer to a repeated request may be for its first copy.
				c.signal.boundRoundTrip(now - r.sentAt)
			}
			return r
		}
	}
	return nil
}

// decide settles the request that e answers, and those that it overtook.
func (c *Client) decide(e *signalpb.Event) {
	for len(c.requests.undecided) > 0 && c.requests.undecided[0].Counter <= e.Counter {
		switch r := c.takeRequest(0); {
		case r.Counter < e.Counter:
			r.settle(nil, &Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: "a later request was decided first"})
		case e.GetRejected() != nil:
			r.settle(e, errorOf(e.GetRejected()))
		default:
			r.settle(e, nil)
		}
	}
}

// applyRefusal ignores the refusal of a repeated request while another copy may yet commit.
func (c *Client) applyRefusal(refusal *signalpb.Refusal) {
	i := slices.IndexFunc(c.requests.undecided, func(r *Request) bool { return r.Counter == refusal.Counter })
	if i >= 0 && (refusal.Final || c.requests.undecided[i].sends == 1) {
		c.takeRequest(i).settle(nil, errorOf(refusal.Error))
	}
}

func (c *Client) settleAll(err error) {
	for len(c.requests.undecided) > 0 {
		c.takeRequest(0).settle(nil, err)
	}
}

func (c *Client) takeRequest(i int) *Request {
	r := c.requests.undecided[i]
	c.requests.undecided = slices.Delete(c.requests.undecided, i, i+1)
	if conn := c.signal.conn; conn != nil && conn.attachment > 0 && len(c.requests.undecided) == 0 {
		conn.probeAt = 0
	}
	return r
}

func (r *Request) settle(e *signalpb.Event, err error) {
	r.outcome = &Outcome{Counter: r.Counter, Event: e, Err: err}
	for _, f := range r.then {
		notify(r.c, f, *r.outcome)
	}
	if r.effect != nil {
		r.effect(*r.outcome)
	}
	if !r.inFeed {
		close(r.done)
	}
}
