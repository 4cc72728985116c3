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

// Field numbers in room.proto.
const (
	eventCounter     = 3
	eventPublished   = 6
	eventUnpublished = 7
	eventMuted       = 8
)

// feed is a Feed whose events stay encoded, and are shared by all their recipients.
type feed struct {
	epoch, first, last uint64
	events             [][]byte
	size               int
	publishes          bool
}

// takes reports whether an event of some kind may be added. The first version's SDK learns its
// track's id only at the end of a Feed, and would miss what the same one says of that track.
func (f *feed) takes(epoch, first uint64, kind protowire.Number) bool {
	return f.last != 0 && f.epoch == epoch && f.last+1 == first && f.size < fullFeed &&
		(!f.publishes || kind != eventMuted && kind != eventUnpublished)
}

// kindOf returns the field number of an encoded Event's kind, or 0.
func kindOf(event []byte) protowire.Number {
	for {
		field, _, size := protowire.ConsumeField(event)
		if size < 0 || field > eventCounter {
			return field
		}
		event = event[size:]
	}
}

func (f *feed) add(last uint64, event []byte, kind protowire.Number) {
	f.last, f.publishes = last, f.publishes || kind == eventPublished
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
