package datachannel

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

// The chunk types of RFC 9260 section 3.2, RFC 6525 and RFC 3758.
const (
	typeData, typeInit, typeInitAck, typeSack  = 0, 1, 2, 3
	typeHeartbeat, typeHeartbeatAck, typeAbort = 4, 5, 6
	typeShutdown, typeCookie, typeCookieAck    = 7, 10, 11
	typeReconfig, typeForward                  = 130, 192
)

// The parameter types of the same.
const (
	paramHeartbeat, paramCookie, paramReset, paramResetResult = 1, 7, 13, 16
	paramExtensions, paramForward                             = 0x8008, 0xc000
)

// The flags of a DATA chunk.
const (
	flagEnd, flagBegin, flagUnordered = 1, 2, 4
	flagsWhole                        = flagBegin | flagEnd
)

const (
	// port is that of both ends, which is all that browsers take.
	port = 5000
	// These are in bytes. A packet of mtu leaves room in 1,200 for its DTLS record.
	mtu, commonHeader, chunkHeader, dataHeader = 1160, 12, 4, 12
	maxFragment                                = mtu - commonHeader - chunkHeader - dataHeader
)

// MaxWhole is the size of the largest message that takes one TSN.
const MaxWhole = maxFragment

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// chunk is a DATA chunk.
type chunk = livekitpb.Association_Chunk

// after compares TSNs, which wrap around.
func after(a, b uint32) bool { return int32(a-b) > 0 }

// items yields the type and value of each chunk or parameter. A chunk's type is in the upper byte, and its flags in the lower.
func items(b []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(b) >= chunkHeader {
			size := int(be.Uint16(b[2:]))
			if size < chunkHeader || size > len(b) || !yield(be.Uint16(b), b[chunkHeader:size]) {
				return
			}
			b = b[min((size+3)&^3, len(b)):]
		}
	}
}

// appendItem appends a chunk or a parameter, after the padding of the one before.
func appendItem(b []byte, kind uint16, parts ...[]byte) []byte {
	b = pad(b)
	start := len(b)
	b = be.AppendUint32(b, uint32(kind)<<16)
	for _, part := range parts {
		b = append(b, part...)
	}
	be.PutUint16(b[start+2:], uint16(len(b)-start))
	return b
}

func pad(b []byte) []byte { return append(b, make([]byte, -len(b)&3)...) }

func words(values ...uint32) (b []byte) {
	for _, value := range values {
		b = be.AppendUint32(b, value)
	}
	return b
}

// packer bundles chunks into packets.
type packer struct {
	tag    uint32
	write  func(packet []byte)
	packet []byte
}

func (p *packer) add(kind, flags byte, head, tail []byte) {
	if len(p.packet)+chunkHeader+len(head)+len(tail) > mtu {
		p.flush()
	}
	if p.packet == nil {
		p.packet = words(port<<16|port, p.tag, 0)
	}
	p.packet = pad(appendItem(p.packet, uint16(kind)<<8|uint16(flags), head, tail))
}

func (p *packer) flush() {
	if p.packet != nil {
		binary.LittleEndian.PutUint32(p.packet[8:], crc32.Checksum(p.packet, castagnoli))
		p.write(p.packet)
		p.packet = nil
	}
}
