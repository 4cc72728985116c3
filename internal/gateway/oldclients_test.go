package gateway_test

import (
	"strings"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// joinUndated sends a join as the clients of the first two releases do, with no age.
func (r *rig) joinUndated(retry bool) *caller {
	c := r.dial()
	join := &signalpb.Join{
		Token: r.sign(token.Claims{Room: "r", Identity: "ada"}), Secret: c.secret, Retry: retry,
		Transport: &signalpb.Transport{Fingerprint: make([]byte, 32)},
	}
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
	return c
}

func (c *caller) toldToUpgrade() {
	c.t.Helper()
	if why := c.closed(signalpb.Error_CODE_GONE).GetMessage(); !strings.Contains(why, "upgrade") {
		c.t.Errorf("the client is told %q", why)
	}
}

func (s session) inviteBack() {
	s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_REJOIN, Message: "away for too long"}}})
}

// Its next join would pass for a newcomer's, and so get past a removal, into the next meeting, or in place of her phone.
func TestAnOldClientIsToldToUpgradeAndNeverToJoinAgain(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		joined := r.joinUndated(false)
		s := r.workers[0].next()
		s.accept(1)
		joined.attached()

		resumed := r.dial()
		resume := &signalpb.Resume{Room: "r", Participant: 1, Secret: joined.secret, Position: 10, Ticket: joined.last.GetTicket()}
		resumed.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: resume}})
		r.workers[0].next().inviteBack()
		resumed.toldToUpgrade()

		current := joined.resume(r.url)
		r.workers[0].next().inviteBack()
		current.closed(signalpb.Error_CODE_REJOIN)

		s.inviteBack()
		joined.toldToUpgrade()
	})
}

// It may be a late copy of a join whose meeting has ended.
func TestAnOldClientsRepeatedJoinStartsNoMeeting(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		r.joinUndated(true).toldToUpgrade()
		r.wantNoRoom()
	})
}
