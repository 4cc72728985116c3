package client

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// stallProbe finds out why steady media has stopped. It has the worker send something by both of its paths.
// A quiet room's worker is heard on both, one that stands still on neither, and one that is out of reach only by way of the gateway.
type stallProbe struct {
	// asked is when a probe that is unanswered was asked for, or 0. heard is the ice's lastHeard at that time.
	asked, heard, judgeAt time.Duration
}

func (c *Client) askForProbe() {
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: &signalpb.Report{Probe: true}}})
}

func (p *stallProbe) ask(i *ice, now time.Duration) {
	*p = stallProbe{asked: now, heard: i.lastHeard}
	i.t.c.askForProbe()
}

func (p *stallProbe) probed(i *ice, now time.Duration) {
	if p.asked != 0 {
		i.t.c.alarm.set(&p.judgeAt, max(now, p.asked+i.rtt)+probeMargin)
		p.asked = 0
	}
}

// tick reports the worker lost if nothing has come. A client that is late itself may only have yet to read it.
func (p *stallProbe) tick(i *ice, now time.Duration) {
	punctual := now-p.judgeAt < probeMargin/2
	if i.t.c.alarm.due(&p.judgeAt, now) && punctual && i.lastHeard == p.heard {
		i.setLost(true)
	}
}
