package joining

import (
	"slices"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A moderator decides about somebody whom her page shows. By the time that arrives, the person may have left, or be back under a new id.

func (e *Entrance) noteStayExit(m *logpb.Member) {
	if who := m.Participant; !who.GetGrants().GetHidden() {
		exit := &logpb.Exit{Identity: who.GetIdentity(), Participant: who.GetId(), WantedUs: m.Credentials.GetWantedUs()}
		e.stayExits = slice.Newest(append(e.stayExits, exit), rememberedDepartures)
	}
}

func (e *Entrance) noteGuestExit(identity string, nowUs int64) {
	others := slice.Without(e.guestExits, e.guestExit(identity))
	e.guestExits = slice.Newest(append(others, &logpb.Exit{Identity: identity, TimeUs: nowUs}), rememberedGuests)
}

// FormerIdentity returns the identity that had an id in one of the last visible stays to end, or else "".
func (e *Entrance) FormerIdentity(id uint32) string {
	if i := slices.IndexFunc(e.stayExits, func(exit *logpb.Exit) bool { return exit.Participant == id }); i >= 0 {
		return e.stayExits[i].Identity
	}
	return ""
}

func (e *Entrance) guestExit(identity string) *logpb.Exit {
	if i := slices.IndexFunc(e.guestExits, func(exit *logpb.Exit) bool { return exit.Identity == identity }); i >= 0 {
		return e.guestExits[i]
	}
	return nil
}

// StoppedWaiting reports whether an identity has left the waiting room, and has not got in since.
func (e *Entrance) StoppedWaiting(identity string) bool {
	return e.guestExit(identity) != nil && !insider(e.LastSession(identity))
}

// WaitedLately reports whether an identity is a guest, or was until so recently that her client may still be finding its way back.
// An older log cannot tell, and so has every guest count.
func (e *Entrance) WaitedLately(identity string) bool {
	return !e.tracksIdentities() || e.Guest(identity) != nil ||
		e.guestExit(identity).GetTimeUs() != 0 //mutant:guests-grace
}
