package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// probeAfter leaves time to replace a worker that has lost all of its clients.
	probeAfter = time.Second
	// A Route that comes later than this was held up with everything else.
	probeLimit = time.Second
	// While the worker's media still comes, unanswered checks may only be heavy loss, so they get this much longer.
	oneWayTimeout = time.Second
	// Heavy loss would not leave this many samples in a row without feedback. After that many, checks get only lostAfter.
	manySamples = 25
)

func isRelayed(route *signalpb.Route) bool {
	return len(route.RelayAddresses) > 0 && slices.Equal(route.Addresses, route.RelayAddresses)
}

// fallback replaces a transport that has lost either way to a worker which still answers by way of the gateway.
type fallback struct {
	// asked is when a probe that is unanswered was asked for, or 0.
	asked, judgeAt time.Duration
	// fedBack is when feedback last came, and awaitedSince when media first went out after that, or 0.
	fedBack, awaitedSince time.Duration
	// samples counts those that have been sent since that feedback.
	samples int
}

func (f *fallback) heardFeedback(now time.Duration) { f.fedBack, f.awaitedSince, f.samples = now, 0, 0 }

// sent has the path checked if media has long brought no feedback.
func (f *fallback) sent(i *ice, now time.Duration) {
	f.samples++
	f.awaitedSince = cmp.Or(f.awaitedSince, now)
	if now-f.awaitedSince < lostAfter {
		return
	}
	f.awaitedSince = 0
	if i.asking == 0 && i.selected.IsValid() {
		i.check(now)
	}
}

// pathLost reports whether nothing has come for long, or nothing seems to have reached the worker.
func (f *fallback) pathLost(i *ice, now time.Duration) bool {
	timeout := probeAfter + oneWayTimeout
	if f.samples >= manySamples && now-f.fedBack >= 2*lostAfter {
		timeout = lostAfter + i.rtt
	}
	unheard := i.asking != 0 && i.selected.IsValid() && now-max(i.asking, f.fedBack) >= timeout
	return unheard || now-i.quietSince(now) >= probeAfter
}

// silent is called while checks go unanswered.
func (f *fallback) silent(i *ice, now time.Duration) {
	c := i.t.c
	underWay := f.judgeAt != 0 || f.asked != 0 && now-f.asked < unreachableAfter || c.next != nil
	possible := !c.cfg.UDPOnly && c.signal.conn != nil && len(c.session.route.GetRelayAddresses()) > 0
	if !f.pathLost(i, now) || underWay || !possible {
		return
	}
	f.asked = now
	c.askForProbe()
}

// probed gives the path one more check. The worker may have just woken, and dropped the earlier ones.
func (f *fallback) probed(i *ice, now time.Duration) {
	if f.asked != 0 && now-f.asked < probeLimit && f.pathLost(i, now) {
		i.check(now)
		i.t.c.alarm.set(&f.judgeAt, now+i.rtt+probeMargin)
	}
	f.asked = 0
}

// tick turns to a relay's TCP port, or back to UDP if that has never answered.
func (f *fallback) tick(t *transport, now time.Duration) {
	if c := t.c; c.alarm.due(&f.judgeAt, now) && f.pathLost(&t.ice, now) {
		c.askForTransport(!t.overTCP || t.cipher != nil, now)
	}
}

// session takes a new owner of a relayed transport, which has the same path and credentials.
func (t *transport) session(epoch uint64, seamless bool, now time.Duration) {
	t.receiver.gap.begin(t.c, epoch, seamless, t.ice.quietSince(now), now)
	t.ice.turnTo(epoch, t.ice.candidates, now)
	if !seamless {
		t.ice.doubt(now) // The relay may have failed too.
	}
	t.ice.check(now)
	t.orphaned, t.ahead = t.orphaned || !seamless, true
	t.begin()
}
