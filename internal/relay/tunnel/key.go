package tunnel

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"iter"

	"golang.org/x/crypto/chacha20poly1305"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// sealedAt is where an announcement's ciphertext begins. Its nonce is long enough for all workers to draw at random.
const sealedAt = 1 + chacha20poly1305.NonceSizeX

// maxAnnouncement is the size of the largest whose datagram fits in IPv6's smallest MTU, behind the headers of IP and UDP.
const maxAnnouncement = 1280 - 48 - sealedAt - chacha20poly1305.Overhead

// Pack splits flows into runs that each fit in one announcement.
func Pack(flows []*clusterpb.Flow) iter.Seq[[]*clusterpb.Flow] {
	return func(yield func([]*clusterpb.Flow) bool) {
		first, filled := 0, 0
		for i := range flows {
			size := proto.Size(&clusterpb.Announcement{Flows: flows[i : i+1]})
			filled += size
			if filled <= maxAnnouncement || i == first {
				continue
			}
			if !yield(flows[first:i]) {
				return
			}
			first, filled = i, size
		}
		if first < len(flows) {
			yield(flows[first:])
		}
	}
}

// Key seals and opens announcements. It is safe for concurrent use.
type Key struct{ secrets func() [][]byte }

// NewKey returns the key for a secret that workers and relays share.
func NewKey(secret []byte) Key { return ChangingKey(func() [][]byte { return [][]byte{secret} }) }

// ChangingKey returns a key that asks for its secrets at each use. It seals with the first, and opens with any.
func ChangingKey(secrets func() [][]byte) Key { return Key{secrets} }

func derive(secret []byte) cipher.AEAD {
	sum := sha256.Sum256(append([]byte("lantern relay announcements\x00"), secret...))
	aead, _ := chacha20poly1305.NewX(sum[:]) // Only a wrong key size can fail.
	return aead
}

// Seal returns an announcement's datagram.
func (k Key) Seal(a *clusterpb.Announcement) []byte {
	plain, err := proto.Marshal(a)
	if err != nil {
		panic(err) // Its strings are addresses and ICE credentials that the worker made.
	}
	datagram := make([]byte, sealedAt, sealedAt+len(plain)+chacha20poly1305.Overhead)
	datagram[0] = announcementKind
	rand.Read(datagram[1:])
	return derive(k.secrets()[0]).Seal(datagram, datagram[1:], plain, nil)
}

// Open reverses Seal. It returns nil for anything that this key did not seal.
func (k Key) Open(datagram []byte) *clusterpb.Announcement {
	if len(datagram) < sealedAt || datagram[0] != announcementKind {
		return nil
	}
	for _, secret := range k.secrets() {
		a := new(clusterpb.Announcement)
		if plain, err := derive(secret).Open(nil, datagram[1:sealedAt], datagram[sealedAt:], nil); err == nil && proto.Unmarshal(plain, a) == nil {
			return a
		}
	}
	return nil
}
