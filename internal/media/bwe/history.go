package bwe

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
)

// record is one sent packet in 32 bits: a time that wraps after two minutes, two flags, and a size.
type record uint32

const (
	sizeMask  = 1<<11 - 1
	lostFlag  = 1 << 11
	audioFlag = 1 << 12
	timeShift = 13
	timeUnit  = 250 * time.Microsecond
)

func (r record) size() int64 { return int64(r & sizeMask) }

func (r record) sent(now time.Duration) time.Duration {
	age := (record(now/timeUnit)<<timeShift - r>>timeShift<<timeShift) >> timeShift
	return now - now%timeUnit - time.Duration(age)*timeUnit
}

const (
	minRecords = 64
	maxRecords = 8192
	// feedbackTimeout is how long a packet's record is worth more memory.
	feedbackTimeout = 2 * time.Second
)

// history remembers the packets that feedback may still mention, and adds up their fates. Its ring
// grows to what is in flight, which for most subscribers is a few hundred bytes.
type history struct {
	ring []record // a power of two long
	// Unwrapped sequence numbers, oldest <= unreported <= next.
	oldest, unreported, next int64
	// coversAudio is set once feedback has acknowledged an audio packet. Header extensions are negotiated
	// for each media section, and Firefox before 152 takes the transport-wide sequence only for video.
	coversAudio bool
	totals
}

type totals struct {
	bytes         int64 // delivered
	packets, lost int64 // of known fate
	presumed      int64 // the part of bytes that no feedback told of
	outage        int64 // the part of lost that outages took, beyond outageWeight each
}

func (h *history) at(sequence int64) *record { return &h.ring[sequence&int64(len(h.ring)-1)] }

// covers reports whether feedback would mention a packet that arrived.
func (h *history) covers(r record) bool { return h.coversAudio || r&audioFlag == 0 }

func (h *history) add(sequence uint16, size int, audio bool, now time.Duration) {
	if jump := sequence - uint16(h.next); jump != 0 {
		h.next += int64(jump)
		h.oldest, h.unreported = h.next, h.next
	}
	if h.next-h.oldest == int64(len(h.ring)) {
		h.makeRoom(now)
	}
	*h.at(h.next) = record(now/timeUnit)<<timeShift | record(min(size, sizeMask))
	if audio {
		*h.at(h.next) |= audioFlag
	}
	h.next++
}

func (h *history) makeRoom(now time.Duration) {
	if len(h.ring) > 0 && (h.oldest < h.unreported || len(h.ring) == maxRecords || now-h.at(h.oldest).sent(now) > feedbackTimeout) {
		h.oldest++
		h.unreported = max(h.unreported, h.oldest)
		return
	}
	old := *h
	h.ring = make([]record, max(2*len(old.ring), minRecords))
	for sequence := h.oldest; sequence < h.next; sequence++ {
		*h.at(sequence) = *old.at(sequence)
	}
}

// inFlight returns the bytes that feedback has yet to mention.
func (h *history) inFlight() (bytes int64) {
	for sequence := h.unreported; sequence < h.next; sequence++ {
		if r := *h.at(sequence); h.covers(r) {
			bytes += r.size()
		}
	}
	return bytes
}

// acknowledge adds a status to the totals. If the packet is the newest to be reported, it returns
// when that was sent.
func (h *history) acknowledge(status feedback.Status, now time.Duration) (sent time.Duration, newest bool) {
	sequence := h.next - 1 - int64(uint16(h.next-1)-status.Sequence)
	if sequence < h.oldest {
		return 0, false
	}
	r := h.at(sequence)
	h.coversAudio = h.coversAudio || *r&audioFlag != 0
	if sequence < h.unreported {
		if *r&lostFlag != 0 { // it was only overtaken
			*r &^= lostFlag
			h.lost, h.bytes = h.lost-1, h.bytes+r.size()
		}
		return 0, false
	}
	lost := h.lost
	for ; h.unreported < sequence; h.unreported++ {
		if skipped := h.at(h.unreported); h.unreported >= sequence-int64(status.Missing) && h.covers(*skipped) {
			*skipped |= lostFlag
			h.packets, h.lost = h.packets+1, h.lost+1
		} else {
			// The feedback was lost or does not cover audio, which says nothing against the packet.
			h.bytes, h.presumed = h.bytes+skipped.size(), h.presumed+skipped.size()
		}
	}
	if run := h.lost - lost; run > outageWeight && h.at(sequence-1).sent(now)-h.at(sequence-run).sent(now) >= shortestOutage {
		h.outage += run - outageWeight
	}
	h.unreported++
	h.packets, h.bytes = h.packets+1, h.bytes+r.size()
	return r.sent(now), true
}

// beforeLostTail looks at the packets that are missing just before the newest to be reported. If they begin with the last
// of those sent at one instant, it returns the size of the others, and otherwise 0. It fails if their records are gone.
func (h *history) beforeLostTail(missing int) (bytes int64, known bool) {
	arrived := h.unreported - 1
	first := arrived - int64(missing)
	together := func(sequence int64) bool { return *h.at(sequence)>>timeShift == *h.at(first)>>timeShift }
	if together(arrived) && h.at(arrived).size() > h.at(first).size()/2 { // A small packet may slip through.
		return 0, true
	}
	for sequence := first - 1; sequence >= h.oldest; sequence-- {
		if !together(sequence) {
			return bytes, true
		}
		bytes += h.at(sequence).size()
	}
	return 0, false
}
