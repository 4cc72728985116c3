// Package joining decides who may join a room. It holds what a room remembers of people who are not in it: who waits,
// who has left, who was removed, and which joins have had their turn. Like the rest of the room's state, that is a pure function of the log.
package joining

import (
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Limits on the people whom a room holds and remembers.
const (
	MaxParticipants = 3000
	MaxGuests       = 500 // In the waiting room.
	MaxRemovals     = 10000

	// rememberedDepartures is how many spent secrets a late join is recognised among.
	rememberedDepartures = 1024
)

// Participants is what an Entrance needs to know of those who are in the room.
type Participants interface {
	Identified(identity string) *logpb.Member
	Members() []*logpb.Member
	Size() int
	// People counts those who take a seat.
	People() int
	Version() uint32
}

// Entrance is the part of a room's state that decides joins. Only a log's replay may call the methods named Apply.
type Entrance struct {
	present  Participants
	meetings *epochs.Meetings

	// policy is nil until it is first set. It and each guest are replaced and never changed.
	policy *signalpb.Policy
	// guests are those who wait, or were admitted and have yet to join, oldest first.
	guests []*logpb.Guest
	// returning has those whom a new era put out, until they are back.
	returning places

	recent  departures
	archive archive
	// stayExits and guestExits say who left last, oldest first.
	stayExits, guestExits []*logpb.Exit
	// spent has the secrets of the last to leave.
	spent []uint64
	// arrivals is nil in a log of the first two releases.
	arrivals *logpb.Arrivals

	// passes wait for those who have been moved, oldest first.
	passes []*logpb.KeptPass
	// invitations are for those whom other rooms move here.
	invitations invitations

	removals removals
	// These are how far wall time, and the app's clock, are known to run ahead of the room's.
	clockSkewUs, issuerAheadUs int64
	// wallAheadUs is that of the entry which is being applied.
	wallAheadUs int64
}

// Restore is the inverse of SaveTo.
func Restore(from *logpb.State, present Participants, meetings *epochs.Meetings) Entrance {
	e := Entrance{
		present: present, meetings: meetings, policy: from.Policy, guests: from.Guests, returning: restorePlaces(from.Returning),
		recent: from.Formers, archive: restoreArchive(from), spent: from.Departed, arrivals: from.Arrivals,
		stayExits: from.StayExits, guestExits: from.GuestExits, invitations: restoreInvitations(from.Invitations),
		passes: slices.Clone(from.Passes), removals: removals{}, clockSkewUs: from.ClockSkewUs, issuerAheadUs: from.IssuerAheadUs,
	}
	for _, r := range from.Removals {
		e.removals[r.Identity] = r
	}
	return e
}

// SaveTo fills in this part of a snapshot, which then shares memory with e.
func (e *Entrance) SaveTo(to *logpb.State) {
	to.Policy, to.Guests, to.Returning = e.policy, e.guests, e.returning.sorted()
	to.Formers, to.Decided, to.Sleepers, to.Attended = e.recent, e.archive.sorted(), e.archive.queued(), e.archive.attended
	to.Departed, to.Arrivals, to.Passes = e.spent, e.arrivals, e.passes
	to.StayExits, to.GuestExits, to.Invitations = e.stayExits, e.guestExits, e.invitations.sorted()
	to.Removals, to.ClockSkewUs, to.IssuerAheadUs = e.removals.sorted(), e.clockSkewUs, e.issuerAheadUs
}

// RemembersUntilUs is when, on the room's clock, the last repeat of a join or the last removed participant's token stops depending on the log.
func (e *Entrance) RemembersUntilUs() int64 {
	return max(e.arrivals.GetGuestsUntilUs(), e.removals.untilUs())
}

// ApplyJoin takes an identity off every list, and returns the record of its last session, which may be nil.
func (e *Entrance) ApplyJoin(identity string, token *logpb.Credentials, nowUs int64) *logpb.Former {
	e.invitations.noteJoin(identity, token)
	e.drop(identity)
	e.dropPass(identity)
	e.noteToken(token, nowUs)
	e.noteReturn(identity)
	departed := e.takeDeparted(identity)
	if hash := departed.GetInterrupted(); hash != 0 && e.arrivals != nil {
		e.arrivals.Ended = slice.Newest(append(e.arrivals.Ended, hash), rememberedEnded)
	}
	return departed
}

// ApplyFinalEnd forgets a meeting that no other continues. It cannot wait for the next one's start, whose first join is decided before that.
func (e *Entrance) ApplyFinalEnd() {
	e.policy, e.returning, e.recent, e.archive = nil, nil, nil, archive{}
	e.stayExits, e.guestExits = nil, nil
}

// ApplyFreshStart takes the start of a meeting that continues no other.
func (e *Entrance) ApplyFreshStart(nowUs int64) {
	if !e.tracksIdentities() {
		e.issuerAheadUs = 0
	}
	e.expireRemovals(nowUs)
}

// ApplyEmptyWaitingRoom drops every guest, and keeps the policy.
func (e *Entrance) ApplyEmptyWaitingRoom() {
	e.guests = nil //mutant:keep-policy
}

func (e *Entrance) tracksIdentities() bool { return e.present.Version() >= version.AbsentPeople }

func refuse(code signalpb.Error_Code, format string, args ...any) *signalpb.Error {
	return &signalpb.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}
