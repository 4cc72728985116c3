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

// endExits takes a meeting's end. Its ids then mean nobody, but another room may still ask who had come.
func (e *Entrance) endExits() {
	e.guestExits = nil
	if !e.tracksIdentities() {
		e.stayExits = nil
		return
	}
	for _, m := range e.present.Members() {
		e.noteStayExit(m)
	}
	for i, exit := range e.stayExits {
		e.stayExits[i] = &logpb.Exit{Identity: exit.Identity, WantedUs: exit.WantedUs}
	}
}

// lastWantedUs returns when an identity's latest stay was asked for, by wall time, or 0 if none is known.
func (e *Entrance) lastWantedUs(identity string) int64 {
	if m := e.present.Identified(identity); m != nil {
		return m.Credentials.GetWantedUs()
	}
	if hiddenUs := e.RecentlyDeparted(identity).GetWantedUs(); hiddenUs != 0 {
		return hiddenUs
	}
	for _, exit := range slices.Backward(e.stayExits) {
		if exit.Identity == identity {
			return exit.WantedUs
		}
	}
	return 0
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
