package gateway

import (
	"testing"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// refusalsOnly is a client that keeps its refusals.
type refusalsOnly struct {
	session.Client
	got []*signalpb.Refusal
}

func (r *refusalsOnly) Refuse(m *signalpb.Refusal) { r.got = append(r.got, m) }

// Bug 4662.
func TestCallsMessagesAreRefusedOnceTheirRoomIsCongested(t *testing.T) {
	const size = 60_000
	// The room is held up, and has no helper that would run its mail.
	r := &localRoom{turns: serializer{helped: true}}
	recipient, c := new(refusalsOnly), new(client)
	c.room.Store(r)
	send := func(request *signalpb.Request) {
		delegated{c, recipient}.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: request}})
	}
	message := &signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Data: make([]byte, size)}}}
	for range 2 * maxMail / size {
		send(&signalpb.Request{Counter: 1, Change: message})
	}
	refused := len(recipient.got)
	if r.turns.size > maxMail+2*size || refused == 0 || recipient.got[0].GetError().GetRetryAfterMs() == 0 {
		t.Fatalf("%d bytes wait for the room, and %d messages were refused", r.turns.size, refused)
	}
	send(&signalpb.Request{Counter: 1, Change: message, Retry: true})
	if len(recipient.got) > refused {
		t.Error("a repeat was refused, though its first copy may have committed")
	}
}
