package joining

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file replays the records of the first two releases. It is frozen, like the file of the same name in package room.

// ApplyLegacyDeparture forgets those who left earliest, and returns them. The first release logged nothing of the token, and so had nothing to remember.
func (e *Entrance) ApplyLegacyDeparture(m *logpb.Member) (forgotten []*logpb.Former) {
	if m.Credentials.GetExpiresUs() == 0 && len(m.AdminKeys)+len(m.Rulings) == 0 && m.Override == nil {
		return nil
	}
	excess := max(0, len(e.recent)+1-rememberedDepartures)
	forgotten, e.recent = e.recent[:excess], append(e.recent[excess:], RecordOf(m))
	return forgotten
}

// ApplyLegacyRemoval makes a removal that lasts only as long as the token in use.
func (e *Entrance) ApplyLegacyRemoval(identity string, held HeldToken, nowUs int64) {
	earlier, untilUs := e.removals[identity], nowUs+removalCarriesFor.Microseconds()
	e.removals[identity] = &logpb.Removal{
		Identity:  identity,
		CutoffUs:  max(e.cutoffAhead(held, nowUs, e.issuerAheadUs), earlier.GetCutoffUs()),
		ExpiresUs: max(min(cmp.Or(held.GetExpiresUs(), untilUs+e.clockSkewUs)-e.clockSkewUs, untilUs), earlier.GetExpiresUs()),
	}
	delete(e.returning, identity)
	if i := e.recent.index(identity); i >= 0 {
		e.recent[i] = putOut(e.recent[i], epochs.MeetingID(e.recent[i].Life))
	}
}

// ApplyLegacyRaise gives their day to the removals from before the log rose. Each was made no later than its cutoff.
func (e *Entrance) ApplyLegacyRaise(nowUs int64) {
	for identity, removal := range e.removals {
		// The last release decided a meeting's first join before the rise, and that may have passed a removal which had lapsed.
		if removal.UntilUs == 0 && (!e.meetings.Ended() || removal.ExpiresUs > nowUs) {
			removal = proto.CloneOf(removal)
			removal.UntilUs = min(removal.CutoffUs-e.clockSkewUs, nowUs) + removalCarriesFor.Microseconds()
			e.removals[identity] = removal
		}
	}
}

// ApplyLegacyGuest is ApplyGuest, but learns nothing of the app's clock.
func (e *Entrance) ApplyLegacyGuest(guest *signalpb.Guest, entry *logpb.Entry) {
	e.applyGuest(guest, entry.GetGuest())
}

// ApplyLegacyNewEra is ApplyNewEra, but keeps no place for anybody.
func (e *Entrance) ApplyLegacyNewEra() {
	for i, departed := range e.recent {
		e.recent[i] = proto.CloneOf(departed)
		e.recent[i].TimedOut = 0
	}
}
