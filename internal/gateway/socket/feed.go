package socket

import "google.golang.org/protobuf/encoding/protowire"

// fullFeed is the size at which a Feed takes no more events.
const fullFeed = 64 << 10

// Field numbers in signal.proto.
const (
	serverMessageEpoch = 1
	serverMessageFeed  = 4
	feedFirst          = 1
	feedLast           = 2
	feedEvents         = 3
)

// feed is a Feed whose events stay encoded, and are shared by all their recipients.
type feed struct {
	epoch, first, last uint64
	events             [][]byte
	size               int
}

// takes reports whether the positions from first on may be added.
func (f *feed) takes(epoch, first uint64) bool {
	return f.last != 0 && f.epoch == epoch && f.last+1 == first && f.size < fullFeed
}

func (f *feed) add(last uint64, event []byte) {
	f.last = last
	if len(event) > 0 {
		f.events = append(f.events, event)
		f.size += len(event)
	}
}

// feedSize is that of the encoded Feed. Every tag takes one byte.
func (f *feed) feedSize() int {
	size := 2 + protowire.SizeVarint(f.first) + protowire.SizeVarint(f.last)
	for _, event := range f.events {
		size += 1 + protowire.SizeBytes(len(event))
	}
	return size
}

// encodedSize is that of the ServerMessage that holds the feed.
func (f *feed) encodedSize() int {
	return 2 + protowire.SizeVarint(f.epoch) + protowire.SizeBytes(f.feedSize())
}

// appendTo encodes that ServerMessage.
func (f *feed) appendTo(b []byte) []byte {
	b = appendNumber(b, serverMessageEpoch, f.epoch)
	b = protowire.AppendVarint(protowire.AppendTag(b, serverMessageFeed, protowire.BytesType), uint64(f.feedSize()))
	b = appendNumber(appendNumber(b, feedFirst, f.first), feedLast, f.last)
	for _, event := range f.events {
		b = protowire.AppendBytes(protowire.AppendTag(b, feedEvents, protowire.BytesType), event)
	}
	return b
}

func appendNumber(b []byte, field protowire.Number, n uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), n)
}
