package datachannel

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

// lead is how far a summary's ceilings lie ahead. An SSN has 16 bits, and a client follows a leap of under half of those.
const lead = 1 << 14

// Summary returns some dozens of bytes from which a successor can go on after a crash. That skips to ceilings that this process
// has stayed below, and reads on from the last mark that was settled.
func (a *Association) Summary() *livekitpb.Association {
	a.promised, a.changed = a.out.next(), false
	ahead := uint32(lead)
	if a.leaping { // Nothing has been sent yet, and the client could not follow a row of leaps at once.
		ahead = 0
	}
	state := &livekitpb.Association{OwnTag: a.ownTag, PeerTag: a.packets.tag, NextTsn: a.promised + ahead, Received: a.in.settled.tsn(), Settled: uint64(a.in.settled)}
	for _, c := range a.channels {
		state.Channels = append(state.Channels, &channel{Stream: c.Stream, Label: c.Label, NextSsn: (c.NextSsn + ahead) & 0xffff})
	}
	return state
}

// Outgrown reports that another Summary is due.
func (a *Association) Outgrown() bool { return a.changed || a.out.next()-a.promised > lead/4 }

// Export returns the whole state, so that the client need repeat nothing. The association must not be used afterwards.
func (a *Association) Export() *livekitpb.Association {
	state := &livekitpb.Association{
		OwnTag: a.ownTag, PeerTag: a.packets.tag, Channels: a.channels, NextTsn: a.out.next(), Received: a.in.received,
		Settled: uint64(a.in.settled), Exact: true, Leaping: a.leaping, Seeking: a.in.seeking, Inherited: a.in.inherited, Placed: a.in.placed,
	}
	for _, c := range slices.Concat(a.in.held, a.in.early) {
		state.Incoming = append(state.Incoming, c.chunk)
	}
	for _, o := range a.out.queue {
		state.Outgoing = append(state.Outgoing, o.chunk)
	}
	return state
}

// Restore goes on from what Summary or Export has returned. No reliable message can be read until [Association.Resume].
func Restore(now time.Time, cfg Config, state *livekitpb.Association) *Association {
	state = proto.CloneOf(state)
	a := New(cfg)
	a.ownTag, a.packets.tag, a.channels, a.established, a.changed = state.OwnTag, state.PeerTag, state.Channels, true, true
	if !state.Exact {
		state.Leaping, state.Seeking, state.Inherited, state.Outgoing = true, true, true, []*chunk{{}}
	}
	r := &a.in
	a.leaping, r.inherited, r.seeking, r.suspended = state.Leaping, state.Inherited, state.Seeking, true
	r.acks.urgent, r.placed = true, state.Placed
	r.received, r.settled, r.next = state.Received, Mark(state.Settled), uint32(state.Settled)
	for _, c := range state.Incoming {
		r.insert(a.arrive(now, c))
	}
	a.out = newSender(state.NextTsn - uint32(len(state.Outgoing)))
	for _, c := range state.Outgoing {
		if len(c.Data) == 0 {
			a.out.add(c, abandoned)
		} else {
			a.out.add(c, waiting)
		}
	}
	return a
}

// Acknowledged returns the TSN through which the client has been told that its chunks are safe. It reports false if a predecessor may have said more.
func (a *Association) Acknowledged() (tsn uint32, known bool) {
	return a.in.told, a.in.hasTold && !a.in.seeking
}

// GoOnFrom takes what Acknowledged had returned at a crashed predecessor's last packet. The client then drops no SACK as old, and nothing need be guessed.
func (a *Association) GoOnFrom(tsn uint32) {
	a.in.skipThrough(tsn)
	a.in.seeking, a.in.placed = false, true
}

// skipped returns the streams and SSNs for a FORWARD TSN. Otherwise only unordered messages are abandoned, which have none.
func (a *Association) skipped() (list []byte) {
	if a.repeats != nil {
		return a.repeats.skipped()
	}
	if a.leaping {
		for _, c := range a.channels {
			list = be.AppendUint32(list, c.Stream<<16|(c.NextSsn-1)&0xffff)
		}
	}
	return list
}
