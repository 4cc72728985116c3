package room

import (
	"crypto/subtle"

	"github.com/lanternwork/lantern/proto/logpb"
)

// describeStays has an entry that is yet to be added list the stays that it ends,
// so that any later owner can finish their feeds from the log alone.
func (s *State) describeStays(entry *logpb.Entry) {
	var members []*logpb.Member
	if left := s.members[entry.Event.GetLeft().GetParticipant()]; left != nil {
		members = append(members, left)
	} else if entry.Event.GetEnded() != nil {
		members = s.Members()
	}
	for _, m := range members {
		stay := stayOf(m)
		stay.Life, entry.Stays = uint64(s.Life()), append(entry.Stays, stay)
	}
}

// stayNews is what a record says of stays.
type stayNews struct {
	ended           []*logpb.Stay
	joined, granted uint32
	endsMeeting     bool
}

func stayNewsOf(entry *logpb.Entry) *stayNews {
	switch event, held := entry.GetEvent(), entry.GetCredentials(); {
	case len(entry.GetStays()) > 0, event.GetEnded() != nil:
		return &stayNews{ended: entry.Stays, endsMeeting: event.GetEnded() != nil}
	case event.GetLeft() != nil:
		// Older builds logged no more than this.
		return &stayNews{ended: []*logpb.Stay{{Participant: event.GetLeft().Participant, SecretHash: held.GetSecretHash(), Grants: held.GetGrants()}}}
	case event.GetJoined() != nil, event.GetGranted() != nil:
		return &stayNews{joined: event.GetJoined().GetId(), granted: event.GetGranted().GetParticipant()}
	}
	return nil
}

// Stay looks among the records after one position and through another for the end of a secret's
// stay in a meeting. The position is 0 if it is not among them. Whoever once had a secret can
// have this called at will, so it decodes no record that the journal has seen before.
func (j *Journal) Stay(secret []byte, life Epoch, after, through uint64) (_ Reader, end uint64) {
	hash, pastEnd := HashSecret(secret), false
	for position := after + 1; position <= through; position++ {
		news := j.At(position).stays
		if news == nil {
			continue
		}
		for _, stay := range news.ended {
			// One that an older build logged names no meeting.
			later := life != 0 && Life(stay.Life).Follows(life) || stay.Life == 0 && pastEnd
			if later || hashStart(stay.SecretHash) != hashStart(hash) {
				continue
			}
			if subtle.ConstantTimeCompare(stay.SecretHash, hash) == 1 {
				return j.completed(readerOf(stay), after, position), position
			}
		}
		pastEnd = pastEnd || news.endsMeeting
	}
	return Reader{}, 0
}

// completed gives a reader whose end an older build logged the narrowest feed that the records between two positions allow.
func (j *Journal) completed(r Reader, after, end uint64) Reader {
	for position := end; r.JoinedAt == 0 && position > after; position-- {
		switch news := j.At(position).stays; {
		case news == nil:
		case news.joined == r.ID:
			r.JoinedAt = position
		case news.granted == r.ID:
			r.readsFrom = max(r.readsFrom, position)
		}
	}
	return r
}
