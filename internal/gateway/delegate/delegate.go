// Package delegate speaks the client protocol inside a gateway, for a participant whose own client does not.
//
// A Delegate has an ordinary session, so a room's rules apply to it as to anybody, and its requests take effect
// once through any handoff. It need not last as long as its participant, who stays while her media does.
package delegate

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Session stands where a client's connection would. Any goroutine may call it.
type Session interface {
	Send(*signalpb.ClientMessage)
	// SendDTLS and HasRead are those of [session.Session].
	SendDTLS(epoch uint64, m *clusterpb.Dtls)
	HasRead(position uint64)
	// Charge counts a message from the participant's own client against her limits, or returns how long
	// that must wait before it asks again.
	Charge(size int) (pause time.Duration)
	// Close ends the session. With a goodbye, the gateway goes on to ask for the participant's leave.
	Close(*signalpb.Goodbye)
}

// Opener takes a Join or a Resume, and starts a session whose messages go to a recipient.
type Opener func(first *signalpb.ClientMessage, recipient session.Client) (Session, *signalpb.Error)

// RefusedError is why a join or a change was refused, or the session ended.
type RefusedError struct {
	Why *signalpb.Error
	// TransferToken is set if the participant has been moved.
	TransferToken []byte
}

func (e *RefusedError) Error() string { return e.Why.GetMessage() }

// ErrNotAdmitted says that the time ran out in the waiting room, and that the room has taken the guest's leave.
var ErrNotAdmitted = errors.New("nobody has admitted this participant from the waiting room")

// Code returns the one that fits a join's error.
func Code(err error) signalpb.Error_Code {
	switch refused, ok := errors.AsType[*RefusedError](err); {
	case ok:
		return refused.Why.GetCode()
	case errors.Is(err, ErrNotAdmitted):
		return signalpb.Error_CODE_FORBIDDEN
	case errors.Is(err, context.Canceled): // The client has gone, as a guest may who is tired of waiting.
		return signalpb.Error_CODE_GONE
	}
	return signalpb.Error_CODE_UNAVAILABLE
}

// Delegate acts for one participant. One goroutine at a time may use it.
type Delegate struct {
	session Session
	inbox   *inbox
	// resume is what a later Delegate needs.
	resume     *signalpb.Resume
	first      *signalpb.Attached
	route      *signalpb.Route
	epoch      uint64
	open       []*request
	attachment uint32
	counter    uint64
	// decided is the participant's highest counter in the feed.
	decided uint64
	guest   bool
	// position is how far the feed has come, and ticket is the newest Attached's.
	position uint64
	ticket   []byte
}

const (
	// secretPrefix begins the secret of every participant that a Delegate joins for.
	secretPrefix = "delegate"
	// leaveTimeout is how long a guest's leave may take. It outlasts a handoff.
	leaveTimeout = 5 * time.Second
)

// Reserved reports whether a secret is a Delegate's. Gateways take such a secret from no client, so whoever learns
// one can do only what a Delegate offers to do with it.
func Reserved(secret []byte) bool { return bytes.HasPrefix(secret, []byte(secretPrefix)) }

// Join returns once a new participant is in the token's room. It gives the join its secret.
func Join(ctx context.Context, open Opener, join *signalpb.Join) (*Delegate, error) {
	secret := make([]byte, room.SecretSize)
	rand.Read(secret[copy(secret, secretPrefix):])
	join.Secret, join.AgeMs = secret, new(uint32(0))
	d := &Delegate{resume: &signalpb.Resume{Secret: secret}}
	return d, d.attach(ctx, open, &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
}

// Resume takes over from an earlier Delegate, which may have been on another gateway.
func Resume(ctx context.Context, open Opener, resume *signalpb.Resume) (*Delegate, error) {
	// Counters must rise, and nothing remembers those of earlier delegates.
	d := &Delegate{resume: resume, position: resume.GetPosition(), counter: uint64(time.Now().UnixMilli())}
	return d, d.attach(ctx, open, &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: resume}})
}

// RestOfFeed returns the events after a position in the feed of a session that has ended. With an error, some are missing.
func RestOfFeed(ctx context.Context, open Opener, resume *signalpb.Resume) (events []*signalpb.Event, err error) {
	var problem *signalpb.Error
	d := &Delegate{resume: resume, inbox: newInbox()}
	d.session, problem = open(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: resume}}, d.inbox)
	if problem != nil {
		return nil, &RefusedError{Why: problem}
	}
	defer d.Close()
	for len(events) == 0 || events[len(events)-1].GetLeft().GetParticipant() != resume.GetParticipant() {
		m, err := d.Next(ctx)
		if err != nil {
			return events, err
		}
		events = append(events, m.GetFeed().GetEvents()...)
	}
	return events, nil
}

func (d *Delegate) attach(ctx context.Context, open Opener, first *signalpb.ClientMessage) error {
	var problem *signalpb.Error
	d.inbox = newInbox()
	d.session, problem = open(first, d.inbox)
	if problem != nil {
		return &RefusedError{Why: problem}
	}
	var err error
	for d.attachment == 0 && err == nil {
		_, err = d.Next(ctx)
	}
	if d.guest && errors.Is(err, context.DeadlineExceeded) {
		err = d.stopWaiting(ctx)
	}
	if err != nil && first.GetJoin() != nil {
		d.Leave() // The join may yet commit.
	} else if err != nil {
		d.Close()
	}
	return err
}

// stopWaiting lets the room decide between a guest's leave and her admission. It returns nil if she is in after all.
func (d *Delegate) stopWaiting(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	for waits := true; d.attachment == 0; {
		if waits {
			d.counter++
			d.send(&request{counter: d.counter, change: &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}}})
		}
		m, err := d.Next(ctx)
		if refused, ok := errors.AsType[*RefusedError](err); ok && refused.Why.GetCode() == signalpb.Error_CODE_GONE {
			return ErrNotAdmitted
		} else if err != nil {
			return err
		}
		waits = m.GetWaitingRoom() != nil // A new owner has yet to hear of it.
	}
	return nil
}

// Next returns the session's next message, after any answers that it brings. The last one comes as an error.
func (d *Delegate) Next(ctx context.Context) (*signalpb.ServerMessage, error) {
	for {
		if m, err := d.Poll(); m != nil || err != nil {
			return m, err
		}
		select {
		case <-d.Ready():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Ready has a value if a message may have come since Poll last returned none.
func (d *Delegate) Ready() <-chan struct{} { return d.inbox.filled }

// OnReady has f called whenever a message comes. It runs under the room's lock, so it may only wake somebody.
func (d *Delegate) OnReady(f func()) {
	d.inbox.mu.Lock()
	defer d.inbox.mu.Unlock()
	d.inbox.ready = f
}

// Poll is Next, but returns nil where that would wait. Delegates share the events of their feeds, so nobody may change one.
func (d *Delegate) Poll() (*signalpb.ServerMessage, error) {
	m, err := d.inbox.take()
	switch kind := m.GetKind().(type) {
	case *signalpb.ServerMessage_Attached:
		a, r := kind.Attached, d.resume
		d.first, d.attachment, d.route, d.epoch = cmp.Or(d.first, a), a.GetAttachment(), a.GetRoute(), m.GetEpoch()
		r.Room, r.Participant, r.Life, r.Store = a.GetRoom(), a.GetParticipant(), a.GetLife(), a.GetStore()
		d.position, d.ticket = max(d.position, a.GetRoster().GetPosition()), a.GetTicket()
		d.repeatRequests()
	case *signalpb.ServerMessage_Route:
		d.route = kind.Route
	case *signalpb.ServerMessage_Refusal:
		d.takeRefusal(kind.Refusal)
	case *signalpb.ServerMessage_Feed:
		d.position = max(d.position, kind.Feed.GetLast())
		d.takeAnswers(kind.Feed)
	case *signalpb.ServerMessage_WaitingRoom:
		d.guest = true
	case *signalpb.ServerMessage_Closed:
		return nil, &RefusedError{kind.Closed, m.GetPass()}
	}
	return m, err
}

// First returns the session's first Attached.
func (d *Delegate) First() *signalpb.Attached { return d.first }

// Epoch returns that of the newest Attached.
func (d *Delegate) Epoch() uint64 { return d.epoch }

// SendKeys gives the present owner the SRTP keys of a handshake that has ended in this gateway.
func (d *Delegate) SendKeys(keys []byte) {
	d.session.SendDTLS(d.epoch, &clusterpb.Dtls{Kind: &clusterpb.Dtls_Keys{Keys: keys}})
}

// SendDTLS has the owner send the client a datagram. Any goroutine may call it.
func (d *Delegate) SendDTLS(datagram []byte) {
	d.session.SendDTLS(0, &clusterpb.Dtls{Kind: &clusterpb.Dtls_Datagram{Datagram: datagram}})
}

// ExpectRestart tells the owner that the client is restarting ICE.
func (d *Delegate) ExpectRestart() {
	d.session.SendDTLS(0, &clusterpb.Dtls{Kind: &clusterpb.Dtls_Restart{Restart: true}})
}

// Send sends a message that has no answer, and may be dropped in a handoff. Any goroutine may call it.
func (d *Delegate) Send(m *signalpb.ClientMessage) { d.session.Send(m) }

// Charge counts a message from the participant's own client against her limits, or returns how long that must wait. Any goroutine may call it.
func (d *Delegate) Charge(size int) (pause time.Duration) { return d.session.Charge(size) }

// Route returns the newest one.
func (d *Delegate) Route() *signalpb.Route { return d.route }

// Resumption returns what Resume takes. It holds the participant's secret, and no position: an unsignalled participant's feed goes on from the present.
func (d *Delegate) Resumption() *signalpb.Resume { return d.resume }

// Close ends the session, and leaves the participant in the room.
func (d *Delegate) Close() { d.session.Close(nil) }

// Leave is Close, but has the gateway take the participant out as soon as it can.
func (d *Delegate) Leave() { d.session.Close(&signalpb.Goodbye{Counter: d.counter}) }
