package flows

import (
	"bytes"
	"time"

	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A successor may not reach every relay. So one that has served a client for it tells the others, to which that client could move.

// Successions returns what the pool's other relays should be told.
func (t *Table) Successions(now time.Duration) (all []*clusterpb.Flow) {
	for name, f := range t.byTransport {
		if f.inherited && f.found && !f.lapsed && t.carries(f, now) {
			all = append(all, &clusterpb.Flow{Transport: bytes.Clone(name[:]), Epoch: f.epoch})
		}
	}
	return all
}

// Behind reports whether another relay's succession is news.
func (t *Table) Behind(s *clusterpb.Flow) bool {
	f := t.byTransport[transport(s)]
	return f == nil || f.epoch < s.Epoch
}

// Succeed takes another relay's successions. A flow that was behind then has no owner here, until the successor itself is heard.
func (t *Table) Succeed(successions []*clusterpb.Flow, now time.Duration) {
	for _, s := range successions {
		if t.Behind(s) {
			t.Announce(&clusterpb.Flow{Transport: s.Transport, Epoch: s.Epoch, Seeking: true}, udp.Path{}, now)
			t.byTransport[transport(s)].lapsed = true
		}
	}
}
