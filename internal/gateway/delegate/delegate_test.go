package delegate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// script is a session that has said all that it will when it opens, and records what it is sent.
type script struct {
	Session
	says, sent []string
}

func (s *script) open(_ *signalpb.ClientMessage, recipient session.Client) (Session, *signalpb.Error) {
	for _, text := range s.says {
		m := new(signalpb.ServerMessage)
		if err := prototext.Unmarshal([]byte(text), m); err != nil {
			panic(err)
		}
		recipient.Queue(session.Encode(m), nil)
	}
	return s, nil
}

func (s *script) Send(m *signalpb.ClientMessage) {
	r := m.GetRequest()
	s.sent = append(s.sent, fmt.Sprintf("request %d in attachment %d, retry %v", r.Counter, r.Attachment, r.Retry))
}

func (s *script) Close(*signalpb.Goodbye) { s.sent = append(s.sent, "close") }

// over has ended, so a Delegate returns as soon as it has read its script.
func over(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return ctx
}

func TestARequestIsDecidedAsTheProtocolSays(t *testing.T) {
	const (
		handoff  = `attached{attachment:2 participant:7 route{ice_ufrag:"new"}}`
		refusal  = `refusal{counter:1 error{message:"busy"}}`
		accepted = `feed{events{actor:7 counter:1}}`
	)
	for want, says := range map[string][]string{
		"<nil>":            {`feed{events{actor:8 counter:1 rejected{}}}`, handoff, refusal, accepted},
		"busy":             {refusal},
		"for good":         {handoff, `refusal{counter:1 final:true error{message:"for good"}}`},
		"no grant":         {`feed{events{actor:7 counter:1 rejected{message:"no grant"}}}`},
		"removed":          {`closed{message:"removed"}`},
		"context canceled": {handoff},
	} {
		s := &script{says: append([]string{`attached{attachment:1 participant:7}`}, says...)}
		d, err := Join(over(t), s.open, &signalpb.Join{})
		if err != nil {
			t.Fatal(err)
		}
		sent, moved := []string{"request 1 in attachment 1, retry false"}, slices.Contains(says, handoff)
		if moved {
			sent = append(sent, "request 1 in attachment 2, retry true")
		}
		if _, err := d.Ask(over(t), nil); fmt.Sprint(err) != want || !slices.Equal(s.sent, sent) || (d.Route().GetIceUfrag() == "new") != moved {
			t.Errorf("after %v: got %v, want %s; it has sent %q, and has the route %v", says, err, want, s.sent, d.Route())
		}
	}
}

func TestAGuestWhoIsNotAdmittedInTimeGivesUpHerSession(t *testing.T) {
	s := &script{says: []string{`waiting_room{}`}}
	if _, err := Join(over(t), s.open, &signalpb.Join{}); !errors.Is(err, ErrNotAdmitted) || !slices.Equal(s.sent, []string{"close"}) {
		t.Errorf("got %v after %q", err, s.sent)
	}
}
