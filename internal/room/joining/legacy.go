package joining

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file replays the records of the first two releases. It is frozen, like the file of the same name in package room.

// ApplyLegacyDeparture forgets those who left earliest. The first release logged nothing of the token, and so had nothing to remember.
func (e *Entrance) ApplyLegacyDeparture(m *logpb.Member, timedOut uint64) {
	if m.Credentials.GetExpiresUs() == 0 && len(m.AdminKeys)+len(m.AttributeOverrides) == 0 && m.Override == nil {
		return
	}
	if e.people.count(recent) == rememberedDepartures {
		e.people.change(e.people.oldest(recent).identity, func(r *record) { r.last = nil })
	}
	session := RecordOf(m)
	session.TimedOut = timedOut
	e.people.change(session.Identity, func(r *record) { r.last, r.archived = session, false })
}

// ApplyLegacyRemoval makes a removal that lasts only as long as the token in use.
func (e *Entrance) ApplyLegacyRemoval(identity string, held HeldToken, nowUs int64) {
	r, untilUs := e.people.of(identity), nowUs+removalCarriesFor.Microseconds()
	r.removal = &logpb.Removal{
		Identity:  identity,
		CutoffUs:  max(e.cutoffWithMargin(held, nowUs, 0), r.removal.GetCutoffUs()),
		ExpiresUs: max(min(cmp.Or(held.GetExpiresUs(), untilUs+e.clockSkewUs)-e.clockSkewUs, untilUs), r.removal.GetExpiresUs()),
	}
	r.place, r.last = 0, proto.CloneOf(r.last)
	if r.last != nil {
		r.last.Removed, r.last.Override = true, nil
	}
	e.people.put(r)
}

// ApplyLegacyRaise gives their day to the removals from before the log rose. Each was made no later than its cutoff.
func (e *Entrance) ApplyLegacyRaise(nowUs int64) {
	e.people.changeAll(func(r *record) {
		// The last release decided a meeting's first join before the rise, and that may have passed a removal which had lapsed.
		if r.removal.UntilUs == 0 && (!e.meetings.Ended() || r.removal.ExpiresUs > nowUs) {
			r.removal = proto.CloneOf(r.removal)
			r.removal.UntilUs = min(r.removal.CutoffUs-e.clockSkewUs, nowUs) + removalCarriesFor.Microseconds()
		}
	}, removed)
}

// ApplyLegacyGuest is ApplyGuest, but learns nothing of the app's clock.
func (e *Entrance) ApplyLegacyGuest(guest *signalpb.Guest, entry *logpb.Entry) {
	if listed := e.Guest(guest.Identity); listed != nil && guest.State == signalpb.Guest_STATE_DENIED {
		e.ApplyLegacyRemoval(guest.Identity, listed, entry.TimeUs)
	}
	e.setGuest(guest, entry.GetGuest())
}

// ApplyLegacyNewEra is ApplyNewEra, but keeps no place for anybody.
func (e *Entrance) ApplyLegacyNewEra() {
	e.people.changeAll(func(r *record) {
		r.last = proto.CloneOf(r.last)
		r.last.TimedOut = 0
	}, recent)
}
