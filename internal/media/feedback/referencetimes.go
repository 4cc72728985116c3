package feedback

import (
	"slices"
	"time"
)

// Extended reports, from RFC 3611.
const (
	typeExtendedReport = 207

	blockReferenceTime = 4
	blockDelays        = 5

	maxReferenceTimes = 32
)

// ReferenceTimes answers receiver reference time reports. They are the only way in which a receiver that sends no media can
// measure its round trip. A browser otherwise assumes 100 ms, and on a longer path gives up on repairs that are on their way.
type ReferenceTimes struct {
	pending []referenceTime
}

type referenceTime struct {
	ssrc, ntp uint32 // ntp has the middle 32 bits
	arrived   time.Duration
}

// Record takes an ExtendedReport.
func (r *ReferenceTimes) Record(p Packet, now time.Duration) {
	for rest := p.data[8:]; p.kind == ExtendedReport && len(rest) >= 12; rest = rest[min(len(rest), 4+4*int(be.Uint16(rest[2:]))):] {
		if rest[0] != blockReferenceTime {
			continue
		}
		r.pending = slices.DeleteFunc(r.pending, func(old referenceTime) bool { return old.ssrc == p.Sender() })
		if len(r.pending) < maxReferenceTimes {
			r.pending = append(r.pending, referenceTime{p.Sender(), be.Uint32(rest[6:]), now})
		}
		return
	}
}

// AppendAnswers appends an extended report that answers all that was recorded since the last call, if anything was.
func (r *ReferenceTimes) AppendAnswers(buf []byte, sender uint32, now time.Duration) []byte {
	if len(r.pending) == 0 {
		return buf
	}
	start := len(buf)
	buf = be.AppendUint16(append(begin(buf, 0, typeExtendedReport, sender), blockDelays, 0), uint16(3*len(r.pending)))
	for _, t := range r.pending {
		buf = be.AppendUint32(be.AppendUint32(be.AppendUint32(buf, t.ssrc), t.ntp), uint32((now-t.arrived)<<16/time.Second))
	}
	r.pending = r.pending[:0]
	return end(buf, start)
}
