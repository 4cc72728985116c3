package plane

import (
	"cmp"
	"time"
)

// A client is warned after each unheardStep of silence, until it has had the time to look for another way.
const unheardStep, unheardLimit = 500 * time.Millisecond, 5 * time.Second

// Unheard says that nothing has come for a while from a peer that has an unmuted track, and has asked to be warned of that.
type Unheard struct{ Peer *Peer }

func (part *partition) warnUnheard(now time.Duration) {
	for m := range part.media.Members() {
		if !m.AwaitsWarning() {
			continue
		}
		p := part.peers[m.ID()]
		if silence := p.handle.silence(now); silence > 0 && silence < unheardLimit && now-p.warned >= unheardStep {
			p.warned = now
			part.Owner.Notify(Unheard{p.handle})
		}
	}
}

// Silence returns for how long nothing has come from the client, if that is worth a warning, or else 0.
// An owner that has never heard it counts from when it was told of that owner.
func (h *Peer) Silence() time.Duration { return h.silence(h.room.now()) }

func (h *Peer) silence(now time.Duration) time.Duration {
	since := cmp.Or(h.LastHeard(), time.Duration(h.firstTold.Load()), now)
	if now-since < unheardStep {
		return 0
	}
	return now - since
}
