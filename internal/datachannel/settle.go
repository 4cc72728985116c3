package datachannel

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

// A client forgets a chunk that has been acknowledged. So an association that withholds acknowledges a reliable chunk only once a successor
// would not need the client for it. Either its message is settled, or the chunk itself has been kept where a successor finds it.

// keepWait is how long a chunk may wait for the rest of its message, before it is offered for keeping.
const keepWait = 25 * time.Millisecond

// Mark is a place between the client's reliable messages: the last TSN before it, and the stream and SSN of the message after it. Zero is none.
type Mark uint64

func markAt(tsn, next uint32) Mark { return Mark(tsn)<<32 | Mark(next) }

func (m Mark) tsn() uint32 { return uint32(m >> 32) }

// Settled reports whether a chunk lies before a mark that has been settled.
func (a *Association) Settled(tsn uint32) bool { return !after(tsn, a.in.settled.tsn()) }

// Settle takes the word that no successor will need the messages before a mark, which may be a predecessor's.
func (a *Association) Settle(mark Mark) {
	r := &a.in
	if mark == 0 || !after(mark.tsn(), r.settled.tsn()) {
		return
	}
	r.settled = mark
	for len(r.held) > 0 && a.Settled(r.held[0].Tsn) {
		r.secure(r.held[0], &a.packets)
		r.heldBytes -= cost(r.held[0].chunk)
		r.held[0], r.held = nil, r.held[1:]
	}
	if r.suspended {
		r.next = uint32(mark)
		r.skipThrough(mark.tsn())
		for len(r.early) > 0 && a.Settled(r.early[0].Tsn) {
			r.takeEarly()
		}
	}
}

// Unkept returns up to about some bytes of the chunks after a mark that cannot be acknowledged, if they have waited. Otherwise it returns
// when they will have, or zero. The client may be unable to send what they wait for until they are acknowledged.
func (a *Association) Unkept(now time.Time, mark Mark, bytes int) (chunks []*livekitpb.Association_Chunk, due time.Time) {
	if a.in.firstUnsafe() == nil {
		return nil, due
	}
	for _, c := range slices.Concat(a.in.held, a.in.early) {
		if !c.safe && bytes > 0 && (mark == 0 || after(c.Tsn, mark.tsn())) {
			chunks, bytes, due = append(chunks, c.chunk), bytes-cost(c.chunk), Earliest(due, c.at.Add(keepWait))
		}
	}
	if now.Before(due) {
		return nil, due
	}
	return chunks, time.Time{}
}

// Keep takes the word that a successor will be given some chunks by this method. They may be a predecessor's.
func (a *Association) Keep(now time.Time, chunks []*livekitpb.Association_Chunk) {
	r := &a.in
	for _, c := range chunks {
		if known := r.find(c.Tsn); known != nil {
			r.secure(known, &a.packets)
		} else if r.suspended && !a.Settled(c.Tsn) {
			r.insert(&arrival{chunk: c, at: now, reliable: true, safe: true})
		}
	}
}

// Resume lets a restored association be read. It must have been told of all that its predecessors have settled and kept.
func (a *Association) Resume() error {
	a.in.suspended, a.in.acks.urgent = false, true
	return a.advance()
}
