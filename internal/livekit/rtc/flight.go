package rtc

import (
	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// A successor can read her packets from the feed again, but it must know their TSNs to finish sending them. Each datagram
// says those to the room's owner, and each token to the client. journal/bugs/2660-a-skip-releases-a-later-packet.md has the reasons.

// maxRuns keeps a description within some hundreds of bytes. No lossy packet is sent that would add to so many.
const maxRuns = 255

// flight has the places of the reliable packets that the client has yet to acknowledge.
type flight struct {
	packets []placed
	// owed counts the last of them that a crashed gateway had on their way, and that this one has yet to repeat.
	owed int
	// described is nil if it is out of date.
	described *livekitpb.Flight
}

type placed struct {
	*packet
	at, end datachannel.Place
}

// place returns a packet with the place that follows it.
func place(p *packet, at datachannel.Place) placed {
	end := at
	for _, message := range p.messages() {
		end = end.After(message)
	}
	return placed{p, at, end}
}

func (f *flight) add(p placed) { f.packets, f.described = append(f.packets, p), nil }

func (f *flight) forgetThrough(position uint64) {
	for len(f.packets) > 0 && f.packets[0].position <= position {
		f.packets[0], f.packets, f.described = placed{}, f.packets[1:], nil
	}
}

// nextOwed returns the packet to repeat next, and counts that as done.
func (f *flight) nextOwed() placed {
	f.owed--
	return f.packets[len(f.packets)-1-f.owed]
}

func (f *flight) crowded() bool { return len(f.describe().GetRuns()) >= maxRuns }

// describe returns nil for no packets. It leaves out those on a channel that the client has opened in the place of the first one's.
func (f *flight) describe() *livekitpb.Flight {
	if f.described != nil || len(f.packets) == 0 {
		return f.described
	}
	first := f.packets[0]
	d, next := &livekitpb.Flight{First: first.position, Tsn: first.at.TSN, Stream: first.at.Stream, Ssn: first.at.SSN, Runs: []uint32{0}}, first.at
	for _, p := range f.packets {
		if p.at.Stream != next.Stream || p.at.SSN != next.SSN {
			break
		}
		if others := p.at.TSN - next.TSN; others > 0 {
			d.Runs = append(d.Runs, others, 0)
		}
		d.Runs[len(d.Runs)-1]++
		d.Checksum, next = d.Checksum+p.checksum, p.end
	}
	f.described = d
	return d
}

// flightOf finds the places of the first of some packets. It returns none unless those are just the ones that have been described.
// If the description is unbroken, it also places those that follow, through some position.
func flightOf(d *livekitpb.Flight, packets []*packet, through uint64) flight {
	if len(packets) == 0 || d == nil || d.Runs != nil && packets[0].position != d.First {
		return flight{}
	}
	var f flight
	at, checksum := datachannel.Place{TSN: d.Tsn, Stream: d.Stream, SSN: d.Ssn}, uint32(0)
	takeNext := func() {
		next := place(packets[0], at)
		f.add(next)
		packets, at, checksum = packets[1:], next.end, checksum+next.checksum
	}
	for i, count := range d.Runs {
		if i%2 == 1 {
			at.TSN += count
			continue
		}
		for range min(int(count), len(packets)) {
			takeNext()
		}
	}
	if checksum != d.Checksum {
		return flight{}
	}
	for d.Unbroken && len(packets) > 0 && packets[0].position <= through {
		takeNext()
	}
	return f
}

// inherit takes a predecessor's description of its flight, and reports whether that fits the packets which the feed has brought. Through is as for flightOf.
func (ds *deliveries) inherit(d *livekitpb.Flight, through uint64) bool {
	if f := flightOf(d, ds.sentPackets(), 0); f.packets != nil {
		ds.flight = f
		return true
	}
	f := flightOf(d, ds.held, through)
	if f.packets == nil || !ds.to.channels.ExpectRepeats(f.packets[0].at, f.packets[len(f.packets)-1].end) {
		return false
	}
	ds.flight, ds.flight.owed = f, len(f.packets)
	return true
}

// repeat gives SCTP the first held packet, which a crashed gateway had on its way.
func (ds *deliveries) repeat() {
	p := ds.flight.nextOwed()
	at := p.at
	for _, message := range p.messages() {
		ds.to.channels.Repeat(at, message)
		at = at.After(message)
	}
	ds.markSent(p.end.Receipt())
}

// handedThrough returns the position after which a gateway that is handed the call must send the packets itself. No repeats are handed over.
func (ds *deliveries) handedThrough() uint64 {
	if ds.to.channels.Leaping() && len(ds.flight.packets) > 0 {
		return ds.acknowledged()
	}
	return ds.unsent()
}
