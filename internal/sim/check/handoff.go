package check

import (
	"net/netip"
	"slices"
	"time"
)

// handoff is how a client met an epoch. What has not happened is Never.
type handoff struct {
	epoch uint64
	// heard is when the client had both its path to the owner, and authentic SRTP or SRTCP by that path.
	noticed, answered, heard, shown time.Duration
	// owner is the address that answered.
	owner netip.AddrPort
	// pair has the checks that had come from that address by then.
	pair pair
	// attached is when the epoch first attached it as the participant that it was.
	attached time.Duration
}

// hearing is the arrival of an authentic datagram.
type hearing struct {
	from netip.AddrPort
	at   time.Duration
}

func newHandoff(epoch uint64) handoff {
	return handoff{epoch: epoch, noticed: Never, answered: Never, heard: Never, shown: Never, attached: Never}
}

func (p *Participant) handoff(epoch uint64) *handoff {
	i := slices.IndexFunc(p.handoffs, func(h handoff) bool { return h.epoch == epoch })
	if i < 0 {
		i = len(p.handoffs)
		p.handoffs = append(p.handoffs, newHandoff(epoch))
	}
	return &p.handoffs[i]
}

// since returns the first time that each step of a handoff was taken under an epoch or a later one.
func (p *Participant) since(epoch uint64) handoff {
	first := newHandoff(epoch)
	for _, h := range p.handoffs {
		if h.epoch >= epoch {
			first.noticed = min(first.noticed, h.noticed)
			if h.answered < first.answered {
				first.answered, first.pair = h.answered, h.pair
			}
			first.heard = min(first.heard, h.heard)
			first.shown = min(first.shown, h.shown)
		}
	}
	return first
}

// Answered records the first STUN answer or nomination from an epoch's owner, and where that came from.
func (p *Participant) Answered(epoch uint64, owner netip.AddrPort, now time.Duration) {
	p.control(func() {
		h := p.handoff(epoch)
		if h.answered == Never {
			h.pair = p.pairs[owner]
		}
		h.answered, h.owner = min(h.answered, now), owner
		// An owner that is checked sends its first report just ahead of its answer.
		if p.lastHeard.from == owner && p.lastHeard.at >= h.noticed {
			h.heard = min(h.heard, now)
		}
	})
}

// Hears records that the client was handed authentic SRTP or SRTCP. It is needed only in a room that began without media.
func (p *Participant) Hears(from netip.AddrPort, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastHeard = hearing{from, now}
	// The same address may have been an earlier epoch's too.
	for i, h := range slices.Backward(p.handoffs) {
		if h.owner == from {
			p.handoffs[i].heard = min(h.heard, now)
			return
		}
	}
}
