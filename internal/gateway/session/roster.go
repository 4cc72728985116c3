package session

import (
	"maps"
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

// roster is a subscription's copy of a room's participants and tracks, which stay encoded.
// Joiners' sockets share its bytes, so they are only ever added to, or replaced as a whole.
type roster struct {
	encoded []byte
	// items is in order of id.
	items []rosterItem
}

type rosterItem struct {
	id  uint32
	end int
}

func (r *roster) apply(m *clusterpb.RosterUpdate) {
	if m.GetWhole() {
		*r = roster{}
	}
	// In a rush of joins, every update is an addition at the end.
	added := m.GetItems()
	for len(m.GetRemoved()) == 0 && len(added) > 0 && (len(r.items) == 0 || added[0].GetId() > r.items[len(r.items)-1].id) {
		r.add(added[0].GetId(), added[0].GetEncoded())
		added = added[1:]
	}
	if len(added)+len(m.GetRemoved()) > 0 {
		r.rebuild(m.GetRemoved(), added)
	}
}

func (r *roster) add(id uint32, encoded []byte) {
	r.encoded = append(r.encoded, encoded...)
	r.items = append(r.items, rosterItem{id, len(r.encoded)})
}

func (r *roster) rebuild(removed []uint32, added []*clusterpb.RosterItem) {
	items, start := make(map[uint32][]byte, len(r.items)), 0
	for _, item := range r.items {
		items[item.id], start = r.encoded[start:item.end], item.end
	}
	for _, id := range removed {
		delete(items, id)
	}
	for _, item := range added {
		items[item.GetId()] = item.GetEncoded()
	}
	*r = roster{encoded: make([]byte, 0, len(r.encoded)), items: r.items[:0]}
	for _, id := range slices.Sorted(maps.Keys(items)) {
		r.add(id, items[id])
	}
}

// complete encodes the ServerMessage for an Attached whose roster lacks its participants
// and tracks. They come last in the message, as its tail.
func (r *roster) complete(epoch uint64, m *signalpb.Attached) (head, tail []byte) {
	nest := func(outer []byte, field protowire.Number, inner []byte) []byte {
		outer = protowire.AppendTag(outer, field, protowire.BytesType)
		return append(protowire.AppendVarint(outer, uint64(len(inner)+len(r.encoded))), inner...)
	}
	rosterHead := Encode(m.GetRoster())
	m.Roster = nil
	attached := nest(Encode(m), attachedRoster, rosterHead)
	return nest(Encode(&signalpb.ServerMessage{Epoch: epoch}), serverMessageAttached, attached), r.encoded
}
