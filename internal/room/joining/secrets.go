package joining

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternwork/lantern/internal/slice"
)

// HashSecret is what the log keeps of a resume secret.
func HashSecret(secret []byte) []byte {
	hash := sha256.Sum256(secret)
	return hash[:]
}

// HashStart is the short form of a hash, which long lists keep.
func HashStart(hash []byte) uint64 {
	var start [8]byte
	copy(start[:], hash)
	return binary.BigEndian.Uint64(start[:])
}

// Spent reports whether a secret is that of one of the last to leave.
func (e *Entrance) Spent(secret []byte) bool {
	return slices.Contains(e.spent, HashStart(HashSecret(secret)))
}

// ApplySpent notes that the participant who had a secret has left.
func (e *Entrance) ApplySpent(secretHash []byte) {
	e.spent = slice.Newest(append(e.spent, HashStart(secretHash)), rememberedDepartures)
}
