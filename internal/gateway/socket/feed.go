package socket

import (
	"github.com/gobwas/ws"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwork/lantern/internal/gateway/feed"
)

// fullFeed is the size to which a Feed may grow.
const fullFeed = 64 << 10

// Field numbers in signal.proto.
const (
	serverMessageEpoch = 1
	serverMessageFeed  = 4
	feedFirst          = 1
	feedLast           = 2
	feedEvents         = 3
)

// feedMessage is a Feed whose events stay encoded, and are shared by all their recipients.
type feedMessage struct {
	epoch, first, last uint64
	events             []feed.Selection
	// weight is that of the events and of the selections.
	weight weight
}

// takes reports whether the positions from first on may be added, with their events.
func (f *feedMessage) takes(epoch, first uint64, events feed.Selection) bool {
	return f.last != 0 && f.epoch == epoch && f.last+1 == first && f.weight.all+events.Size() <= fullFeed
}

// add returns by how much the weight has grown.
func (f *feedMessage) add(last uint64, events feed.Selection) (grown weight) {
	f.last, grown = last, weight{all: events.Size(), own: events.Share()}
	if n := len(f.events); events.Len() > 0 && (n == 0 || !f.events[n-1].Extend(events)) {
		f.events, grown = append(f.events, events), grown.plus(weight{events.Overhead(), events.Overhead()})
	}
	f.weight = f.weight.plus(grown)
	return grown
}

// feedSize is that of the encoded Feed. Every tag takes one byte.
func (f *feedMessage) feedSize() int {
	size := 2 + protowire.SizeVarint(f.first) + protowire.SizeVarint(f.last)
	for _, events := range f.events {
		for event := range events.All() {
			size += 1 + protowire.SizeBytes(len(event.Encoded))
		}
	}
	return size
}

// appendFrame encodes a frame with the ServerMessage that holds the feed.
func (f *feedMessage) appendFrame(b []byte) []byte {
	size := f.feedSize()
	b = appendHeader(b, ws.OpBinary, 2+protowire.SizeVarint(f.epoch)+protowire.SizeBytes(size))
	b = appendNumber(b, serverMessageEpoch, f.epoch)
	b = protowire.AppendVarint(protowire.AppendTag(b, serverMessageFeed, protowire.BytesType), uint64(size))
	b = appendNumber(appendNumber(b, feedFirst, f.first), feedLast, f.last)
	for _, events := range f.events {
		for event := range events.All() {
			b = protowire.AppendBytes(protowire.AppendTag(b, feedEvents, protowire.BytesType), event.Encoded)
		}
	}
	return b
}

func appendNumber(b []byte, field protowire.Number, n uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), n)
}
