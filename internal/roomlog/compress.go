package roomlog

import "github.com/klauspost/compress/s2"

// A leader sends each batch to every follower, which is most of its bytes and, at the peak, a
// quarter of its packets. S2 halves a real batch, for a tenth of the CPU that those packets cost.

// A small batch fits in one packet as it is, and a huge one would hold up the commits behind it.
const minCompressed, maxCompressed = 1 << 10, 4 << 20

func compress(batch []byte) []byte {
	if len(batch) < minCompressed || len(batch) > maxCompressed {
		return batch
	}
	packed := make([]byte, 1+s2.MaxEncodedLen(len(batch)))
	packed[0] = compressedFormat
	return packed[:1+len(s2.Encode(packed[1:], batch))]
}

// expand returns a batch as it was before compress. It may use some space, which it enlarges as needed.
func expand(batch []byte, space *[]byte) ([]byte, error) {
	if len(batch) == 0 || batch[0] != compressedFormat {
		return batch, nil
	}
	if size, err := s2.DecodedLen(batch[1:]); err != nil || size > maxCompressed {
		return nil, errDamaged
	}
	expanded, err := s2.Decode(*space, batch[1:])
	if err != nil {
		return nil, errDamaged
	}
	*space = expanded
	return expanded, nil
}

// expandedSize returns how long expand's result is, or anything if the batch is damaged.
func expandedSize(batch []byte) int {
	if len(batch) == 0 || batch[0] != compressedFormat {
		return len(batch)
	}
	size, _ := s2.DecodedLen(batch[1:])
	return size
}
