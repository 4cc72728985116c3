package feedback

import "time"

// Reception keeps the statistics of one stream for its report blocks (RFC 3550, appendix A).
type Reception struct {
	next               uint64 // one past the highest index, or 0 before the first
	lost               int64  // up to the last block
	expected, received uint32 // since the last block
	added              uint8

	arrival   time.Duration // of the newest frame's first packet
	timestamp uint32
	jitter    uint32 // times 16

	reportAt time.Duration
	report   uint32 // the middle of the last sender report's NTP time
}

// Observe notes an arrival, and returns by how many that changes the packets lost.
// A jump of over 1,000 is a restart, and not loss.
func (r *Reception) Observe(index uint64, timestamp uint32, clockRate int, now time.Duration) (lost int) {
	r.received++
	switch {
	case index < r.next:
		return -1
	case r.next == 0 || index-r.next > maxGap:
		r.expected++
		r.arrival, r.timestamp = now, timestamp
	default:
		lost = int(index - r.next)
		r.expected += uint32(lost + 1)
	}
	r.next = index + 1
	if timestamp == r.timestamp {
		return lost // the packets of one frame are not sent at its timestamp
	}
	elapsed := (now - r.arrival).Microseconds() * int64(clockRate) / 1e6
	deviation := elapsed - int64(int32(timestamp-r.timestamp))
	// Seconds of deviation are a break in the timestamps, and not the network's doing.
	deviation = max(deviation, -deviation)
	if deviation < 5*int64(clockRate) {
		r.jitter += uint32(deviation) - (r.jitter+8)>>4
	}
	r.arrival, r.timestamp = now, timestamp
	return lost
}

// Skip notes an arrival that belongs in no report, so that it is not taken for lost.
func (r *Reception) Skip(index uint64) {
	if r.next != 0 {
		r.next = max(r.next, index+1)
	}
}

// SenderReport notes a sender report, from whose echo the sender learns the round trip.
func (r *Reception) SenderReport(ntp uint64, now time.Duration) {
	r.report, r.reportAt = uint32(ntp>>16), now
}

// AddLoss adds to the next block's fraction lost, in 1/256, and not to its count. A sender's audio
// encoder goes by the fraction, and its bandwidth estimate by the count.
func (r *Reception) AddLoss(fraction uint8) { r.added = fraction }

// Fresh reports whether a packet has come since the last block.
func (r *Reception) Fresh() bool { return r.received > 0 }

// AppendBlock appends a report block for [AppendReceiverReport], and starts a new interval.
func (r *Reception) AppendBlock(buf []byte, ssrc uint32, now time.Duration) []byte {
	var fraction, delay uint32
	lost := int64(r.expected) - int64(r.received)
	if lost > 0 {
		fraction = uint32(lost << 8 / int64(r.expected))
	}
	fraction, r.added = min(fraction+uint32(r.added), 255), 0
	if r.report != 0 {
		delay = uint32((now - r.reportAt).Microseconds() << 16 / 1e6)
	}
	r.lost, r.expected, r.received = r.lost+lost, 0, 0
	total := uint32(min(max(r.lost, -1<<23), 1<<23-1)) & 0xffffff
	for _, word := range [...]uint32{ssrc, fraction<<24 | total, uint32(max(r.next, 1) - 1), r.jitter >> 4, r.report, delay} {
		buf = be.AppendUint32(buf, word)
	}
	return buf
}
