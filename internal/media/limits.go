// Package media has the limits and rules that a room's log and its forwarder share.
// The packages under it are the forwarder and its parts, and none of them imports the room.
package media

import (
	"math"
	"time"

	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Limits on what one participant publishes.
const (
	MaxTracks = 8
	// MaxLayers bounds the simulcast layers of a track.
	MaxLayers = 3
	// MaxLabel bounds a MID or RID; it is what a one-byte header extension holds.
	MaxLabel = 16
	// MaxInbound is how many of a publisher's SSRCs are remembered.
	MaxInbound = 64
)

// Worth ranks a publisher's SSRCs when there are over MaxInbound: the longest silent is
// forgotten first, but one of a present track only after all others. A browser does
// not name a paused stream again when it resumes.
func Worth(published bool, heard time.Duration) time.Duration {
	if published {
		return heard
	}
	return heard + math.MinInt64
}

// Readable reports whether a track is in the clear, or has the encryption that a transport's client knows. Any other client would play it as noise.
func Readable(t *signalpb.Transport, track *signalpb.Track) bool {
	return track.Encryption == signalpb.Encryption_ENCRYPTION_NONE || track.Encryption == t.Encryption
}

// TalkerSlots returns how many of the slots for the loudest talkers a transport takes.
func TalkerSlots(t *signalpb.Transport) int {
	if t.TalkerSlots == nil {
		return speaker.TalkerSlots
	}
	return int(*t.TalkerSlots)
}

// SendsTwoByteExtensions reports whether a header extension that the worker sends to a
// transport has an id that is too high for the one-byte form of RFC 8285.
func SendsTwoByteExtensions(t *signalpb.Transport) bool {
	const highestOneByteID = 14
	return max(t.GetTransportSequenceExtension(), t.GetOrientationExtension()) > highestOneByteID
}

// SlotKind returns the kind of a slot, by its number in a Subscription. It is unspecified if there is no such slot.
func SlotKind(t *signalpb.Transport, added []signalpb.SlotKind, slot uint32) signalpb.SlotKind {
	switch own := t.GetVideoSlots() + t.GetAudioSlots(); {
	case slot < t.GetVideoSlots():
		return signalpb.SlotKind_SLOT_KIND_VIDEO
	case slot < own:
		return signalpb.SlotKind_SLOT_KIND_AUDIO
	case slot-own < uint32(len(added)):
		return added[slot-own]
	}
	return signalpb.SlotKind_SLOT_KIND_UNSPECIFIED
}
