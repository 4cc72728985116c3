package feedback

import "time"

// Transport-wide feedback gives each sequence number a symbol, packs the symbols in chunks, and
// follows them with one time delta for each packet that arrived.
const (
	absent     = 0
	smallDelta = 1 // one unsigned byte
	largeDelta = 2 // two bytes, signed

	deltaUnit     = 250 * time.Microsecond
	referenceUnit = 256 * deltaUnit
)

// chunk is a run of one symbol, or a vector of 14 one-bit or 7 two-bit symbols.
type chunk uint16

const (
	vectorBit    = 0x8000
	twoBitVector = 0xc000
	twoBitLength = 7
)

func (c chunk) isRun() bool { return c&vectorBit == 0 }

func (c chunk) length() int {
	switch {
	case c.isRun():
		return int(c & 0x1fff)
	case c >= twoBitVector:
		return twoBitLength
	}
	return 14
}

func (c chunk) symbol(i int) byte {
	switch {
	case c.isRun():
		return byte(c >> 13)
	case c >= twoBitVector:
		return byte(c>>(12-2*i)) & 3
	}
	return byte(c>>(13-i)) & 1
}

// appendChunks packs fewer than 8,192 symbols.
func appendChunks(buf, symbols []byte) []byte {
	for len(symbols) > 0 {
		n := 1
		for n < len(symbols) && symbols[n] == symbols[0] {
			n++
		}
		c := uint16(symbols[0])<<13 | uint16(n)
		if n < twoBitLength && n < len(symbols) {
			c, n = twoBitVector, min(twoBitLength, len(symbols))
			for i, symbol := range symbols[:n] {
				c |= uint16(symbol) << (12 - 2*i)
			}
		}
		buf, symbols = be.AppendUint16(buf, c), symbols[n:]
	}
	return buf
}
