// Package index owns every SRTP and SRTCP packet index, and is the only way to
// encrypt. Its one promise is that no (key, SSRC, index) protects two packets,
// whoever sends them and whatever their clocks say.
//
// This file holds the rules that the room log applies; they give successive
// owners disjoint blocks. A Sender keeps one owner inside its blocks.
package index

import (
	"github.com/lanternwork/lantern/proto/logpb"
)

// Slots are numbered: the worker's own RTCP, then audio, then video.
const (
	ControlSlot = 0
	FirstAudio  = 1
	FirstVideo  = 4
)

const (
	// Each claim opens the next range of SSRCs, so an SSRC's value is also its
	// generation. A slot takes two: media, and RTX one above it.
	firstSSRC     = 1 << 20
	ssrcsPerEpoch = 1 << 12
	ranges        = (1<<32 - firstSSRC) / ssrcsPerEpoch

	// Keys have firstRanges until the store begins a new history, and laterRanges in each one after that.
	firstRanges = 1 << 10
	laterRanges = 1 << 4
	// Keys that have run out of ranges go on counting their claims from ranges up. The count ranks nominations, which have 20 bits for it.
	lastClaim = 1<<20 - 1

	// RFC 3711 section 9.2.
	rtpLimit  = 1 << 48
	rtcpLimit = 1 << 31

	// reach is how far past its newest packet a receiver still guesses the
	// rollover count right (RFC 3711 section 3.3.1).
	reach = 1<<15 - 1

	// TransportStep is how far a participant's transport-wide sequence number
	// advances before its owner logs it, so a successor must skip somewhat more.
	TransportStep = 4096
	// TransportJump is how far a successor skips.
	TransportJump = TransportStep + TransportStep/2
)

// DefaultSettings returns the block sizes for a new room. The video block is
// about a minute of HD. With its guard it fits twice into reach, so two
// takeovers in a row that deliver nothing need no SSRC change.
func DefaultSettings() *logpb.Settings {
	return &logpb.Settings{
		AudioBlock: 4096,
		VideoBlock: 12288,
		RtxBlock:   4096,
		RtcpBlock:  1 << 18,
		// Twice a browser's replay window, and past its limit for NACKs.
		Guard:      2048,
		FirstIndex: 1000,
	}
}

// kind tells a slot's three streams apart.
type kind int

const (
	kindMedia kind = iota
	kindRTX
	kindRTCP
	kinds
)

// blockSize is 0 for a stream that the slot does not have.
func blockSize(settings *logpb.Settings, number uint32, k kind) uint64 {
	switch {
	case number == ControlSlot && k == kindRTCP:
		return uint64(settings.RtcpBlock)
	case number >= FirstVideo && k == kindRTX:
		return uint64(settings.RtxBlock)
	case number >= FirstVideo && k == kindMedia:
		return uint64(settings.VideoBlock)
	case number >= FirstAudio && k == kindMedia:
		return uint64(settings.AudioBlock)
	}
	return 0
}

func blocksOf(slot *logpb.Slot) [kinds]**logpb.Block {
	return [kinds]**logpb.Block{&slot.Media, &slot.Rtx, &slot.Rtcp}
}

// InitialSSRC is a slot's SSRC under new keys.
func InitialSSRC(number int) uint32 { return firstSSRC + 2*uint32(number) }

// Scarce reports that an SSRC is among the last of its range, which leaves about one for each slot that must change SSRC.
func Scarce(ssrc uint32) bool { return ssrc%ssrcsPerEpoch >= ssrcsPerEpoch-ssrcsPerEpoch/16 }

// Initial returns the slots that new keys start with.
func Initial(settings *logpb.Settings, videoSlots uint32, timeUs int64) []*logpb.Slot {
	first := uint64(settings.FirstIndex)
	slots := make([]*logpb.Slot, FirstVideo+videoSlots)
	for i := range slots {
		slot := &logpb.Slot{Number: uint32(i), Ssrc: InitialSSRC(i), PictureIndex: first, TimeUs: timeUs}
		for k, block := range blocksOf(slot) {
			if size := blockSize(settings, slot.Number, kind(k)); size > 0 {
				*block = &logpb.Block{Floor: first, Ceiling: first + size}
			}
		}
		slots[i] = slot
	}
	return slots
}

// Grow adds slots to keys that are in use, until they have as many as Initial would give. A new slot has no SSRC and no blocks.
// Each owner that finds it so changes its SSRC, which takes an SSRC from that owner's own range.
func Grow(progress *logpb.Progress, slots uint32) {
	for number := uint32(len(progress.Slots)); number < FirstVideo+slots; number++ {
		progress.Slots = append(progress.Slots, &logpb.Slot{Number: number})
	}
}

// Advance gives a crashed owner's successor the next block of every stream.
func Advance(settings *logpb.Settings, progress *logpb.Progress) {
	for _, slot := range progress.Slots { //mutant:advance-blocks
		for k, block := range blocksOf(slot) {
			if b := *block; b != nil {
				b.Floor = b.Ceiling + uint64(settings.Guard)
				b.Ceiling = b.Floor + blockSize(settings, slot.Number, kind(k))
			}
		}
	}
	progress.TransportSequence += TransportJump
}

// Skip returns the count of claims with which keys go on in a new history of the store. The log may have lost
// claims, whose owners had the next ranges, and they may have skipped too. So each count has a run of ranges
// to itself, and only one sequence of claims and skips leads to any range.
func Skip(claims uint32) uint32 {
	return min(firstRanges+claims*laterRanges, Rangeless(claims)) //mutant:skip-ranges
}

// Rangeless returns a count of claims from which on no claim brings a range. A drain needs none, since the old owner hands over the rest of its own.
func Rangeless(claims uint32) uint32 { return max(claims, ranges) }

// Countable reports whether keys that have had so many claims can have one more.
func Countable(claims uint32) bool { return claims < lastClaim }

// Exhausted reports whether keys that have had so many claims leave the next no range of SSRCs in their run.
func Exhausted(claims uint32) bool {
	next := claims + 1
	return next >= ranges || Skipped(next) && next%laterRanges == 0
}

// Skipped reports whether a count of claims is past the first run of ranges.
func Skipped(claims uint32) bool { return claims >= firstRanges }

// Raise records an owner's news of some slots, which become part of progress.
// A slot never goes back to an earlier SSRC, and a ceiling never falls.
func Raise(progress *logpb.Progress, news []*logpb.Slot) {
	for _, slot := range news {
		if int(slot.Number) >= len(progress.Slots) {
			continue
		}
		old := progress.Slots[slot.Number]
		if slot.Ssrc < old.Ssrc {
			continue
		}
		if slot.Ssrc == old.Ssrc {
			for k, block := range blocksOf(slot) {
				if b, was := *block, *blocksOf(old)[k]; b != nil {
					b.Ceiling = max(b.Ceiling, was.GetCeiling())
					b.Known = max(b.Known, was.GetKnown())
				}
			}
		}
		progress.Slots[slot.Number] = slot
	}
}
