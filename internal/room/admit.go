package room

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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
		if refusal == nil {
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
	who := proto.CloneOf(admission.GetParticipant())
	if err := CheckJoin(who, admission.GetTransport()); err != nil {
		return nil, refuse(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if refusal := s.checkServable(admission.GetTransport()); refusal != nil {
		return nil, refusal
	}
	if s.recordings.Stray(who.Identity) { //mutant:stray-recorder
		return nil, refuse(signalpb.Error_CODE_FORBIDDEN, "the identity is that of a recorder, whose recording has stopped or has gone to another")
	}
	if s.Barred(who.Identity, admission.IssuedUs, now) {
		return nil, refuse(signalpb.Error_CODE_FORBIDDEN, "you were removed from the room, and the token was not issued after that")
	}
	// A gateway that was paused or cut off passes on joins that others have long since served.
	if s.Spent(secret) {
		return nil, refuse(signalpb.Error_CODE_REJOIN, "the participant that joined with this secret has left")
	}
	if s.PassOfStay(admission) != nil {
		return nil, refuse(signalpb.Error_CODE_GONE, "the participant has been moved")
	}
	departed, signedKeys := s.LastSession(who.Identity), slices.Sorted(maps.Keys(who.Attributes))
	grants, override := carriedGrants(departed, admission)
	pass, rejoinedAs := lineage(admission, departed)
	var brought *logpb.Former
	if admission.Pass != nil {
		var refusal *signalpb.Error
		brought, refusal = s.bring(admission, departed, now)
		if refusal != nil {
			return nil, refusal
		}
		if admission.Previous == nil {
			grants, override = arrivalGrants(brought, departed.GetOverride(), admission)
		} else {
			grants, override = continuedGrants(brought, admission)
		}
		departed, signedKeys = brought, admission.Pass.SignedKeys
		if rejoinedAs != nil {
			who.Name, who.Attributes, signedKeys = rejoinedAs.Name, rejoinedAs.Attributes, slices.Sorted(maps.Keys(rejoinedAs.Attributes))
		}
	}
	offered, refusal := s.judgeOffer(admission, grants)
	if refusal != nil {
		return nil, refusal
	}
	if wait, refusal := s.Screen(secret, admission, grants, s.opensDoor(admission.Pass) && !brought.Removed); refusal != nil {
		return nil, refusal
	} else if wait {
		return s.EnterWaitingRoom(secret, admission, grants)
	}
	var entries []*logpb.Entry
	if earlier := s.byIdentity[who.Identity]; earlier != 0 {
		entries = append(entries, s.Dismiss(earlier, signalpb.Leave_REASON_REPLACED))
	} else if len(s.members)+s.SeatsHeld(who.Identity) >= MaxParticipants {
		return nil, joining.RoomFull(MaxParticipants)
	}
	credentials := &logpb.Credentials{
		SecretHash: joining.HashSecret(secret), Grants: grants, Override: override, Transport: admission.Transport,
		IssuedUs: admission.IssuedUs, ExpiresUs: admission.ExpiresUs, AskedUs: admission.AskedUs, //mutant:join-time
		Continues: joining.Continued(admission.Previous), ContinuesLife: admission.Previous.GetLife(), DatesJoins: admission.TakesMissed,
		Admitted:   grants.GetHidden() && s.Admitted(who.Identity),
		SignedKeys: signedKeys, EditableAttributes: admission.EditableAttributes, DelayUs: admission.DelayUs, Pass: pass,
	}
	who.Id, who.Grants = s.lastID+1, cmp.Or(grants, &signalpb.Grants{})
	_, imposed := carriedRulings(departed, credentials, who.Attributes)
	if brought != nil && rejoinedAs == nil {
		maps.DeleteFunc(imposed, func(key, _ string) bool { return showsRuling(admission, key, brought.Rulings[key]) })
	}
	// An empty value only reserves its key, so the merge drops it.
	who.Attributes = merged(who.Attributes, imposed)
	if err := CheckAttributes(who.Attributes); err != nil {
		return nil, refuse(signalpb.Error_CODE_LIMIT, "with those that the admin API set, %v", err)
	}
	entries = append(entries, s.NoteEntered(secret, admission, &logpb.Entry{
		Event:       &signalpb.Event{Actor: who.Id, Kind: &signalpb.Event_Joined{Joined: who}},
		Detail:      &logpb.Entry_Credentials{Credentials: credentials},
		ClockSkewUs: admission.ClockSkewUs,
		Brought:     brought,
		RejoinedAs:  rejoinedAs,
	}))
	return append(entries, offered...), nil
}
