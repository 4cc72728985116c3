package owner

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/logpb"
)

// SealContext ties sealed keys to their place, so that they open nowhere else.
func SealContext(room string, participant uint32) []byte {
	return append(binary.BigEndian.AppendUint32(nil, participant), room...)
}

// keyring opens the SRTP keys in a room's log. A preparation also derives their ciphers,
// which cannot send: that takes index blocks, and only a claim brings those.
type keyring struct {
	room    string
	sealer  replica.Sealer
	derived map[uint32]derivedKeys
}

type derivedKeys struct {
	sealed  []byte
	ciphers *index.Ciphers
}

// derive keeps the ciphers of just these members.
func (k *keyring) derive(members []*logpb.Member) {
	lacking := func(m *logpb.Member) bool { return !bytes.Equal(k.derived[m.Participant.Id].sealed, m.SealedKeys) }
	if len(k.derived) == len(members) && !slices.ContainsFunc(members, lacking) {
		return
	}
	derived := make(map[uint32]derivedKeys, len(members))
	for _, m := range members {
		var d derivedKeys
		if keys, ciphers, _ := k.open(m); keys != nil {
			d = derivedKeys{m.SealedKeys, keys.Derive()}
		} else if ciphers != nil {
			d = k.derived[m.Participant.Id]
		}
		derived[m.Participant.Id] = d
	}
	k.derived = derived
}

// open returns a participant's ciphers if they have been derived, or else its keys. With neither, it must make a new handshake.
func (k *keyring) open(m *logpb.Member) (index.Material, *index.Ciphers, error) {
	if m.SealedKeys == nil {
		return nil, nil, nil
	}
	// It may have made a new transport since the preparation.
	if d := k.derived[m.Participant.Id]; bytes.Equal(d.sealed, m.SealedKeys) { //mutant:same-keys
		return nil, d.ciphers, nil //mutant:prepared-ciphers
	}
	plain, err := k.sealer.Open(m.SealedKeys, SealContext(k.room, m.Participant.Id))
	if err != nil {
		return nil, nil, err
	}
	keys, err := index.Parse(plain)
	return keys, nil, err
}
