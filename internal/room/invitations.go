package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// An invitation binds. Load, space and her seat are judged here, while a refusal still leaves her in her call, and not again when she comes.

// memberSize stands for a member's credentials, keys and progress. It also covers a small change between her invitation and her arrival.
const memberSize = 1 << 10

// Mover describes a member to the room that she is to be moved to.
func (s *State) Mover(id uint32, from, to string, now time.Duration) *clusterpb.Invite_Mover {
	m := s.members[id]
	transferToken := s.transferTokenOf(m, to, now.Microseconds())
	transferToken.From = from
	grants := &signalpb.Grants{Hidden: m.Participant.Grants.GetHidden(), Moderate: m.Participant.Grants.GetModerate()}
	return &clusterpb.Invite_Mover{Participant: id, Identity: m.Participant.Identity, Grants: grants, TransferToken: transferToken}
}

// TakeMovers decides another room's question. Overload returns nil unless the servers take no more people. The entry is nil if it changes nothing.
func (s *State) TakeMovers(question *clusterpb.Invite, overload func() *signalpb.Error, now time.Duration) (*logpb.Entry, *clusterpb.Invited) {
	entry, answer := s.Invite(question, s.foresee, s.free(s.space()), now)
	if entry == nil {
		return nil, answer
	}
	if refusal := overload(); refusal != nil {
		return nil, RefuseMovers(question, refusal)
	}
	return entry, answer
}

// foresee makes of a mover what her join will.
func (s *State) foresee(mover *clusterpb.Invite_Mover) (joining.Arrival, *signalpb.Error) {
	if mover.TransferToken == nil {
		return joining.Arrival{Grants: mover.Grants}, nil
	}
	admission := joining.AdmissionBy(mover.TransferToken)
	e, refusal := byTransferToken(admission, s.LastSession(mover.Identity))
	if refusal != nil {
		return joining.Arrival{}, refusal
	}
	credentials := &logpb.Credentials{
		IssuedUs: admission.IssuedUs, ExpiresUs: admission.ExpiresUs,
		SignedKeys: e.signedKeys, EditableAttributes: admission.EditableAttributes, TransferToken: e.transferToken,
	}
	e.who.Attributes, refusal = e.checkedAttributes(credentials, admission.TransferToken)
	return joining.Arrival{Grants: e.grants, Bytes: proto.Size(e.who) + proto.Size(e.record) + memberSize}, refusal
}

// hasReserved reports whether an entry is a join whose space the room has kept. The transfer token may be nil.
func (s *State) hasReserved(entry *logpb.Entry, transferToken *logpb.TransferToken) bool {
	return entry.Brought != nil && s.HoldsBytes(transferToken, proto.Size(entry.Event.GetJoined())+proto.Size(entry.Brought))
}

// RefuseMovers returns the answer that refuses all the people of a question.
func RefuseMovers(question *clusterpb.Invite, why *signalpb.Error) *clusterpb.Invited {
	answer := &clusterpb.Invited{AskedUs: question.AskedUs, Refusal: why}
	for _, mover := range question.People {
		answer.Refused = append(answer.Refused, mover.Participant)
	}
	return answer
}
