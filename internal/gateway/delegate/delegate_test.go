package delegate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// script is a session that has said all that it will when it opens, and records what it is sent.
type script struct {
	Session
	says, sent []string
	// answer is what it says to each request besides, if anything.
	answer    string
	recipient session.Client
}

func (s *script) open(_ *signalpb.ClientMessage, recipient session.Client) (Session, *signalpb.Error) {
	s.recipient = recipient
	for _, text := range s.says {
		s.say(text)
	}
	return s, nil
}

func (s *script) say(text string) {
	m := new(signalpb.ServerMessage)
	if err := prototext.Unmarshal([]byte(text), m); err != nil {
		panic(err)
	}
	s.recipient.Queue(session.Encode(m), nil)
}

func (s *script) Send(m *signalpb.ClientMessage) {
	if s.answer != "" {
		s.say(s.answer)
	}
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

func TestOnlyTheRoomRefusesAGuestWhoseTimeIsUp(t *testing.T) {
	for answer, want := range map[string]error{`closed{code:CODE_GONE}`: ErrNotAdmitted, `attached{attachment:1}`: nil, ``: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			s := &script{says: []string{`waiting_room{}`}, answer: answer}
			_, err := Join(ctx, s.open, &signalpb.Join{})
			if !errors.Is(err, want) || slices.Contains(s.sent, "close") != (want != nil) {
				t.Errorf("her leave is answered with %q, and she gets %v after %q", answer, err, s.sent)
			}
		})
	}
}
