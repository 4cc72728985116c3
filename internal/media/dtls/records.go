package dtls

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// The kinds of record.
const (
	changeCipherSpec, alert, handshakeRecord = 20, 21, 22

	fatalAlert, handshakeFailure = 2, 40
)

const (
	// A record's number has its epoch in the top two of these bytes.
	numberSize, epochShift = 8, 48
	// maxMessage holds a chain of RSA certificates, and window is more than any flight's messages.
	maxMessage, window = 16 << 10, 8
	// maxSealed bounds the sealed records that one process sends, and those that wait for their keys.
	maxSealed = 64
	// recordsPerMove is more than one process sends in a handshake.
	recordsPerMove = 1 << 12
)

// recordCipher protects the records of epoch 1 in one direction (RFC 5288).
type recordCipher struct {
	aead cipher.AEAD
	salt []byte
}

func newRecordCipher(keyAndSalt []byte) *recordCipher {
	block, _ := aes.NewCipher(keyAndSalt[:keySize]) // Neither can fail with a key of this size.
	aead, _ := cipher.NewGCM(block)
	return &recordCipher{aead, keyAndSalt[keySize:]}
}

func associatedData(number uint64, length int) []byte {
	b := append(binary.BigEndian.AppendUint64(nil, number), handshakeRecord)
	return binary.BigEndian.AppendUint32(b, version<<16|uint32(length))
}

func (c *recordCipher) seal(number uint64, plain []byte) []byte {
	explicit := binary.BigEndian.AppendUint64(nil, number)
	return c.aead.Seal(explicit, slices.Concat(c.salt, explicit), plain, associatedData(number, len(plain)))
}

// open returns nil for a record that is not authentic.
func (c *recordCipher) open(r sealedRecord) []byte {
	length := len(r.contents) - numberSize - c.aead.Overhead()
	if length < 0 {
		return nil
	}
	plain, _ := c.aead.Open(nil, slices.Concat(c.salt, r.contents[:numberSize]), r.contents[numberSize:], associatedData(r.number, length))
	return plain
}

// outbound numbers this end's messages and records.
type outbound struct {
	flight []message
	sent   uint16
	// clear and sealed number the next record of each epoch. Sealed ones stay below sealedLimit.
	clear, sealed, sealedLimit uint64
	cipher                     *recordCipher
}

// newOutbound numbers its records above those of the earlier processes.
func newOutbound(moves uint64) outbound {
	return outbound{clear: moves * recordsPerMove, sealed: moves * maxSealed, sealedLimit: (moves + 1) * maxSealed}
}

func appendRecord(b []byte, kind byte, number uint64, contents ...byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(append(b, kind), version), number)
	return append(binary.BigEndian.AppendUint16(b, uint16(len(contents))), contents...)
}

// datagram gives the flight's records new numbers each time, or the peer would take them for replays. Any flight fits in 1,200 bytes.
func (o *outbound) datagram() (b []byte) {
	for _, m := range o.flight {
		if m.sealed {
			// Once the numbers run out, the last protects the same message again.
			number := 1<<epochShift | min(o.sealed, o.sealedLimit-1)
			b = appendRecord(b, changeCipherSpec, o.clear, 1)
			b = appendRecord(b, handshakeRecord, number, o.cipher.seal(number, m.appendTo(nil))...)
			o.sealed++
		} else {
			b = appendRecord(b, handshakeRecord, o.clear, m.appendTo(nil)...)
		}
		o.clear++
	}
	return b
}

type sealedRecord struct {
	number   uint64
	contents []byte
}

// inbound puts the peer's messages together, and in order.
type inbound struct {
	// taken counts those that have been passed on, and partial has the next ones by their numbers modulo window.
	taken   int
	partial [window]*partialMessage
	// newest is the highest number of a record in epoch 0.
	newest uint64
	// cipher is nil until the keys are known. Sealed records wait for that.
	cipher  *recordCipher
	waiting []sealedRecord
}

type partialMessage struct {
	message
	had     []bool
	missing int
}

// add takes a datagram's records, and reports whether they repeat the end of the message with some number.
// A copy that the network has made is no repeat, and has no new record number.
// A ChangeCipherSpec says nothing that the order of messages does not.
func (in *inbound) add(datagram cryptobyte.String, answered int) (repeated bool, err error) {
	var kind uint8
	var number uint64
	var contents cryptobyte.String
	for datagram.ReadUint8(&kind) && datagram.Skip(2) && datagram.ReadUint64(&number) && datagram.ReadUint16LengthPrefixed(&contents) {
		switch epoch := number >> epochShift; {
		case kind == handshakeRecord && epoch == 0:
			again := in.addFragments(contents, false, answered)
			repeated = repeated || again && number > in.newest
			in.newest = max(in.newest, number)
		case kind == handshakeRecord && epoch == 1 && len(in.waiting) < maxSealed:
			in.waiting = append(in.waiting, sealedRecord{number, contents})
		case kind == alert && epoch == 0 && len(contents) == 2 && contents[0] == fatalAlert:
			return false, fmt.Errorf("the peer has given up, with alert %d", contents[1])
		}
	}
	return repeated, nil
}

func (in *inbound) addFragments(s cryptobyte.String, sealed bool, answered int) (repeated bool) {
	m := message{sealed: sealed}
	var length, offset uint32
	var fragment cryptobyte.String
	for s.ReadUint8((*uint8)(&m.kind)) && s.ReadUint24(&length) && s.ReadUint16(&m.number) && s.ReadUint24(&offset) && s.ReadUint24LengthPrefixed(&fragment) {
		end, ahead := int(offset)+len(fragment), int(m.number)-in.taken
		repeated = repeated || int(m.number) == answered && end == int(length)
		if ahead < 0 || ahead >= window || length > maxMessage || end > int(length) {
			continue
		}
		slot := &in.partial[m.number%window]
		if *slot == nil {
			m.body = make([]byte, length)
			*slot = &partialMessage{m, make([]bool, length), int(length)}
		}
		if p := *slot; p.kind == m.kind && p.sealed == sealed && len(p.body) == int(length) {
			p.fill(int(offset), fragment)
		}
	}
	return repeated
}

func (p *partialMessage) fill(offset int, fragment []byte) {
	for i, b := range fragment {
		if at := offset + i; !p.had[at] {
			p.body[at], p.had[at], p.missing = b, true, p.missing-1
		}
	}
}

// next returns the peer's next message, if that is whole.
func (in *inbound) next() (m message, found bool) {
	if in.cipher != nil {
		for _, r := range in.waiting {
			in.addFragments(in.cipher.open(r), true, -1)
		}
		in.waiting = nil
	}
	slot := &in.partial[in.taken%window]
	if *slot == nil || (*slot).missing > 0 {
		return m, false
	}
	m, *slot = (*slot).message, nil
	in.taken++
	return m, true
}
