// Package tunnel is the protocol between workers and relays. It has three kinds of UDP datagram,
// and their first bytes are ones that RFC 7983 leaves free.
//
// An announcement goes from a worker to a relay, sealed under a secret that they share:
//
//	0xF1 | nonce (24) | clusterpb.Announcement, encrypted | tag (16)
//
// The second kind carries what a client sends or is sent, unchanged:
//
//	0xF0 | flow id (8) | 1 for a stream, else 0 | client's IP (16) | its port (2) | packet
//
// A flow's id is known only from its announcements, so it shows who sent the datagram, and under
// which epoch. With no packet, the datagram is a relay's answer to an announcement: that it has
// the client whom a new owner seeks, or with no client either, that a later owner has the flow.
// From a worker it is a ping, which a relay returns if it would pass that worker's packets to that client.
// Of a client's packet that is too large for the tunnel, only the first StubSize bytes are carried.
//
// A search goes from a worker to the pool's public address, and so to whichever relay has that now:
//
//	0xF2 | transport (16) | the start of the SHA-256 of the flow id (8)
//
// The relay takes it for a ping of that flow's, and answers the flow's owner. It may cross the internet, and so hides the id.
package tunnel

import (
	"encoding/binary"
	"net/netip"
	"time"
)

const (
	packetKind, announcementKind, searchKind = 0xF0, 0xF1, 0xF2

	clientSize = 1 + 16 + 2
	// HeaderSize is what the tunnel adds to a packet.
	HeaderSize = 1 + 8 + clientSize
	// StubSize is that of an RTP header. No whole packet is so short.
	StubSize = 12

	// Interval is the longest time between two announcements of a flow.
	Interval = 250 * time.Millisecond
)

// Client is a client's socket or connection, as a relay sees it.
type Client struct {
	Address netip.AddrPort
	// Stream says that it is a connection, by ICE-TCP or TURN, which only one relay can serve.
	Stream bool
}

// Append encodes the client.
func (c Client) Append(b []byte) []byte {
	stream, ip := byte(0), c.Address.Addr().As16()
	if c.Stream {
		stream = 1
	}
	return binary.BigEndian.AppendUint16(append(append(b, stream), ip[:]...), c.Address.Port())
}

// ParseClient reverses Client.Append.
func ParseClient(b []byte) (Client, bool) {
	if len(b) != clientSize || b[0] > 1 {
		return Client{}, false
	}
	ip := netip.AddrFrom16([16]byte(b[1:])).Unmap()
	return Client{netip.AddrPortFrom(ip, binary.BigEndian.Uint16(b[17:])), b[0] == 1}, true
}

// Header says whose a packet is.
type Header struct {
	Flow   uint64
	Client Client
}

// Superseded reports whether the header is a relay's word that a later epoch has the flow.
func (h Header) Superseded() bool { return h.Client.Address.Port() == 0 }

// Append encodes the header.
func (h Header) Append(b []byte) []byte {
	return h.Client.Append(binary.BigEndian.AppendUint64(append(b, packetKind), h.Flow))
}

// Parse splits a datagram that carries a packet.
func Parse(datagram []byte) (h Header, packet []byte, ok bool) {
	if len(datagram) < HeaderSize || datagram[0] != packetKind {
		return Header{}, nil, false
	}
	client, ok := ParseClient(datagram[9:HeaderSize])
	return Header{binary.BigEndian.Uint64(datagram[1:]), client}, datagram[HeaderSize:], ok
}
