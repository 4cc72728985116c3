package tunnel

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternwork/lantern/internal/media/ice"
)

// Search looks for the relay that a transport's client would reach.
type Search struct {
	Transport ice.ID
	digest    [8]byte
}

// NewSearch returns that for a flow.
func NewSearch(transport ice.ID, flow uint64) Search {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, flow))
	return Search{transport, [8]byte(sum[:])}
}

// Append encodes the search.
func (s Search) Append(b []byte) []byte {
	return append(append(append(b, searchKind), s.Transport[:]...), s.digest[:]...)
}

// ParseSearch reverses Search.Append.
func ParseSearch(datagram []byte) (s Search, ok bool) {
	if len(datagram) != 1+len(s.Transport)+len(s.digest) || datagram[0] != searchKind {
		return Search{}, false
	}
	return Search{ice.ID(datagram[1:]), [8]byte(datagram[1+len(s.Transport):])}, true
}
