package datachannel

import (
	"errors"
	"time"
)

const (
	// Most losses are those of a handoff, which is over in a moment, so a retransmission does not wait long.
	minTimeout, firstTimeout, maxTimeout = 250 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second
	// The congestion window begins at firstWindow bytes, and a loss leaves at least lossWindow.
	firstWindow, lossWindow = 10 * mtu, 4 * mtu
	// A chunk counts as lost once this many SACKs have passed it over.
	maxMisses = 3
	// gapsAt is where a SACK's gaps begin.
	gapsAt = 12
)

var errAhead = errors.New("the client has acknowledged data that this gateway has not sent")

// flight is where an outgoing chunk stands.
type flight uint8

const (
	// waiting: it is to be sent, for the first time or again.
	waiting flight = iota
	flying
	// arrived: a SACK has listed it beyond a gap.
	arrived
	// abandoned: it will not be sent again, and the client is to be told so.
	abandoned
)

type outgoing struct {
	*chunk
	flight        flight
	sends, misses int
	sent          time.Time
}

// sender sends chunks, and again if they are lost, under the congestion control of RFC 9260 section 7.
type sender struct {
	// queue has the TSNs after acked, and bytes is their cost.
	acked uint32
	queue []outgoing
	bytes int
	// sent is the last TSN that has been sent. Chunks are first sent in order.
	sent uint32

	peerWindow, congestion, threshold, grown int
	// The congestion window does not change again until the TSN recovery is acknowledged.
	recovering bool
	recovery   uint32
	// rushed lets one chunk pass the congestion window, and forwardDue has abandoned ones announced.
	rushed, forwardDue bool

	roundTrip, variation time.Duration
	// started is when the timer last was, or zero if it does not run. It has since run out backoffs times.
	started  time.Time
	backoffs int
}

func newSender(next uint32) sender {
	return sender{acked: next - 1, sent: next - 1, peerWindow: window, congestion: firstWindow, threshold: 1 << 30}
}

func (s *sender) next() uint32 { return s.acked + uint32(len(s.queue)) + 1 }

func (s *sender) add(c *chunk, state flight) {
	c.Tsn = s.next()
	s.queue, s.bytes = append(s.queue, outgoing{chunk: c, flight: state}), s.bytes+cost(c)
	s.forwardDue = s.forwardDue || state == abandoned
}

// addMessage cuts a message into chunks. It takes only the stream and the SSN from the place.
func (s *sender) addMessage(at Place, protocol, flags uint32, message []byte) {
	for from := 0; from < len(message); from += maxFragment {
		to := min(from+maxFragment, len(message))
		fragment := &chunk{Flags: flags, Stream: at.Stream, Ssn: at.SSN, Protocol: protocol, Data: message[from:to]}
		if from == 0 {
			fragment.Flags |= flagBegin
		}
		if to == len(message) {
			fragment.Flags |= flagEnd
		}
		s.add(fragment, waiting)
	}
}

func (s *sender) deadline() time.Time {
	if s.started.IsZero() {
		return time.Time{}
	}
	timeout := firstTimeout
	if s.roundTrip != 0 {
		timeout = max(s.roundTrip+4*s.variation, minTimeout)
	}
	return s.started.Add(min(timeout<<min(s.backoffs, 4), max(maxTimeout, timeout)))
}

func (s *sender) measure(sample time.Duration) {
	if s.roundTrip == 0 {
		s.roundTrip, s.variation = sample, sample/2
	}
	s.variation += ((s.roundTrip - sample).Abs() - s.variation) / 4
	s.roundTrip += (sample - s.roundTrip) / 8
}

func (s *sender) flyingBytes() (bytes int) {
	for i := range s.queue {
		if o := &s.queue[i]; o.flight == flying {
			bytes += cost(o.chunk)
		}
	}
	return bytes
}

// lose has a chunk sent again, unless it is a whole lossy message.
func (s *sender) lose(o *outgoing) {
	o.flight, o.misses = waiting, 0
	if o.Flags == flagsWhole|flagUnordered {
		o.flight = abandoned
	}
}

// takeSack takes a SACK chunk's value.
func (s *sender) takeSack(now time.Time, sack []byte) error {
	if len(sack) < gapsAt || after(s.acked, be.Uint32(sack)) {
		return nil
	}
	count, full := int(be.Uint32(sack)-s.acked), s.flyingBytes()+mtu >= s.congestion
	if count > len(s.queue) {
		return errAhead
	}
	s.peerWindow, s.forwardDue = int(be.Uint32(sack[4:])), true
	if count > 0 {
		s.advance(now, count, full)
	}
	gaps := sack[gapsAt:]
	s.takeGaps(gaps[:min(4*int(be.Uint16(sack[8:])), len(gaps)&^3)])
	return nil
}

// advance takes the first chunks off the queue. Full says that they had filled the congestion window.
func (s *sender) advance(now time.Time, count int, full bool) {
	if last := s.queue[count-1]; last.sends == 1 && last.flight == flying {
		s.measure(max(now.Sub(last.sent), time.Microsecond))
	}
	bytes := 0
	for _, o := range s.queue[:count] {
		bytes += cost(o.chunk)
	}
	clear(s.queue[:count])
	s.queue, s.acked, s.bytes, s.started, s.backoffs = s.queue[count:], s.acked+uint32(count), s.bytes-bytes, now, 0
	if len(s.queue) == 0 {
		s.queue, s.started = nil, time.Time{}
	}
	s.recovering = s.recovering && after(s.recovery, s.acked)
	switch {
	case !full || s.recovering:
	case s.congestion <= s.threshold:
		s.congestion += min(bytes, 2*mtu)
	case s.grown+bytes >= s.congestion:
		s.congestion, s.grown = s.congestion+mtu, 0
	default:
		s.grown += bytes
	}
}

func (s *sender) takeGaps(gaps []byte) {
	// Only a chunk that was sent before one that has now arrived has been passed over.
	newest, sent := 0, time.Time{}
	for ; len(gaps) > 0; gaps = gaps[4:] {
		for i := max(int(be.Uint16(gaps))-1, newest); i < min(int(be.Uint16(gaps[2:])), len(s.queue)); i++ {
			o := &s.queue[i]
			if o.flight == flying && o.sent.After(sent) {
				sent = o.sent
			}
			o.flight, newest = arrived, i+1
		}
	}
	for i := range newest {
		o := &s.queue[i]
		if o.flight != flying || o.sent.After(sent) {
			continue
		}
		o.misses++
		if o.misses < maxMisses {
			continue
		}
		s.lose(o)
		s.rushed = true
		if !s.recovering {
			s.threshold = max(s.congestion/2, lossWindow)
			s.congestion, s.recovering, s.recovery = s.threshold, true, s.queue[newest-1].Tsn
		}
	}
}

func (s *sender) timeOut() {
	for i := range s.queue {
		// A client may drop what it has reported beyond a gap, which shows once that comes first.
		if o := &s.queue[i]; o.flight == flying || i == 0 && o.flight == arrived {
			s.lose(o)
		}
	}
	s.threshold, s.congestion = max(s.congestion/2, lossWindow), mtu
	s.started, s.backoffs, s.recovering, s.forwardDue = time.Time{}, s.backoffs+1, false, true
}

// transmit sends what the windows allow. Skipped lists streams and SSNs for a FORWARD TSN.
func (s *sender) transmit(now time.Time, skipped []byte, out *packer) {
	if !s.started.IsZero() && !now.Before(s.deadline()) {
		s.timeOut()
	}
	given := 0
	for given < len(s.queue) && s.queue[given].flight == abandoned {
		given++
	}
	if given > 0 && s.forwardDue {
		out.add(typeForward, 0, words(s.acked+uint32(given)), skipped)
	}
	s.forwardDue = false
	flown := s.flyingBytes()
	for i := range s.queue {
		o := &s.queue[i]
		if o.flight != waiting {
			continue
		}
		then := flown + cost(o.chunk)
		if flown > 0 && (then > s.congestion && !s.rushed || o.sends == 0 && then > s.peerWindow) {
			break
		}
		out.add(typeData, byte(o.Flags), words(o.Tsn, o.Stream<<16|o.Ssn, o.Protocol), o.Data)
		if o.sends == 0 {
			s.sent = o.Tsn
		}
		o.flight, o.sends, o.sent, flown, s.rushed = flying, o.sends+1, now, then, false
	}
	s.rushed = false
	if s.started.IsZero() && len(s.queue) > 0 {
		s.started = now
	}
}
