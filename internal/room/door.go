package room

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/room/restoring"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// An owner that has missed a roll call may have the only record of its meeting's latest lock and removals. It is too late
// to hand the room back, so its successor takes those as it would a backup's: by their dates, and only to keep people out.

// doorDates has when a change last named the lock, and the waiting room.
type doorDates struct{ lockUs, waitingRoomUs int64 }

func (d *doorDates) note(entry *logpb.Entry) {
	if entry.Event.GetPolicy() == nil { // It may have been rejected after all.
		return
	}
	if entry.SetsLock {
		d.lockUs = entry.TimeUs
	}
	if entry.SetsWaitingRoom {
		d.waitingRoomUs = entry.TimeUs
	}
}

// Door returns what keeps people out of the meeting, or nil if nothing does. It leaves out what was decided from some time on.
func (s *State) Door(undecidedFrom time.Duration) *clusterpb.Door {
	if s.Version() < version.LateDoors || s.Ended() {
		return nil
	}
	door, beforeUs := &clusterpb.Door{MeetingId: uint64(s.MeetingID())}, undecidedFrom.Microseconds()
	door.Removals = slices.DeleteFunc(s.RemovalsInForce(undecidedFrom), func(r *logpb.Removal) bool { return joining.DateOf(r) >= beforeUs })
	locked, waits := s.Policy().GetLocked() && s.door.lockUs < beforeUs, s.Policy().GetWaitingRoom() && s.door.waitingRoomUs < beforeUs
	if locked {
		door.PolicyUs = s.door.lockUs
	}
	if waits {
		door.PolicyUs = max(door.PolicyUs, s.door.waitingRoomUs)
	}
	if locked || waits {
		door.Policy = &signalpb.Policy{Locked: &locked, WaitingRoom: &waits}
	}
	if door.Policy == nil && len(door.Removals) == 0 {
		return nil
	}
	return door
}

// TakeDoor returns the entries that give the meeting what it lacks of an earlier owner's door.
func (s *State) TakeDoor(door *clusterpb.Door) (entries []*logpb.Entry) {
	if s.Version() < version.LateDoors || !s.GoesOn(epochs.Epoch(door.MeetingId)) {
		return nil
	}
	late := &signalpb.Policy{
		Locked:      new(door.Policy.GetLocked() && door.PolicyUs > s.door.lockUs),
		WaitingRoom: new(door.Policy.GetWaitingRoom() && door.PolicyUs > s.door.waitingRoomUs),
	}
	live := changedPolicy(nil, s.Policy())
	if closed := changedPolicy(nil, restoring.Closed(live, late)); !proto.Equal(closed, live) {
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Policy{Policy: closed}}})
	}
	removals, _ := s.restoreRemovals(&clusterpb.RestoreLog{Removals: door.Removals}) // It refuses what the log has already.
	return append(entries, removals...)
}
