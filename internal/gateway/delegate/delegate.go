// Package delegate speaks the client protocol inside a gateway, for a participant whose own client does not.
//
// A Delegate has an ordinary session, so a room's rules apply to it as to anybody, and its requests take effect
// once through any handoff. It need not last as long as its participant, who stays while her media does.
package delegate

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Session stands where a client's connection would.
type Session interface {
	Send(*signalpb.ClientMessage)
	// Close ends the session. With a goodbye, the gateway goes on to ask for the participant's leave.
	Close(*signalpb.Goodbye)
}

// Opener takes a Join or a Resume, and starts a session whose messages go to a recipient.
type Opener func(first *signalpb.ClientMessage, recipient session.Client) (Session, *signalpb.Error)

// RefusedError is why a join or a change was refused, or the session ended.
type RefusedError struct{ Why *signalpb.Error }

func (e *RefusedError) Error() string { return e.Why.GetMessage() }

// ErrNotAdmitted says that the time ran out in the waiting room.
var ErrNotAdmitted = errors.New("nobody has admitted this participant from the waiting room")

// Delegate acts for one participant. One goroutine at a time may use it.
type Delegate struct {
	session Session
	inbox   *inbox
	// resume is what a later Delegate needs.
	resume     *signalpb.Resume
	route      *signalpb.Route
	attachment uint32
	counter    uint64
	guest      bool
}

// Join returns once a new participant is in the token's room.
func Join(ctx context.Context, open Opener, token string, transport *signalpb.Transport) (*Delegate, error) {
	secret := make([]byte, room.SecretSize)
	rand.Read(secret)
	join := &signalpb.Join{Token: token, Secret: secret, Transport: transport, AgeMs: new(uint32(0))}
	d := &Delegate{resume: &signalpb.Resume{Secret: secret}}
	return d, d.attach(ctx, open, &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
}

// Resume takes over from an earlier Delegate, which may have been on another gateway.
func Resume(ctx context.Context, open Opener, resume *signalpb.Resume) (*Delegate, error) {
	// Counters must rise, and nothing remembers those of earlier delegates.
	d := &Delegate{resume: resume, counter: uint64(time.Now().UnixMilli())}
	return d, d.attach(ctx, open, &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: resume}})
}

func (d *Delegate) attach(ctx context.Context, open Opener, first *signalpb.ClientMessage) error {
	var problem *signalpb.Error
	d.inbox = newInbox()
	if d.session, problem = open(first, d.inbox); problem != nil {
		return &RefusedError{problem}
	}
	for d.attachment == 0 {
		if _, err := d.Next(ctx); err != nil {
			if d.Close(); d.guest && ctx.Err() != nil {
				return ErrNotAdmitted
			}
			return err
		}
	}
	return nil
}

// Next returns the session's next message. The last one comes as an error.
func (d *Delegate) Next(ctx context.Context) (*signalpb.ServerMessage, error) {
	m, err := d.inbox.take(ctx)
	switch kind := m.GetKind().(type) {
	case *signalpb.ServerMessage_Attached:
		a, r := kind.Attached, d.resume
		d.attachment, d.route = a.GetAttachment(), a.GetRoute()
		r.Room, r.Participant, r.Life, r.Store = a.GetRoom(), a.GetParticipant(), a.GetLife(), a.GetStore()
	case *signalpb.ServerMessage_Route:
		d.route = kind.Route
	case *signalpb.ServerMessage_WaitingRoom:
		d.guest = true
	case *signalpb.ServerMessage_Closed:
		return nil, &RefusedError{kind.Closed}
	}
	return m, err
}

// Ask returns a change's event once it has committed. If ctx or the session ends first, it may yet commit.
func (d *Delegate) Ask(ctx context.Context, change *signalpb.Change) (*signalpb.Event, error) {
	d.counter++
	send := func(retry bool) {
		request := &signalpb.Request{Counter: d.counter, Attachment: d.attachment, Retry: retry, Change: change}
		d.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: request}})
	}
	send(false)
	for repeated := false; ; {
		m, err := d.Next(ctx)
		switch refusal := m.GetRefusal(); {
		case err != nil:
			return nil, err
		case m.GetAttached() != nil:
			repeated = true
			send(true)
		case refusal.GetCounter() == d.counter && (refusal.GetFinal() || !repeated):
			return nil, &RefusedError{refusal.GetError()}
		}
		for _, event := range m.GetFeed().GetEvents() {
			if event.GetActor() != d.resume.GetParticipant() || event.GetCounter() != d.counter {
				continue
			}
			if why := event.GetRejected(); why != nil {
				return nil, &RefusedError{why}
			}
			return event, nil
		}
	}
}

// Route returns the newest one.
func (d *Delegate) Route() *signalpb.Route { return d.route }

// Resumption returns what Resume takes. It holds the participant's secret, and no position: an unsignalled participant's feed goes on from the present.
func (d *Delegate) Resumption() *signalpb.Resume { return d.resume }

// Close ends the session, and leaves the participant in the room.
func (d *Delegate) Close() { d.session.Close(nil) }

// Leave is Close, but has the gateway take the participant out as soon as it can.
func (d *Delegate) Leave() { d.session.Close(&signalpb.Goodbye{Counter: d.counter}) }
