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

// These follow the streams of a camera's layers.
const screenStream, repairStream = 3, 4

// pacer spreads a publisher's video packets over time, as a browser's does. Its streams take turns, but repairs go first.
type pacer struct {
	send  func(datagram []byte, to netip.AddrPort, at time.Duration)
	alarm *timer

	link    link
	rate    int
	waiting int // Packets, in all streams.
	turn    int
	streams [repairStream + 1]pacedStream
	// writing is the stream whose frame the client is sending now, or nil.
	writing *pacedStream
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
	p.writing.next = left
}

func (p *pacer) end() { p.writing = nil }

// take sends a datagram or queues it, and reports whether it did. Only video waits.
func (p *pacer) take(datagram []byte, to netip.AddrPort, now time.Duration) bool {
	const vp8, rtx = 96, 97
	s, payloadType := p.writing, datagram[1]&0x7f
	if payloadType == rtx && p.rate > 0 {
		s = &p.streams[repairStream]
	}
	if s == nil || datagram[0]>>6 != 2 || payloadType != vp8 && payloadType != rtx {
		return false
	}
	if endsFrame(datagram) {
		s.left = append(s.left, s.next)
	}
	if p.waiting == 0 && p.link.busy-now <= pacerBurst {
		p.pass(s, datagram, to, now)
		return true
	}
	s.add(datagram, passage{peer: to, lands: now}, check.Never)
	if p.waiting++; p.waiting == 1 {
		p.alarm.set(p.link.busy)
	}
	return true
}

func (p *pacer) holds(sequence uint16) bool {
	const sequenceAt = 17 // The client puts that extension first.
	for i := range p.streams {
		flights := p.streams[i].flights
		for f := range flights {
			if binary.BigEndian.Uint16(flights[f].bytes()[sequenceAt:]) == sequence {
				return true
			}
		}
	}
	return false
}

func endsFrame(packet []byte) bool { return packet[1]&0x80 != 0 }

func (p *pacer) pass(s *pacedStream, datagram []byte, to netip.AddrPort, now time.Duration) {
	p.link.send(len(datagram), now, p.rate, check.Never)
	if p.send(datagram, to, now); endsFrame(datagram) {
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
		for at := p.link.busy; p.waiting > 0 && p.link.busy-at <= pacerBurst; {
			if p.turn = (p.turn + 1) % len(p.streams); len(p.streams[repairStream].flights) > 0 {
				p.turn = repairStream
			}
			if s := &p.streams[p.turn]; len(s.flights) > 0 {
				p.waiting--
				p.pass(s, s.flights[0].bytes(), s.flights[0].peer, at)
				s.drop(1)
			}
		}
	}
	if p.waiting > 0 {
		p.alarm.set(p.link.busy)
	}
}

// abandon is for a socket that is closed. What it still held counts as having left, and is lost.
func (p *pacer) abandon(now time.Duration) {
	for i := range p.streams {
		p.streams[i].leave(len(p.streams[i].left), now)
	}
}
