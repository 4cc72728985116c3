package session

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Field numbers in signal.proto.
const (
	serverMessageAttached = 2
	attachedRoster        = 6
)

// chunkSize is about how much of a roster is copied when one of its items changes.
const chunkSize = 16 << 10

// roster is a subscription's copy of a room's participants and tracks, which stay encoded. A joiner's socket
// holds its bytes until they have left. So they are in chunks, which all versions of the roster share.
type roster struct {
	// chunks and their items are in order of id. None is empty.
	chunks []rosterChunk
}

// rosterChunk is a run of items. Its bytes are only ever added to.
type rosterChunk struct {
	encoded []byte
	items   []rosterItem
}

type rosterItem struct {
	id  uint32
	end int
}

func (c *rosterChunk) lastID() uint32 { return c.items[len(c.items)-1].id }

func (r *roster) apply(m *clusterpb.RosterUpdate) {
	// An edit with no bytes is a removal. Of those with one id, the first counts.
	edits := slices.Clone(m.GetItems())
	for _, id := range m.GetRemoved() {
		edits = append(edits, &clusterpb.RosterItem{Id: id})
	}
	slices.SortStableFunc(edits, byID)
	old := r.chunks
	if m.GetWhole() {
		old = nil
	}
	r.chunks = make([]rosterChunk, 0, len(old)+1)
	for _, chunk := range old {
		within := 0
		for within < len(edits) && edits[within].GetId() <= chunk.lastID() {
			within++
		}
		if within == 0 {
			r.chunks = append(r.chunks, chunk)
		} else {
			r.add(chunk.edited(edits[:within]))
		}
		edits = edits[within:]
	}
	r.add(edits)
}

func byID(a, b *clusterpb.RosterItem) int { return cmp.Compare(a.GetId(), b.GetId()) }

// edited returns the edits and the chunk's items in order of id, each edit ahead of the item that it replaces.
func (c *rosterChunk) edited(edits []*clusterpb.RosterItem) []*clusterpb.RosterItem {
	all, start := slices.Clone(edits), 0
	for _, item := range c.items {
		all, start = append(all, &clusterpb.RosterItem{Id: item.id, Encoded: c.encoded[start:item.end]}), item.end
	}
	slices.SortStableFunc(all, byID)
	return all
}

// add takes items that are in order of id, and follow all that the roster has.
func (r *roster) add(items []*clusterpb.RosterItem) {
	for i, item := range items {
		if replaced := i > 0 && items[i-1].GetId() == item.GetId(); replaced || len(item.GetEncoded()) == 0 {
			continue
		}
		if n := len(r.chunks); n == 0 || len(r.chunks[n-1].encoded) >= chunkSize {
			r.chunks = append(r.chunks, rosterChunk{})
		}
		last := &r.chunks[len(r.chunks)-1]
		last.encoded = append(last.encoded, item.GetEncoded()...)
		last.items = append(last.items, rosterItem{item.GetId(), len(last.encoded)})
	}
}

// complete encodes the ServerMessage for an Attached whose roster lacks its participants
// and tracks. They come last in the message, as its tail.
func (r *roster) complete(epoch uint64, m *signalpb.Attached) (head []byte, tail [][]byte) {
	size := 0
	for _, chunk := range r.chunks {
		tail, size = append(tail, chunk.encoded), size+len(chunk.encoded)
	}
	nest := func(outer []byte, field protowire.Number, inner []byte) []byte {
		outer = protowire.AppendTag(outer, field, protowire.BytesType)
		return append(protowire.AppendVarint(outer, uint64(len(inner)+size)), inner...)
	}
	rosterHead := Encode(m.GetRoster())
	m.Roster = nil
	attached := nest(Encode(m), attachedRoster, rosterHead)
	return nest(Encode(&signalpb.ServerMessage{Epoch: epoch}), serverMessageAttached, attached), tail
}
