package room

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Holder returns the participant that joined with a secret, or 0.
func (s *State) Holder(secret []byte) uint32 { return s.bySecret[string(joining.HashSecret(secret))] }

// Admit returns the entries that let somebody in, which must commit together. The first removes any
// earlier participant of the same identity. For somebody who must wait they only
// list a guest, so that the secret still has no Holder: ask again after a change.
func (s *State) Admit(secret []byte, admission *clusterpb.Admission, now time.Duration) ([]*logpb.Entry, *signalpb.Error) {
	entries, refusal := s.entriesOfJoin(secret, admission, now)
	for _, entry := range entries {
		if refusal == nil && !s.hasReserved(entry, admission.TransferToken) {
			refusal = s.checkSpace(entry)
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	return entries, nil
}

func (s *State) entriesOfJoin(secret []byte, admission *clusterpb.Admission, now time.Duration) ([]*logpb.Entry, *signalpb.Error) {
	if len(secret) != SecretSize {
		return nil, refuse(signalpb.Error_CODE_INVALID, "the secret must have %d bytes", SecretSize)
	}
	identity := admission.GetParticipant().GetIdentity()
	if err := CheckJoin(admission.GetParticipant(), admission.GetTransport()); err != nil {
		return nil, refuse(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if refusal := s.checkServable(admission.GetTransport()); refusal != nil {
		return nil, refusal
	}
	if s.agents.Stray(admission.GetTransport()) { //mutant:stray-bot
		return nil, refuse(signalpb.Error_CODE_FORBIDDEN, "the token is that of a bot, whose job is over or has gone to another")
	}
	if s.recordings.Stray(identity) { //mutant:stray-recorder
		return nil, refuse(signalpb.Error_CODE_FORBIDDEN, "the identity is that of a recorder, whose recording has stopped or has gone to another")
	}
	if s.Barred(identity, admission.IssuedUs, now) {
		return nil, refuse(signalpb.Error_CODE_FORBIDDEN, "you were removed from the room, and the token was not issued after that")
	}
	// A gateway that was paused or cut off passes on joins that others have long since served.
	if s.Spent(secret) {
		return nil, refuse(signalpb.Error_CODE_REJOIN, "the participant that joined with this secret has left")
	}
	if s.TransferTokenOfSession(admission) != nil {
		return nil, refuse(signalpb.Error_CODE_GONE, "the participant has been moved")
	}
	e, refusal := s.entrantOf(admission, now)
	if refusal != nil {
		return nil, refusal
	}
	who, grants := e.who, e.grants
	offered, refusal := s.judgeOffer(admission, grants)
	if refusal != nil {
		return nil, refusal
	}
	isAgent := s.joinsAsAgent(admission.Transport)
	if wait, refusal := s.Screen(secret, admission, grants, s.OpensDoor(admission.TransferToken) && !e.record.Removed, isAgent); refusal != nil {
		return nil, refusal
	} else if wait {
		return s.EnterWaitingRoom(secret, admission, grants)
	}
	var entries []*logpb.Entry
	if earlier := s.byIdentity[identity]; earlier != 0 {
		entries = append(entries, s.Dismiss(earlier, signalpb.Leave_REASON_REPLACED))
	} else if len(s.members)+s.PlacesHeld(identity) >= MaxParticipants {
		return nil, joining.RoomFull(MaxParticipants)
	}
	credentials := &logpb.Credentials{
		SecretHash: joining.HashSecret(secret), Grants: grants, Override: e.override, Transport: admission.Transport,
		IssuedUs: admission.IssuedUs, ExpiresUs: admission.ExpiresUs, AskedUs: admission.AskedUs, //mutant:join-time
		Continues: joining.Continued(admission.Previous), ContinuesMeetingId: admission.Previous.GetLife(), DatesJoins: admission.TakesMissed,
		Admitted: grants.GetHidden() && s.Admitted(identity), Agent: isAgent,
		SignedKeys: e.signedKeys, EditableAttributes: admission.EditableAttributes, DelayUs: admission.DelayUs, TransferToken: e.transferToken,
		Replaced: s.replacedBy(identity),
	}
	who.Id, who.Grants = s.lastID+1, cmp.Or(grants, &signalpb.Grants{})
	who.Attributes, refusal = e.checkedAttributes(credentials, admission.TransferToken)
	if refusal != nil {
		return nil, refusal
	}
	joined := &logpb.Entry{
		Event:       &signalpb.Event{Actor: who.Id, Kind: &signalpb.Event_Joined{Joined: who}},
		Detail:      &logpb.Entry_Credentials{Credentials: credentials},
		ClockSkewUs: admission.ClockSkewUs,
		RejoinedAs:  e.rejoinedAs,
	}
	if e.brought {
		joined.Brought = e.record
	}
	return append(append(entries, s.NoteEntered(secret, admission, joined)), offered...), nil
}

func (s *State) entrantOf(admission *clusterpb.Admission, now time.Duration) (entrant, *signalpb.Error) {
	identity := admission.Participant.Identity
	if admission.TransferToken == nil {
		return byToken(admission, s.LastSession(identity)), nil
	}
	e, refusal := byTransferToken(admission, s.LastSession(identity))
	return e, cmp.Or(refusal, s.CheckRemoval(identity, now), s.CheckTransferToken(admission))
}
