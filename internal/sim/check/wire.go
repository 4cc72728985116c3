package check

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check/tap"
)

const (
	// earlyKept bounds the datagrams that wait for their key.
	earlyKept = 64
	// commitAllowance is how long a working store may take to learn of a change of SSRC.
	commitAllowance = time.Second
	// overtakenOffer is how much slower than signalling the media path may be.
	overtakenOffer = 250 * time.Millisecond
)

// wire is the part of a participant that sees every datagram at its socket,
// before the emulated network, the replay window and the epoch gate.
type wire struct {
	tap.Tap
	// early datagrams fitted no key yet. The worker may send before the
	// client's handshake has finished.
	early []datagram
}

type datagram struct {
	bytes []byte
	at    time.Duration
}

// Scratch is a buffer for the use of one goroutine.
type Scratch = tap.Scratch

// Keyed records the master key and salt that the worker sends under.
func (p *Participant) Keyed(masterKey, masterSalt []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := &p.wire
	if err := w.AddKey(masterKey, masterSalt); err != nil {
		return err
	}
	if len(w.early) > 0 {
		scratch := new(Scratch)
		w.early = slices.DeleteFunc(w.early, func(d datagram) bool {
			_, ok := p.inspect(d.bytes, d.at, scratch)
			return ok
		})
	}
	return nil
}

// Reaches judges a datagram that reached the socket, keeps none of it, and reports whether it is authentic SRTP or SRTCP.
// If it is an RTP packet under the newest key, Reaches also returns it decrypted, in the scratch, and the index that authenticated it.
func (p *Participant) Reaches(d []byte, now time.Duration, scratch *Scratch) (plain []byte, index uint64, authentic bool) {
	if !tap.Protected(d) {
		return nil, 0, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.over {
		return nil, 0, false
	}
	if packet, ok := p.inspect(d, now, scratch); ok {
		return packet.Plain, packet.Index, true
	}
	w := &p.wire
	if len(w.early) == earlyKept {
		w.early = slices.Delete(w.early, 0, 1)
		p.counts[unauthenticated]++
	}
	w.early = append(w.early, datagram{slices.Clone(d), now})
	return nil, 0, false
}

// inspect reports whether some key and index protected the datagram.
func (p *Participant) inspect(d []byte, now time.Duration, scratch *Scratch) (tap.Packet, bool) {
	packet, ok := p.wire.Inspect(d, now, scratch)
	if packet.Reused != nil {
		p.found(IndexReused, now, "%v", packet.Reused)
	}
	return packet, ok
}

func (w *wire) finish(p *Participant) {
	for _, r := range w.Regressions() {
		if r.Offer {
			p.offers = append(p.offers, r)
		} else {
			p.found(SequenceRegressed, r.At, "%s", r.What)
		}
	}
	p.counts[unauthenticated] += uint64(len(w.early))
	*w = wire{}
}

// judgeOffers excuses open bug 4481, and nothing else: the slot moved while the log could not hear of it, and the successor had not attached the client.
func (t *trial) judgeOffers(p *Participant) {
	for _, r := range p.offers {
		unlogged := touches(Span{r.Left, r.Left + commitAllowance}, slices.Concat(t.noQuorum, t.quorumInDoubt))
		// An offer that left before the successor had her resume can be overtaken by its answer.
		lastLeft := max(r.At, r.Until-overtakenOffer)
		resumed := slices.ContainsFunc(p.handoffs, func(h handoff) bool { return uint32(h.epoch) == r.Epoch && h.attached <= lastLeft })
		if !unlogged || resumed {
			p.found(SequenceRegressed, r.At, "%s", r.What)
		}
	}
}
