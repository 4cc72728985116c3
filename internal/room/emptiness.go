package room

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// MaxEmptyTimeout is the longest for which a meeting may stand empty.
	MaxEmptyTimeout = 24 * time.Hour
	// shutTimeout is the default for a meeting whose end would open the room to strangers. It outlasts a breakout or a lunch.
	shutTimeout = time.Hour
)

// Occupied reports whether anybody who is neither hidden nor a program is in the meeting or waits for it.
func (s *State) Occupied() bool { return s.People() > 0 || s.HasVisibleGuests() }

// visited reports whether anybody who is not hidden has come to the meeting.
func (s *State) visited() bool { return s.visitedUs != 0 || s.Occupied() }

// HeldOpen reports whether somebody keeps the meeting going. A hidden viewer may wait for one that nobody has
// come to, but never prolongs one that people have left. A recorder does neither, nor does a bot or another program.
func (s *State) HeldOpen() bool {
	if s.visited() {
		return s.Occupied()
	}
	for _, m := range s.members {
		if !recording.IsRecorder(m.Participant.Identity) && !s.servesProgram(m) {
			return true
		}
	}
	return len(s.Guests()) > 0
}

// isVisit reports whether an event that is yet to be applied shows that somebody who is not hidden is there.
func (s *State) isVisit(event *signalpb.Event) bool {
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Joined:
		return !Hidden(kind.Joined)
	case *signalpb.Event_Left:
		return !kind.Left.Hidden
	case *signalpb.Event_Guest:
		guest := s.Guest(kind.Guest.Identity)
		return guest != nil && !guest.Grants.GetHidden()
	case *signalpb.Event_Moved: // A new era has just put everybody out.
		return s.visitedUs != 0
	}
	return false
}

// trackVisits takes each entry before it is applied.
func (s *State) trackVisits(entry *logpb.Entry) {
	knocks := beginsWait(entry.Event) && !entry.GetGuest().GetGrants().GetHidden()
	visits := s.isVisit(entry.Event) && !s.aboutProgram(entry)
	if s.Version() >= version.SavedRooms && (knocks || visits) {
		s.visitedUs = entry.TimeUs
	}
	if counted, ok := entry.Detail.(*logpb.Entry_EmptyS); ok {
		s.emptyS = counted.EmptyS
	} else if entry.Event != nil || entry.GetCreated() { // It may have begun the wait again. If not, the owner says so.
		s.emptyS = 0
	}
}

// EmptyFor returns how long earlier owners have seen the meeting stand empty.
func (s *State) EmptyFor() time.Duration { return time.Duration(s.emptyS) * time.Second }

// NoteEmptyFor returns the entry that tells later owners of that, or nil if none is needed.
func (s *State) NoteEmptyFor(length time.Duration) *logpb.Entry {
	if length == s.EmptyFor() || s.Ended() {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_EmptyS{EmptyS: uint32(length / time.Second)}}
}

// EmptyTimeout returns how long the meeting may stand empty, and since when, on the room's clock, that counts.
// It returns 0 if the default holds.
func (s *State) EmptyTimeout() (timeout, since time.Duration) {
	if s.visitedUs == 0 { //mutant:empty-timeout
		return s.timeoutOf(s.Policy().GetArrivalTimeout()), s.Started()
	}
	timeout = s.timeoutOf(s.Policy().GetEmptyTimeout())
	if s.LapsePlaces() != nil { // Those whom a new era put out have their usual time to come back.
		timeout = max(timeout, joining.JoinMemory)
	}
	return timeout, time.Duration(s.visitedUs) * time.Microsecond
}

// WaitsOnlyForItsDoor reports whether people have left a meeting that would end after 30 s, but for its lock or its waiting room.
func (s *State) WaitsOnlyForItsDoor() bool {
	return s.visitedUs != 0 && s.Policy().GetEmptyTimeout() == 0 && s.timeoutOf(0) != 0
}

// timeoutOf takes one of the policy's timeouts, which may be unset.
func (s *State) timeoutOf(seconds uint32) time.Duration {
	timeout := min(time.Duration(seconds)*time.Second, MaxEmptyTimeout)
	if shut(s.Policy()) && !shut(s.saved.GetPolicy()) {
		return cmp.Or(timeout, shutTimeout)
	}
	return timeout
}

// shut reports whether a policy keeps a stranger from walking in.
func shut(policy *signalpb.Policy) bool { return joining.MakesWait(policy, nil) }
