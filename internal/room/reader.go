package room

import (
	"math"
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// rememberedReadChanges is far more than somebody's grants change within a log's history.
const rememberedReadChanges = 32

// Reader decides which of a log's events are in the feed of one session in the room. Every
// feed goes through it: live or caught up, of somebody who is in the room or has left.
type Reader struct {
	ID     uint32
	Grants *signalpb.Grants
	// JoinedAt is the position of the join.
	JoinedAt uint64
	// It reads no message to the room from before readsFrom. At each of readChanges it gained or lost the right to.
	readsFrom   uint64
	readChanges []uint64
}

// ReaderOf returns a participant's Reader.
func ReaderOf(m *logpb.Member) Reader { return ReaderOfSession(SessionOf(m)) }

// ReaderOfSession returns the Reader of a session that the log describes.
func ReaderOfSession(session *logpb.EndedSession) Reader {
	return Reader{ID: session.Participant, Grants: session.Grants, JoinedAt: session.JoinedAt, readsFrom: session.ReadsFrom, readChanges: session.ReadChanges}
}

// SessionOf describes a participant's session for the log.
func SessionOf(m *logpb.Member) *logpb.EndedSession {
	return &logpb.EndedSession{
		Participant: m.GetParticipant().GetId(), SecretHash: m.GetCredentials().GetSecretHash(), Grants: m.GetCredentials().GetGrants(),
		JoinedAt: m.GetJoinedAt(), ReadsFrom: m.GetReadsFrom(), ReadChanges: m.GetReadChanges(),
	}
}

// Sees reports whether the event at a position is in the feed. One's own
// events always are, since they are the answers to one's requests.
func (r *Reader) Sees(event Audience, position uint64) bool {
	switch {
	case position <= r.JoinedAt: //mutant:feed-start
		return false
	case r.ID == event.Actor, r.ID == event.Other, slices.Contains(event.Also, r.ID), r.Grants.GetFullFeed():
		return true
	}
	return event.Everybody && (!event.Message || r.mayReadAt(position))
}

// mayReadAt goes by the grants that were held at a position, whatever has changed since.
func (r *Reader) mayReadAt(position uint64) bool {
	before, _ := slices.BinarySearch(r.readChanges, position)
	changedSince := (len(r.readChanges)-before)%2 == 1
	return position > r.readsFrom && MayRead(r.Grants) != changedSince
}

// SteadyThrough returns the last position at which the reader is sure to see what it sees at this one, if its grants stay.
func (r *Reader) SteadyThrough(position uint64) uint64 {
	through := uint64(math.MaxUint64)
	for _, turn := range append([]uint64{r.JoinedAt, r.readsFrom}, r.readChanges...) {
		if turn >= position {
			through = min(through, turn)
		}
	}
	return through
}

// Grant takes a change of the participant's grants.
func (r *Reader) Grant(grants *signalpb.Grants, position uint64) {
	if MayRead(grants) != MayRead(r.Grants) {
		r.readChanges = append(slices.Clip(r.readChanges), position)
	}
	if len(r.readChanges) > rememberedReadChanges {
		r.readsFrom, r.readChanges = r.readChanges[0], r.readChanges[1:]
	}
	r.Grants = grants
}

// trackReading takes a change of a member's grants before it is applied.
func (s *State) trackReading(m *logpb.Member, grants *signalpb.Grants) {
	r := ReaderOf(m)
	r.Grant(grants, s.position)
	m.ReadsFrom, m.ReadChanges = r.readsFrom, r.readChanges
}

// HideMessagesThrough keeps the room's messages up to a position out of the feed.
func (r *Reader) HideMessagesThrough(position uint64) { r.readsFrom = max(r.readsFrom, position) }
