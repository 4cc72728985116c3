package gateway_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// beacon posts messages as a page does that is going away, and returns the status.
func (r *rig) beacon(messages ...*signalpb.ClientMessage) int {
	r.t.Helper()
	var body bytes.Buffer
	for _, m := range messages {
		if _, err := protodelim.MarshalTo(&body, m); err != nil {
			r.t.Fatal(err)
		}
	}
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, strings.Replace(r.url, "ws", "http", 1)+"/v1/signal", &body)
	if err != nil {
		r.t.Fatal(err)
	}
	response, err := r.http.Do(request)
	if err != nil {
		r.t.Fatal(err)
	}
	_ = response.Body.Close()
	return response.StatusCode
}

func (c *caller) beaconResume(ticket []byte) *signalpb.ClientMessage {
	m := &signalpb.Resume{Room: c.last.GetRoom(), Participant: c.last.GetParticipant(), Secret: c.secret, Position: c.position, Ticket: ticket}
	return &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: m}}
}

func goodbyeAt(counter uint64) *signalpb.ClientMessage {
	return &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Goodbye{Goodbye: &signalpb.Goodbye{Counter: counter}}}
}

// sessionsLeft counts the sessions that the owner has been sent and that were not taken back, up to a newcomer's join.
func (r *rig) sessionsLeft() (open int) {
	r.join("r", false)
	for {
		switch s := r.workers[0].next(); {
		case s.GetAttach().GetAdmission() != nil:
			return open
		case s.GetAttach() != nil:
			open++
		case s.GetDetach() != nil:
			open--
		}
	}
}

func TestAGatewayKeepsOneGoodbyeForEachParticipant(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 7)
		for range 20 {
			r.beacon(c.beaconResume(c.last.GetTicket()), goodbyeAt(4))
		}
		if open := r.sessionsLeft(); open != 1 {
			t.Errorf("20 beacons of one participant have left %d sessions", open)
		}
	})
}

func TestAGatewayKeepsOnlySoManyGoodbyes(t *testing.T) {
	const most = 3
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.startGateway(gateway.WithMaxGoodbyes(most))
		c, _ := r.enter("r", 7)
		for i := range byte(20) {
			c.secret[0] = i
			r.beacon(c.beaconResume(c.last.GetTicket()), goodbyeAt(4))
		}
		if open := r.sessionsLeft(); open != most {
			t.Errorf("beacons with 20 secrets have left %d sessions, want %d", open, most)
		}
	})
}

func TestABeaconAsksForTheLeaveOnlyOnceTheOwnerHasTakenItsSecret(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 7)
		good, goodbye := c.beaconResume(c.last.GetTicket()), goodbyeAt(4)
		join := &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: c.joinWith("")}}
		for name, messages := range map[string][]*signalpb.ClientMessage{
			"nothing": nil, "no goodbye": {good}, "a join": {join, goodbye}, "no ticket": {c.beaconResume(nil), goodbye},
		} {
			if status := r.beacon(messages...); status/100 != 4 {
				t.Errorf("a beacon with %s has the status %d", name, status)
			}
		}

		if status := r.beacon(good, goodbye); status != http.StatusAccepted {
			t.Fatalf("the status is %d", status)
		}
		s := r.workers[0].next()
		if attach := s.GetAttach(); attach.GetParticipant() != 7 || !bytes.Equal(attach.GetSecret(), c.secret) {
			t.Fatalf("the owner is first sent %v", s)
		}
		s.accept(7)
		if request := r.workers[0].next().GetRequest(); request.GetChange().GetLeave() == nil || request.GetCounter() <= 4 {
			t.Errorf("the owner is then sent %v", request)
		}
	})
}

// withdrawn takes the attempt that may only find what an earlier copy of a join has begun.
func (w *fakeWorker) withdrawn(t *testing.T) session {
	t.Helper()
	s := w.nextAttach()
	if attach := s.GetAttach(); attach.GetAdmission() != nil || !attach.GetExpired().GetRetry() || !attach.GetWithdrawn() {
		t.Fatalf("the owner is sent %v", attach)
	}
	return s
}

func TestAJoinThatIsGivenUpIsWithdrawnAndItsSessionIsEnded(t *testing.T) {
	for name, answer := range map[string]func(session){"a participant": func(s session) { s.accept(7) }, "a guest": session.hold} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 2, func(t *testing.T, r *rig) {
				c := r.join("r", false)
				r.workers[0].nextAttach()
				c.send(goodbyeAt(0))
				r.workers[0].withdrawn(t)
				_ = c.ws.CloseNow()
				time.Sleep(10 * time.Second)
				r.store.move([]string{"r"}, r.workers[1])
				answer(r.workers[1].withdrawn(t))
				if got := r.workers[1].next(); got.GetRequest().GetChange().GetLeave() == nil {
					t.Errorf("the owner is then sent %v", got)
				}
			})
		})
	}
}

func TestAWithdrawalLetsNobodyInAndMakesNoRoom(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c := r.dial()
		join := c.joinWith(r.sign(token.Claims{Room: "r", Identity: "ada"}))
		withdrawal := &signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Withdrawal{Withdrawal: join}}
		c.send(withdrawal)
		c.closed(signalpb.Error_CODE_GONE)
		r.wantNoRoom()
		r.enter("r", 1)
		if status := r.beacon(withdrawal, goodbyeAt(0)); status != http.StatusAccepted {
			t.Fatalf("a beacon has the status %d", status)
		}
		r.workers[0].withdrawn(t)
	})
}
