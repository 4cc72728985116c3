package load

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
)

// These are Chromium's, as the recordings in testdata show them.
const (
	// pacingFactor is how many times the estimate of the uplink a pacer sends at.
	pacingFactor = 1.1
	// pacerBurst is how much it sends at once. It then waits until that would have left at its rate.
	pacerBurst = 44 * time.Millisecond
)

// longestQueue is libwebrtc's. Its pacer speeds up so that the packets in its queue wait no longer on average.
const longestQueue = 2 * time.Second

// These follow the streams of a camera's layers.
const screenStream, repairStream = 3, 4

// pacer spreads a publisher's video packets over time, as a browser's does. Its streams take turns, but repairs go first.
type pacer struct {
	send  func(datagram []byte, to netip.AddrPort, at time.Duration)
	alarm *timer

	// to is where the client sends now. A browser's pacer lies above ICE, so what waits in it follows a nomination.
	to      netip.AddrPort
	link    link
	rate    int
	waiting int // Packets, in all streams.
	turn    int
	streams [repairStream + 1]pacedStream
	// writing is the stream whose frame the client is sending now, or nil.
	writing *pacedStream
	// written says that the frame's last packet has come, so that the rest are parity.
	written    bool
	protection protection
}

type pacedStream struct {
	queue
	// left has, for each frame that has yet to leave, the function that is to hear of that, or nil.
	left []func(at time.Duration)
	next func(at time.Duration) // That of the frame that is being written.
}

// begin has the video packets up to the next end pass through a stream.
func (p *pacer) begin(stream, estimate int, left func(at time.Duration)) {
	p.writing, p.rate = &p.streams[stream], int(pacingFactor*float64(estimate))
	p.writing.next, p.written = left, false
}

func (p *pacer) end() { p.writing = nil }

// take sends a datagram or queues it, and reports whether it did. Only video waits.
func (p *pacer) take(datagram []byte, to netip.AddrPort, now time.Duration) bool {
	const vp8, vp8RTX, vp9, vp9RTX, red = 96, 97, 98, 99, 116
	if datagram[0]>>6 != 2 {
		return false
	}
	if to != p.to {
		p.turnTo(to)
	}
	s, payloadType := p.writing, datagram[1]&0x7f
	repair := payloadType == vp8RTX || payloadType == vp9RTX
	if repair && p.rate > 0 {
		s = &p.streams[repairStream]
	}
	video := repair || payloadType == vp8 || payloadType == vp9 || payloadType == red
	if s == nil || !video {
		return false
	}
	p.protection.count(len(datagram), repair || p.written, now)
	if endsFrame(datagram) {
		s.left, p.written = append(s.left, s.next), p.written || !repair
	}
	if p.waiting == 0 && p.link.busy-now <= pacerBurst {
		p.pass(s, datagram, p.rate, now)
		return true
	}
	s.add(datagram, passage{lands: now}, check.Never)
	p.waiting++
	if p.waiting == 1 {
		p.alarm.set(p.link.busy)
	}
	return true
}

// turnTo has the packet that has waited longest reach a new worker first. The client numbers its packets
// before this pacer and a browser after its own, and a worker takes numbers from before the first for replays.
func (p *pacer) turnTo(to netip.AddrPort) {
	p.to = to
	var oldest []byte
	for i := range p.streams {
		if waiting := p.streams[i].flights; len(waiting) > 0 && (oldest == nil || int16(sequenceOf(waiting[0].bytes())-sequenceOf(oldest)) < 0) {
			oldest, p.turn = waiting[0].bytes(), i+len(p.streams)-1
		}
	}
}

// sequenceOf returns a packet's transport-wide number. The client puts that extension first.
func sequenceOf(packet []byte) uint16 { return binary.BigEndian.Uint16(packet[17:]) }

func (p *pacer) holds(sequence uint16) bool {
	for i := range p.streams {
		flights := p.streams[i].flights
		for f := range flights {
			if sequenceOf(flights[f].bytes()) == sequence {
				return true
			}
		}
	}
	return false
}

func endsFrame(packet []byte) bool { return packet[1]&0x80 != 0 }

func (p *pacer) pass(s *pacedStream, datagram []byte, rate int, now time.Duration) {
	p.link.send(len(datagram), now, rate, check.Never)
	p.send(datagram, p.to, now)
	if endsFrame(datagram) {
		s.leave(1, now)
	}
}

// leave reports that the stream's oldest frames have left.
func (s *pacedStream) leave(frames int, now time.Duration) {
	for _, left := range s.left[:frames] {
		if left != nil {
			left(now)
		}
	}
	s.left = append(s.left[:0], s.left[frames:]...)
}

// release sends the bursts whose time has come.
func (p *pacer) release(now time.Duration) {
	for p.waiting > 0 && p.link.busy <= now {
		rate := max(p.rate, p.drainRate(p.link.busy))
		for at := p.link.busy; p.waiting > 0 && p.link.busy-at <= pacerBurst; {
			p.turn = (p.turn + 1) % len(p.streams)
			if len(p.streams[repairStream].flights) > 0 {
				p.turn = repairStream
			}
			if s := &p.streams[p.turn]; len(s.flights) > 0 {
				p.waiting--
				p.pass(s, s.flights[0].bytes(), rate, at)
				s.drop(1)
			}
		}
	}
	if p.waiting > 0 {
		p.alarm.set(p.link.busy)
	}
}

// drainRate is the least at which the queue leaves within longestQueue. It must not be empty.
func (p *pacer) drainRate(now time.Duration) int {
	var bytes int
	var waited time.Duration
	for i := range p.streams {
		for _, f := range p.streams[i].flights {
			bytes, waited = bytes+f.size+udpOverhead, waited+now-f.lands
		}
	}
	return int(float64(8*bytes) / max(longestQueue-waited/time.Duration(p.waiting), time.Millisecond).Seconds())
}

// discard empties a stream. What it held counts as having left, and is lost.
func (p *pacer) discard(stream int, now time.Duration) {
	s := &p.streams[stream]
	p.waiting -= len(s.flights)
	s.drop(len(s.flights))
	s.leave(len(s.left), now)
}

// abandon is for a socket that is closed.
func (p *pacer) abandon(now time.Duration) {
	for stream := range p.streams {
		p.discard(stream, now)
	}
}
