package room

import (
	"crypto/subtle"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// Leaver is who held a secret, and with which grants at the end.
type Leaver struct {
	Participant uint32
	Grants      *signalpb.Grants
}

// Stay looks among the records after one position and through another for the join and the departure
// of a secret's holder. A position is 0 if it is not among them. Whoever once had a secret can
// have this called at will, so it decodes no record that the journal has seen before, except those two.
func (j *Journal) Stay(secret []byte, after, through uint64) (joined, left uint64, who Leaver) {
	hash := HashSecret(secret)
	start := hashStart(hash)
	for position := after + 1; position <= through; position++ {
		r := j.At(position)
		if r.secret != start {
			continue
		}
		entry, _ := EntryOf(position, r.Record)
		switch held := entry.GetCredentials(); {
		case subtle.ConstantTimeCompare(held.GetSecretHash(), hash) != 1:
		case entry.Event.GetJoined() != nil:
			joined = position
		case entry.Event.GetLeft() != nil:
			return joined, position, Leaver{entry.Event.GetLeft().Participant, held.Grants}
		}
	}
	return joined, 0, Leaver{}
}
