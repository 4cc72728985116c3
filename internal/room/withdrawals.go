package room

import (
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A join puts out its identity's other connection, and cannot be taken back once it is on its way to the store.
// If its client then withdraws it, the other session counts as timed out instead. That one's client so joins
// again by itself, unless it has heard of its end already.

// replacedBy returns what a join's credentials keep of the session that it puts out, or nil. That may have timed out, and be on its way back.
func (s *State) replacedBy(identity string) *logpb.DepartedParticipant {
	whole := s.LastSession(identity)
	kept := &logpb.DepartedParticipant{Participant: whole.GetParticipant(), TimedOut: whole.GetTimedOut(), Silenced: whole.GetSilenced()}
	if m := s.Identified(identity); m != nil {
		kept.TimedOut, kept.Silenced = joining.HashStart(m.Credentials.GetSecretHash()), silencedSources(m)
	}
	if kept.TimedOut == 0 || whole.Removed || s.Version() < version.Withdrawals {
		return nil
	}
	if whole.TransferToken != 0 { // She joins again with her transfer token, which must fit the record.
		kept.TransferToken, kept.IssuedUs, kept.ExpiresUs = whole.TransferToken, whole.IssuedUs, whole.ExpiresUs
		kept.Grants, kept.RejoinedAs = joining.SignedGrants(whole), whole.RejoinedAs
	}
	return kept
}

// HasReplaced reports whether an identity's member has put out the session of a secret.
func (s *State) HasReplaced(identity string, secret []byte) bool {
	return s.Identified(identity).GetCredentials().GetReplaced().GetTimedOut() == joining.HashStart(joining.HashSecret(secret))
}

// Withdraw returns the entry that ends the session of a join which has been given up, if that has put another out. Otherwise it returns nil.
func (s *State) Withdraw(secret []byte) *logpb.Entry {
	m := s.members[s.Holder(secret)]
	if m.GetCredentials().GetReplaced() == nil || !s.Departure(m).Unanswered {
		return nil
	}
	entry := s.Dismiss(m.Participant.Id, signalpb.Leave_REASON_LEFT)
	entry.Withdrawn = true
	return entry
}

// reinstate makes the record of a withdrawn session that of the one which it had replaced. What the app has decided about the identity stays.
func reinstate(record, replaced *logpb.DepartedParticipant) {
	record.Participant, record.TimedOut, record.Silenced = replaced.GetParticipant(), replaced.GetTimedOut(), replaced.GetSilenced()
	record.Continues, record.ContinuesMeetingId, record.MayContinue, record.Unanswered = 0, 0, false, false
	if replaced.GetTransferToken() == 0 {
		return
	}
	record.TransferToken, record.IssuedUs, record.ExpiresUs, record.RejoinedAs = replaced.TransferToken, replaced.IssuedUs, replaced.ExpiresUs, replaced.RejoinedAs
	if record.Override == nil {
		record.Grants = replaced.Grants
	}
}
