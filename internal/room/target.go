package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// An admin call means what it meant when it was first tried, however late it is decided. A gateway only dates
// that try. State.target alone decides from there whether the call is for a meeting, the saved room, both or neither.

// UndatedAge is how long ago a gateway says that a try was made, if it has no clock to date it by. No repeat can then reach into a later meeting.
const UndatedAge = 335 * 24 * time.Hour

// target is what a command acts on.
type target struct{ meeting, saved bool }

// Question returns what a gateway asks the store, to find the log that can decide a command.
func Question(command *clusterpb.Command) *clusterpb.Locate {
	question := &clusterpb.Locate{
		Room: command.Room, Create: command.Create || command.Invite != nil, ExpectedSize: command.GetExpectedSize(),
		KeepAnswer: command.Digest != 0 && !namesMeeting(command),
	}
	question.Idle = command.Restore != nil
	question.Create = question.Create || command.Restore.GetTakenUs() != 0 // A store of version 6 makes no idle log.
	outlastsMeetings := question.Idle || command.Delete || sets(command) || removes(command)
	question.Wake = !command.Create && !namesMeeting(command) && outlastsMeetings
	question.WakeKeeps = question.Wake && !command.Delete
	question.WakeCanWait = question.Wake && sets(command) && !closes(nil, command.Change.GetPolicy())
	return question
}

// target returns what a command acts on, or why there is nothing for it to act on.
func (s *State) target(command *clusterpb.Command) (target, *signalpb.Error) {
	t := s.history()
	configuredSince, exists := isRepeat(command) && since(t.Configured, command), s.saved != nil || !s.Ended()
	sameMeeting := !s.begunSince(command) && !since(t.Ended, command)
	switch readmit := command.Change.GetReadmit(); {
	// Its caller cannot have meant to lift a lock that came later.
	case configuredSince && s.opens(command): //mutant:stale-unlock
		return target{}, outdated(command, "the room's settings have changed")
	case configuredSince && command.Delete && exists:
		return target{}, outdated(command, "the room's settings have changed")
	case readmit != nil && s.removedAfter(readmit.Identity, command): // A fresh try would lift it, so none is invited.
		return target{}, overtaken("the identity has been removed")
	case command.Create:
		return s.targetOfCreate(command)
	case namesMeeting(command):
		return s.targetOfNamed(command)
	// A removal outlasts its meeting, so it can be lifted in any later one, or between them.
	case readmit != nil && (sameMeeting ||
		!s.RemovedSince(readmit.Identity, command.FirstTriedUs)): //mutant:later-removal
		return target{meeting: true}, nil
	}

	forRoom := command.Delete || sets(command) && !s.wasDetached(command)
	// The first setting of a meeting that nobody has come to is what saves the room.
	endedUnset := since(t.Ended, command) && !since(t.Configured, command)
	wouldSave := forRoom && !command.Delete && endedUnset
	outlastsMeeting := s.saved != nil && (forRoom || removes(command))
	switch begun := s.begunSince(command); {
	case begun && outlastsMeeting: // A 404 would say that the room is gone.
		return target{}, outdated(command, "a meeting has begun or ended")
	case begun && !s.Ended() && s.undated(command): // It may have been for the running meeting.
		return target{}, refuse(signalpb.Error_CODE_CONFLICT, "the call's first try could not be dated, so it did nothing: if you still want it, make it again with a new key")
	case begun && !s.Ended():
		return target{}, refuse(signalpb.Error_CODE_NOT_FOUND, "the call is for an earlier meeting than the one that is running")
	case !s.Ended():
		return target{meeting: true, saved: forRoom}, nil
	case !begun && (outlastsMeeting || wouldSave):
		return target{saved: forRoom}, nil
	}
	return target{}, noMeeting()
}

// targetOfNamed takes a command whose caller named its meeting. Only a deletion reaches beyond that meeting.
func (s *State) targetOfNamed(command *clusterpb.Command) (target, *signalpb.Error) {
	switch {
	case s.Ended() && command.Change.GetReadmit() == nil:
		return target{}, noMeeting()
	case epochs.MeetingID(command.MeetingId) != s.MeetingID(): //mutant:command-meeting
		return target{}, refuse(signalpb.Error_CODE_NOT_FOUND, "the call names another meeting than the room's latest")
	}
	return target{meeting: true, saved: command.Delete}, nil
}

// targetOfCreate takes a command that asks for a meeting. It is for the one that ran at its first try, or else for the next.
func (s *State) targetOfCreate(command *clusterpb.Command) (target, *signalpb.Error) {
	t := s.history()
	started, ended, configured := since(t.Started, command), since(t.Ended, command), since(t.Configured, command)
	crossed := started || ended
	laterRuns := ended && !s.Ended() //mutant:create-later
	// An unsaved room's earlier meetings leave no trace, so settings that are newer than the call must stand for them.
	overruled := isRepeat(command) && configured && crossed
	// The timeline does not say whether a meeting that is over was temporary.
	mayBeTemporary := started || s.wasDetached(command)
	unsure := isRepeat(command) && ended && mayBeTemporary
	deleted := configured && s.saved == nil && s.Ended()
	switch {
	case unsure && s.Ended():
		return target{}, outdated(command, "its meeting has ended")
	case !s.changedBy(command):
	case laterRuns || overruled || unsure:
		return target{}, outdated(command, "a meeting has begun or ended")
	case isRepeat(command) && deleted:
		return target{}, outdated(command, "the room has been deleted")
	case s.mayHaveForgotten(command):
		return target{}, outdated(command, "the room is not saved, and over 10 minutes have passed")
	}
	return target{meeting: true, saved: !command.Temporary && !s.temporary}, nil
}

// wasDetached reports whether a command was first tried while changes were the meeting's own.
// Somebody who comes while a call is undecided does not keep it from being saved.
func (s *State) wasDetached(command *clusterpb.Command) bool {
	t := s.history()
	wasRunning := !s.Ended() || since(t.Ended, command)
	return t.Detached != nil && !since(t.Detached, command) && wasRunning //mutant:for-meeting
}

// begunSince reports whether a meeting has begun since the first try of a command that names none.
func (s *State) begunSince(command *clusterpb.Command) bool {
	started := s.history().Started
	if isRepeat(command) && started.GetTimeUs() != 0 { //mutant:time-over-life
		return since(started, command)
	}
	// A position says nothing of a later log, and an epoch does. The people whom a new era
	// put out come back by themselves, so a command that names no track follows them.
	found, namesTrack := epochs.Epoch(command.MeetingId), command.Change.GetMute() != nil || command.Change.GetUnpublish() != nil
	laterMeeting, followsPeople := found != 0 && s.MeetingID().Follows(found), !namesTrack && s.GoesOn(found)
	return since(started, command) || laterMeeting && !followsPeople
}

// undated reports that the time of a repeat's first try is not known.
func (s *State) undated(command *clusterpb.Command) bool {
	return isRepeat(command) && s.history().Started.GetTimeUs()-command.FirstTriedUs > (UndatedAge/2).Microseconds()
}

// removedAfter reports whether an identity was removed after a command's first try. No position tells that.
func (s *State) removedAfter(identity string, command *clusterpb.Command) bool {
	if isRepeat(command) {
		return s.RemovedSince(identity, command.FirstTriedUs)
	}
	sameMeeting := !s.begunSince(command) // In a later one, a first try is not found.
	return sameMeeting && command.FirstTriedUs != 0 && s.RemovedSince(identity, command.FirstTriedUs+clockSpread.Microseconds())
}

// changedBy reports whether a command that asks for a meeting would alter any setting.
func (s *State) changedBy(command *clusterpb.Command) bool {
	policy, metadata := settingsOf(command)
	switch saving := s.saving(command); {
	case policy != nil && !proto.Equal(changedPolicy(s.Policy(), policy), changedPolicy(s.Policy(), nil)),
		metadata != nil && metadata.Value != s.metadata:
		return true
	case command.Temporary:
		return !s.temporary
	default:
		return saving != nil && !proto.Equal(saving.Saved, s.saved)
	}
}

// opens reports whether a command would take a lock or a waiting room from the meeting or the saved room.
func (s *State) opens(command *clusterpb.Command) bool {
	change := command.Change.GetPolicy()
	from := func(old *signalpb.Policy) bool { return closes(changedPolicy(old, change), old) }
	return change != nil && (from(s.Policy()) || from(s.saved.GetPolicy()))
}

// closes reports whether a policy has a lock or a waiting room that the one before it lacks.
func closes(before, after *signalpb.Policy) bool {
	locks := after.GetLocked() && !before.GetLocked()
	return locks || after.GetWaitingRoom() && !before.GetWaitingRoom()
}

func namesMeeting(command *clusterpb.Command) bool {
	return command.MeetingId != 0 && !command.MeetingIdImplied
}

// isRepeat reports whether an earlier try of the call was left undecided.
func isRepeat(command *clusterpb.Command) bool {
	return command.Position == 0 && command.FirstTriedUs != 0
}

func sets(command *clusterpb.Command) bool {
	policy, metadata := settingsOf(command)
	return policy != nil || metadata != nil
}

func removes(command *clusterpb.Command) bool {
	return command.Identity != "" && command.Change.GetLeave() != nil
}

func noMeeting() *signalpb.Error {
	return refuse(signalpb.Error_CODE_NOT_FOUND, "the room has no meeting")
}

// outdated refuses a call that the room has moved on from. A first try leaves its key free.
func outdated(command *clusterpb.Command, what string) *signalpb.Error {
	if isRepeat(command) {
		return overtaken(what)
	}
	return &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: what + " while the call was on its way", RetryAfterMs: 1}
}

func overtaken(what string) *signalpb.Error {
	return refuse(signalpb.Error_CODE_CONFLICT, "%s since the call was first tried, so it did nothing: if you still want it, make it again with a new key", what)
}
