package seeded

import (
	"testing"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// overhear shows a function what a client is sent on its present connection.
func (c *Client) overhear(hear func(*signalpb.ServerMessage)) {
	listen(c.conn, func(m *signalpb.ServerMessage) {
		hear(m)
		c.receive(m)
	})
}

func TestAChangeOfGatewayCostsTheRoomNoMessages(t *testing.T) {
	t.Parallel()
	w := New(1, room.Open(room.Version).GetOpened())
	w.Run(10 * second)
	mover, other := w.Rooms[0].Clients[0], w.Rooms[0].Clients[1]
	report := &signalpb.Report{Checks: &signalpb.Checks{RoundTripMs: 40}}
	mover.conn.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: report}})
	w.Run(10 * second)

	other.overhear(func(m *signalpb.ServerMessage) {
		if m.GetQualities() != nil {
			t.Errorf("the others were sent %v", m)
		}
	})
	lost := mover.conn
	mover.absence = 1200 * ms
	mover.trouble(mover.absence)
	lost.Close()
	w.Until(func() bool { return mover.conn != lost })
	var attached *signalpb.Attached
	mover.overhear(func(m *signalpb.ServerMessage) {
		if m.GetAttached() != nil {
			attached = m.GetAttached()
		}
	})
	w.Run(5 * second)
	if err := w.Err(); err != nil {
		t.Fatal(err)
	}
	standby := attached.GetRoute().GetStandby()
	if attached.GetChecks().GetRoundTripMs() != 40 || standby == 0 || attached.GetConfirmedStandby() != standby {
		t.Errorf("the owner does not say what it has been told: %v", attached)
	}
}
