package feedback

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/prefetch"
)

const (
	// maxPending bounds the memory that a sender can claim between two reports.
	maxPending = 4096
	// A message reports at most this many arrivals, among at most maxSymbols numbers. That is
	// under 900 bytes at worst.
	maxReported = 200
	maxSymbols  = 1536
	// Another message joins the same datagram only while that holds less than this.
	compoundLimit = 128
)

// Arrivals records when a transport's packets arrive, and writes the transport-wide feedback from
// which their sender estimates its bandwidth.
type Arrivals struct {
	pending  []arrival // by sequence
	highest  int64
	next     int64 // the first number that no message has covered
	messages uint8
	started  bool
}

type arrival struct {
	sequence int64 // unwrapped
	at       int64 // in deltaUnit
}

// Record notes the arrival of the packet with a transport-wide sequence number.
func (a *Arrivals) Record(sequence uint16, now time.Duration) {
	if !a.started {
		a.started, a.highest, a.next = true, int64(sequence), int64(sequence)
	}
	// A number far behind is a sender that started afresh, so it counts as far ahead.
	unwrapped := a.highest + int64(sequence-uint16(a.highest)+maxGap) - maxGap
	a.highest = max(a.highest, unwrapped)
	i := len(a.pending)
	for i > 0 && a.pending[i-1].sequence > unwrapped {
		i--
	}
	if len(a.pending) < maxPending && (i == 0 || a.pending[i-1].sequence != unwrapped) {
		a.pending = slices.Insert(a.pending, i, arrival{unwrapped, int64(now / deltaUnit)})
	}
}

// Prefetch starts to load what Record will use.
func (a *Arrivals) Prefetch() { prefetch.Slice(a.pending[max(len(a.pending)-1, 0):]) }

// Pending reports whether any arrival is still to be reported.
func (a *Arrivals) Pending() bool { return len(a.pending) > 0 }

// AppendFeedback reports the oldest pending arrivals in at most 1,024 bytes. Call it, for a new
// datagram each time, until nothing is pending.
func (a *Arrivals) AppendFeedback(buf []byte, sender, media uint32) []byte {
	for start := len(buf); a.Pending() && len(buf)-start < compoundLimit; {
		buf = a.appendMessage(buf, sender, media)
	}
	return buf
}

func (a *Arrivals) appendMessage(buf []byte, sender, media uint32) []byte {
	base := a.pending[0].sequence
	if base > a.next && base-a.next <= maxGap {
		base = a.next
	}
	const perReference = int64(referenceUnit / deltaUnit)
	reference := a.pending[0].at / perReference

	var symbols [maxSymbols]byte
	deltas := make([]byte, 0, 2*maxReported)
	reported, following, last := 0, base, reference*perReference
	for _, p := range a.pending[:min(len(a.pending), maxReported)] {
		gap, delta := p.sequence-following, p.at-last
		// A latecomer gets a message of its own: spanning numbers that were reported before
		// would take back their arrival.
		spansReported := gap > 0 && following < a.next
		if spansReported || gap > maxGap || p.sequence-base >= maxSymbols || delta < math.MinInt16 || delta > math.MaxInt16 {
			break
		}
		if delta >= 0 && delta <= math.MaxUint8 {
			symbols[p.sequence-base], deltas = smallDelta, append(deltas, byte(delta))
		} else {
			symbols[p.sequence-base], deltas = largeDelta, be.AppendUint16(deltas, uint16(delta))
		}
		reported, following, last = reported+1, p.sequence+1, p.at
	}

	start := len(buf)
	buf = be.AppendUint32(begin(buf, formatArrivals, typeTransport, sender), media)
	buf = be.AppendUint16(buf, uint16(base))
	buf = be.AppendUint16(buf, uint16(following-base))
	buf = be.AppendUint32(buf, uint32(reference)<<8|uint32(a.messages))
	buf = append(appendChunks(buf, symbols[:following-base]), deltas...)

	a.pending = slices.Delete(a.pending, 0, reported)
	a.next = max(a.next, following)
	a.messages++
	return end(buf, start)
}
