package judge

import (
	"bytes"

	"github.com/lanternwork/lantern/audit/record"
)

const (
	// largestDatagram fits an MTU of 1,500 over IPv6.
	largestDatagram = 1452
	// mostRollovers bounds the search for the true index of a packet that a stock receiver cannot place.
	mostRollovers = 256
	dtlsAlert     = 21
)

// direction is one master key: all that the client, or all that any worker, sent on one transport.
type direction struct {
	rtp, rtcp suite
	inbound   bool
	// used holds the authentication tag of the packet that each index protected.
	used    map[use][]byte
	highest map[uint32]uint64
	// streams and reports are kept for what the client received.
	streams map[uint32]*stream
	reports map[uint32]report
	// transportWide holds the transport-wide sequence numbers.
	transportWide counter
}

type use struct {
	rtcp  bool
	ssrc  uint32
	index uint64
}

// report is the newest sender report of a stream.
type report struct{ index, ntp uint64 }

// receiver goes through one person's datagrams and deliveries, in order.
type receiver struct {
	*trial
	s                 *session
	inbound, outbound []*direction
	// newest is the highest epoch on any packet so far.
	newest    uint64
	handshake handshake
	gate
	viewer
	// protected has the packets that parity may cover.
	protected map[packetID][]byte
	tally     map[string]int
}

func (t *trial) checkMedia(s *session) {
	r := &receiver{trial: t, s: s, gate: newGate(), viewer: newViewer(), protected: map[packetID][]byte{}, tally: map[string]int{}}
	for _, keys := range s.keys {
		r.outbound = append(r.outbound, newDirection(keys, false))
		r.inbound = append(r.inbound, newDirection(keys[keySize+saltSize:], true))
	}
	r.readFeeds()
	for e := range s.Tape.All() {
		switch e.Kind {
		case record.DatagramIn:
			r.datagram(e, r.inbound)
		case record.DatagramOut:
			r.handshake.sent(e.Data)
			r.datagram(e, r.outbound)
		case record.Keys:
			for _, early := range r.handshake.end() {
				r.failToOpen(early)
			}
		case record.GotFrame:
			r.admit(e)
			r.frame(e)
		case record.GotPacket, record.GotControl, record.GotEvent:
			r.admit(e)
		}
	}
	for _, d := range r.inbound {
		r.checkStreams(d)
	}
	r.checkPlayed()
	r.checkRoutes()
	r.checkGaps()
	r.checkDrainedFrames()
	for what, n := range r.tally {
		t.count(what, n)
	}
}

func newDirection(master []byte, inbound bool) *direction {
	return &direction{
		rtp: derive(master, 0), rtcp: derive(master, 3), inbound: inbound,
		used: map[use][]byte{}, highest: map[uint32]uint64{}, streams: map[uint32]*stream{}, reports: map[uint32]report{},
	}
}

// datagram sorts by the first bytes (RFC 7983 and RFC 5761).
func (r *receiver) datagram(e record.Entry, keys []*direction) {
	r.tally["datagrams"]++
	d := e.Data
	if len(d) > largestDatagram || len(d) < 2 || e.Kind == record.DatagramIn && d[0] == dtlsAlert {
		r.fail(Media, e.At, "%v: a datagram of %d bytes starts with %x", r.s, len(d), d[:min(len(d), 2)])
		return
	}
	if d[0]>>6 != 2 {
		return
	}
	var opened bool
	if d[1] >= 192 && d[1] <= 223 {
		opened = r.control(e, keys)
	} else if p, ok := parseRTP(d); ok {
		opened = r.media(e, p, keys)
	}
	switch {
	case opened:
	case e.Kind == record.DatagramIn && r.handshake.excuses(e):
		r.tally["packets for an unfinished handshake"]++
	default:
		r.failToOpen(e)
	}
}

func (r *receiver) failToOpen(e record.Entry) {
	r.fail(Media, e.At, "%v: no key of its own opens %x", r.s, e.Data[:min(len(e.Data), 24)])
}

// media opens a packet at the index that a stock receiver would try, or failing that at its true one.
func (r *receiver) media(e record.Entry, p packet, keys []*direction) bool {
	for attempt := range uint64(1 + mostRollovers) {
		for _, d := range keys {
			index := estimate(d.highest[p.ssrc], p.sequence)
			if attempt > 0 {
				index = (attempt-1)<<16 | uint64(p.sequence)
			}
			payload, ok := d.rtp.openRTP(p, index)
			if !ok {
				continue
			}
			r.spend(d, use{false, p.ssrc, index}, e)
			if attempt == 0 || !d.inbound {
				d.highest[p.ssrc] = max(d.highest[p.ssrc], index)
			}
			if d.inbound {
				r.receive(d, e.At, p, index, payload, attempt == 0)
			} else if r.isParity(p, payload) {
				r.tally["parity packets from clients"]++
			}
			return true
		}
	}
	return false
}

func (r *receiver) control(e record.Entry, keys []*direction) bool {
	for _, d := range keys {
		index, plain, ok := d.rtcp.openRTCP(e.Data)
		if !ok {
			continue
		}
		r.spend(d, use{true, be.Uint32(plain[4:]), index}, e)
		if !wholeCompound(plain) {
			r.fail(Media, e.At, "%v: the lengths in an RTCP packet do not add up: %x", r.s, plain)
		}
		const senderReport = 200
		for ; d.inbound && len(plain) >= 16; plain = plain[min(len(plain), 4+4*int(be.Uint16(plain[2:]))):] {
			ssrc, now := be.Uint32(plain[4:]), report{index, be.Uint64(plain[8:])}
			if last := d.reports[ssrc]; plain[1] == senderReport && index > last.index {
				if now.ntp < last.ntp {
					r.fail(Clocks, e.At, "%v: the sender reports of %d went back by %.3f ms", r.s, ssrc, float64(last.ntp-now.ntp)*1000/(1<<32))
				}
				d.reports[ssrc] = now
				r.tally["sender reports"]++
			}
		}
		return true
	}
	return false
}

// wholeCompound is the check of RFC 3550, appendix A.2, less the first packet's type, which RFC 5506 frees.
func wholeCompound(plain []byte) bool {
	at := 0
	for at+4 <= len(plain) && plain[at]>>6 == 2 {
		at += 4 + 4*int(be.Uint16(plain[at+2:]))
	}
	return at == len(plain)
}

// spend is P4. A client may send the very same datagram to two workers, which gives nothing away. A worker may not.
func (r *receiver) spend(d *direction, u use, e record.Entry) {
	r.tally["indexes"]++
	tag := e.Data[len(e.Data)-tagSize:]
	if earlier := d.used[u]; earlier != nil && (d.inbound || !bytes.Equal(earlier, tag)) {
		r.fail(Index, e.At, "%v: %+v was used twice (by a worker: %v; for the same bytes: %v)", r.s, u, d.inbound, bytes.Equal(earlier, tag))
	}
	d.used[u] = tag
}
