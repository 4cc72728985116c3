package client

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// probeAfter leaves time to replace a worker that has lost all of its clients.
	probeAfter = time.Second
	// A Route that comes later than this was held up with everything else.
	probeLimit = time.Second
)

func isRelayed(route *signalpb.Route) bool {
	return len(route.RelayAddresses) > 0 && slices.Equal(route.Addresses, route.RelayAddresses)
}

// fallback replaces a transport that gets nothing from a worker which still answers by way of the gateway.
type fallback struct {
	// asked is when a probe that is unanswered was asked for, or 0.
	asked, judgeAt time.Duration
}

// silent is called while checks go unanswered.
func (f *fallback) silent(c *Client, quiet, now time.Duration) {
	underWay := f.judgeAt != 0 || f.asked != 0 && now-f.asked < unreachableAfter || c.next != nil
	possible := !c.cfg.UDPOnly && c.signal.conn != nil && len(c.session.route.GetRelayAddresses()) > 0
	if quiet < probeAfter || underWay || !possible {
		return
	}
	f.asked = now
	c.askForProbe()
}

func (f *fallback) probed(c *Client, now time.Duration) {
	if f.asked != 0 && now-f.asked < probeLimit {
		c.alarm.set(&f.judgeAt, now+probeMargin)
	}
	f.asked = 0
}

// tick turns to a relay's TCP port, or back to UDP if that has never answered.
func (f *fallback) tick(t *transport, now time.Duration) {
	if c := t.c; c.alarm.due(&f.judgeAt, now) && now-t.ice.quietSince(now) >= probeAfter {
		c.askForTransport(!t.overTCP || t.cipher != nil, now)
	}
}

// stay takes a new owner of a relayed transport, which has the same path and credentials.
func (t *transport) stay(epoch uint64, seamless bool, now time.Duration) {
	t.receiver.gap.begin(t.c, epoch, seamless, t.ice.quietSince(now), now)
	t.ice.turnTo(epoch, t.ice.candidates, now)
	t.ice.check(now)
	t.orphaned, t.ahead = t.orphaned || !seamless, true
	t.begin()
}
