package client

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// overtaken holds the route of a drain's successor that has come before the end of the handshake.
// The keys are in the log, so the old owner has most likely sent its last flight, and media behind it.
type overtaken struct {
	epoch    uint64
	route    *signalpb.Route
	giveUpAt time.Duration
}

// holds reports whether a route is to wait for the handshake.
func (o *overtaken) holds(t *transport, epoch uint64, route *signalpb.Route, seamless bool, now time.Duration) bool {
	if t.handshake == nil || !route.Keyed || !seamless && epoch != o.epoch {
		return false
	}
	o.epoch, o.route = epoch, route
	t.c.alarm.setBy(&o.giveUpAt, now+silence+t.ice.rtt)
	return true
}

// release follows the end of the handshake.
func (o *overtaken) release(t *transport, now time.Duration) {
	held := *o
	*o = overtaken{}
	t.follow(held.epoch, held.route, true, now)
}

func (o *overtaken) tick(t *transport, now time.Duration) {
	if t.c.alarm.due(&o.giveUpAt, now) && !t.closed {
		t.c.reconnect(now)
	}
}
