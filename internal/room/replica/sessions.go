package replica

import (
	"crypto/subtle"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/logpb"
)

// describeSessions has an entry that is yet to be added list the sessions that it ends,
// so that any later owner can finish their feeds from the log alone.
func describeSessions(s *room.State, entry *logpb.Entry) {
	var members []*logpb.Member
	if left := s.Member(entry.Event.GetLeft().GetParticipant()); left != nil {
		members = append(members, left)
	} else if entry.Event.GetEnded() != nil {
		members = s.Members()
	}
	for _, m := range members {
		session := room.SessionOf(m)
		session.MeetingId, entry.EndedSessions = uint64(s.MeetingID()), append(entry.EndedSessions, session)
	}
}

// sessionNews is what a record says of sessions.
type sessionNews struct {
	ended           []*logpb.EndedSession
	joined, granted uint32
	endsMeeting     bool
}

func sessionNewsOf(entry *logpb.Entry) *sessionNews {
	switch event, held := entry.GetEvent(), entry.GetCredentials(); {
	case len(entry.GetEndedSessions()) > 0, event.GetEnded() != nil:
		return &sessionNews{ended: entry.EndedSessions, endsMeeting: event.GetEnded() != nil}
	case event.GetLeft() != nil:
		// Older builds logged no more than this.
		return &sessionNews{ended: []*logpb.EndedSession{{Participant: event.GetLeft().Participant, SecretHash: held.GetSecretHash(), Grants: held.GetGrants()}}}
	case event.GetJoined() != nil, event.GetGranted() != nil:
		return &sessionNews{joined: event.GetJoined().GetId(), granted: event.GetGranted().GetParticipant()}
	}
	return nil
}

// Session looks among the records after one position and through another for the end of a secret's
// session in a meeting. The position is 0 if it is not among them. Whoever once had a secret can
// have this called at will, so it decodes no record that the journal has seen before.
func (j *Journal) Session(secret []byte, meeting epochs.Epoch, after, through uint64) (_ room.Reader, end uint64) {
	hash, pastEnd := joining.HashSecret(secret), false
	for position := after + 1; position <= through; position++ {
		news := j.At(position).sessions
		if news == nil {
			continue
		}
		for _, session := range news.ended {
			later := meeting != 0 && epochs.MeetingID(session.MeetingId).Follows(meeting)
			mayBeLater := session.MeetingId == 0 && pastEnd // One that an older build logged names no meeting.
			if later || mayBeLater || joining.HashStart(session.SecretHash) != joining.HashStart(hash) {
				continue
			}
			if subtle.ConstantTimeCompare(session.SecretHash, hash) == 1 {
				return j.completed(room.ReaderOfSession(session), after, position), position
			}
		}
		pastEnd = pastEnd || news.endsMeeting
	}
	return room.Reader{}, 0
}

// completed gives a reader whose end an older build logged the narrowest feed that the records between two positions allow.
func (j *Journal) completed(r room.Reader, after, end uint64) room.Reader {
	for position := end; r.JoinedAt == 0 && position > after; position-- {
		switch news := j.At(position).sessions; {
		case news == nil:
		case news.joined == r.ID:
			r.JoinedAt = position
		case news.granted == r.ID:
			r.HideMessagesThrough(position)
		}
	}
	return r
}
