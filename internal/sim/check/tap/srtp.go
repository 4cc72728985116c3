package tap

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// This file authenticates SRTP_AEAD_AES_128_GCM (RFC 7714) by itself, so that
// the checker shares no idea of an index with the worker or the client.

const (
	rtpHeaderSize  = 12
	rtcpHeaderSize = 8
	tagSize        = 16
	saltSize       = 12
)

// Labels of the session keys (RFC 3711, section 4.3.2). A salt's is its key's plus 2.
const (
	rtpLabel  = 0
	rtcpLabel = 3
)

// seal is the session key and salt of one direction of SRTP or SRTCP.
type seal struct {
	aead  cipher.AEAD
	salt  [saltSize]byte
	nonce [saltSize]byte
}

func newSeal(masterKey, masterSalt []byte, label byte) (seal, error) {
	master, err := aes.NewCipher(masterKey)
	if err != nil {
		return seal{}, err
	}
	derive := func(label byte) []byte {
		block := make([]byte, aes.BlockSize)
		copy(block, masterSalt)
		block[7] ^= label
		master.Encrypt(block, block)
		return block
	}
	session, err := aes.NewCipher(derive(label))
	if err != nil {
		return seal{}, err
	}
	aead, err := cipher.NewGCM(session)
	return seal{aead: aead, salt: [saltSize]byte(derive(label + 2))}, err
}

// open decrypts into scratch, if an SSRC and index protected the sealed bytes.
func (s *seal) open(ssrc uint32, index uint64, sealed, header, scratch []byte) (plain []byte, ok bool) {
	binary.BigEndian.PutUint32(s.nonce[:], ssrc>>16^binary.BigEndian.Uint32(s.salt[:]))
	binary.BigEndian.PutUint64(s.nonce[4:], (uint64(ssrc)<<48|index)^binary.BigEndian.Uint64(s.salt[4:]))
	plain, err := s.aead.Open(scratch[:0], s.nonce[:], sealed, header)
	return plain, err == nil
}

// Protected reports whether a datagram looks like SRTP or SRTCP, by RFC 7983.
func Protected(d []byte) bool { return len(d) >= rtpHeaderSize+tagSize && d[0]>>6 == 2 }

// isSRTCP tells SRTCP from SRTP, by RFC 5761.
func isSRTCP(d []byte) bool { return d[1] >= 192 && d[1] <= 223 }

// rtpHeaderLength is how much of an SRTP packet is in the clear, or 0 if it is malformed.
func rtpHeaderLength(d []byte) int {
	n := rtpHeaderSize + 4*int(d[0]&0x0f)
	if extended := d[0]&0x10 != 0; extended && n+4 <= len(d) {
		n += 4 + 4*int(binary.BigEndian.Uint16(d[n+2:]))
	}
	if n+tagSize > len(d) {
		return 0
	}
	return n
}
