package room

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (d decision) admit(admit *signalpb.Admit) *signalpb.Error {
	if refusal := needs(d.grants.GetModerate(), "moderate"); refusal != nil {
		return refusal
	}
	guest := d.Guest(admit.GetIdentity()).GetGuest()
	switch {
	case guest == nil && admit.Deny && d.StoppedWaiting(admit.Identity):
		d.barAbsent(admit.Identity)
		return nil
	// An admission can be taken back until the guest has joined.
	case guest == nil, guest.State != signalpb.Guest_STATE_WAITING && !admit.Deny:
		return refuse(signalpb.Error_CODE_NOT_FOUND, "nobody in the waiting room has the identity %s", quoted(admit.GetIdentity()))
	case !admit.Deny:
		d.entry.Event.Kind = joining.GuestEntry(guest, signalpb.Guest_STATE_ADMITTED).Event.Kind
		return d.CheckCap(guest.Identity, d.Guest(guest.Identity).Grants)
	}
	d.entry.Event.Kind = joining.GuestEntry(guest, signalpb.Guest_STATE_DENIED).Event.Kind
	return nil
}

// CheckPolicy returns why no room would take a policy, or nil.
func CheckPolicy(policy *signalpb.Policy) *signalpb.Error {
	if most := policy.GetMaxParticipants(); most > MaxParticipants {
		return refuse(signalpb.Error_CODE_LIMIT, "max_participants is %d, over the limit of %d", most, MaxParticipants)
	}
	if seconds, most := policy.GetEmptyTimeout(), uint32(MaxEmptyTimeout/time.Second); seconds > most {
		return refuse(signalpb.Error_CODE_LIMIT, "empty_timeout is %d seconds, over the limit of %d", seconds, most)
	}
	if seconds, most := policy.GetArrivalTimeout(), uint32(MaxEmptyTimeout/time.Second); seconds > most {
		return refuse(signalpb.Error_CODE_LIMIT, "arrival_timeout is %d seconds, over the limit of %d", seconds, most)
	}
	return nil
}

func (d decision) setPolicy(change *signalpb.Policy) *signalpb.Error {
	if refusal := cmp.Or(needs(d.grants.GetModerate(), "moderate"), CheckPolicy(change)); refusal != nil {
		return refusal
	}
	d.entry.Event.Kind = &signalpb.Event_Policy{Policy: changedPolicy(d.Policy(), change)}
	if change != nil && d.Version() >= version.LateDoors {
		d.entry.SetsLock, d.entry.SetsWaitingRoom = change.Locked != nil, change.WaitingRoom != nil
	}
	return nil
}
