package judge

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// SRTP_AEAD_AES_128_GCM, from RFC 3711 and RFC 7714.
const (
	keySize  = 16
	saltSize = 12
	tagSize  = 16
)

var be = binary.BigEndian

// suite is one session key and salt.
type suite struct {
	cipher.AEAD
	salt []byte
}

// derive runs the key derivation of RFC 3711, section 4.3. Label 0 gives RTP's suite, and 3 RTCP's.
func derive(master []byte, label byte) suite {
	prf, _ := aes.NewCipher(master[:keySize]) // The size is right.
	expand := func(label byte) []byte {
		block := make([]byte, aes.BlockSize)
		copy(block, master[keySize:keySize+saltSize])
		block[7] ^= label
		prf.Encrypt(block, block)
		return block
	}
	block, _ := aes.NewCipher(expand(label))
	aead, _ := cipher.NewGCM(block)
	return suite{aead, expand(label + 2)[:saltSize]}
}

// nonce is that of RFC 7714, sections 8.1 and 9.1.
func (s suite) nonce(ssrc uint32, index uint64) []byte {
	nonce := make([]byte, saltSize)
	be.PutUint64(nonce[4:], index)
	be.PutUint32(nonce[2:], ssrc)
	subtle.XORBytes(nonce, nonce, s.salt)
	return nonce
}

// packet is an RTP packet (RFC 3550, section 5.1).
type packet struct {
	marker, padded  bool
	payloadType     uint32
	sequence        uint16
	timestamp, ssrc uint32
	csrcs           []byte
	extensions      []byte
	header, body    []byte
}

func parseRTP(d []byte) (p packet, ok bool) {
	if len(d) < 12+tagSize {
		return p, false
	}
	p = packet{marker: d[1]&0x80 != 0, padded: d[0]&0x20 != 0, payloadType: uint32(d[1] & 0x7f), sequence: be.Uint16(d[2:]), timestamp: be.Uint32(d[4:]), ssrc: be.Uint32(d[8:])}
	end := 12 + 4*int(d[0]&0x0f)
	if end+tagSize > len(d) {
		return p, false
	}
	p.csrcs = d[12:end]
	if d[0]&0x10 != 0 {
		start := end + 4
		end = start + 4*int(be.Uint16(d[end+2:]))
		if end+tagSize > len(d) {
			return p, false
		}
		p.extensions = d[start:end]
	}
	p.header, p.body = d[:end], d[end:]
	return p, true
}

// extension finds a one-byte header extension (RFC 8285, section 4.2).
func (p packet) extension(id uint32) []byte {
	for b := p.extensions; len(b) > 0; {
		size := 2 + int(b[0]&0x0f)
		switch {
		case b[0] == 0:
			size = 1
		case size > len(b):
			return nil
		case uint32(b[0]>>4) == id:
			return b[1:size]
		}
		b = b[size:]
	}
	return nil
}

// openRTP returns the payload, less its padding, if the packet is authentic at that index.
func (s suite) openRTP(p packet, index uint64) ([]byte, bool) {
	payload, err := s.Open(nil, s.nonce(p.ssrc, index), p.body, p.header)
	if n := len(payload); err == nil && p.padded && n > 0 {
		payload = payload[:max(0, n-int(payload[n-1]))]
	}
	return payload, err == nil
}

// openRTCP returns the index and the whole compound packet, if it is encrypted and authentic.
func (s suite) openRTCP(d []byte) (index uint64, plain []byte, ok bool) {
	end := len(d) - 4
	if end < 8+tagSize {
		return 0, nil, false
	}
	index = uint64(be.Uint32(d[end:]) &^ (1 << 31))
	plain, err := s.Open(slices.Clone(d[:8]), s.nonce(be.Uint32(d[4:]), index), d[8:end], slices.Concat(d[:8], d[end:]))
	return index, plain, err == nil
}

// estimate extends a sequence number as a stock receiver does (RFC 3711, appendix A).
func estimate(highest uint64, sequence uint16) uint64 {
	rollovers, last, next := highest>>16, int(uint16(highest)), int(sequence)
	if next-last > 1<<15 && rollovers > 0 {
		rollovers--
	} else if last-next > 1<<15 {
		rollovers++
	}
	return rollovers<<16 | uint64(sequence)
}
