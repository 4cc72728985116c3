package plane

import (
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A WHIP or WHEP client makes one handshake, and cannot be asked for another. So a drain takes an unfinished one along.

// exportHandshakes stops those of a partition that has been cut.
func (part *partition) exportHandshakes() (all []*clusterpb.Handshake) {
	for _, p := range part.peers {
		switch k := &p.keying; {
		case !p.handle.Transport.Unsignalled:
		case p.member != nil && p.heard == 0 && k.lastFlight != nil:
			all = append(all, &clusterpb.Handshake{Participant: p.id, LastFlight: k.lastFlight})
		case p.member == nil && k.session != nil:
			progress := k.session.Progress()
			k.session.Cancel()
			all = append(all, &clusterpb.Handshake{Participant: p.id, Seed: progress.Seed[:], Received: progress.Received, Moves: progress.Moves})
			for _, datagram := range k.early {
				part.toNext.add(p.id, datagram)
			}
		}
	}
	return all
}

func (part *partition) importHandshakes(all []*clusterpb.Handshake) {
	for _, h := range all {
		if p := part.peers[h.Participant]; p != nil {
			p.keying.inherited = h //mutant:handshake-moves
		}
	}
}

// resumeHandshake follows the announcement to the relays, so that what it sends waits for their answer.
func (p *peer) resumeHandshake() {
	h := p.keying.inherited
	p.keying.inherited = nil
	progress := handshake.Progress{Received: h.GetReceived(), Moves: h.GetMoves()}
	if copy(progress.Seed[:], h.GetSeed()) == len(progress.Seed) {
		p.keying.session = p.startHandshake(&progress)
	} else if h != nil && p.member != nil {
		repeatLastFlight{h.LastFlight}.apply(p)
	}
}
