package agents

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// MaxDispatches is how many a meeting lists. The oldest that is over makes way for a new one.
	MaxDispatches = 32
	// MaxName bounds an agent's name, and that of its deployment.
	MaxName = 256
	// maxDispatch is in bytes. Apps put whole prompts in a dispatch's metadata.
	maxDispatch = 32 << 10
)

// Check says why no meeting would take these dispatches, if none would.
func Check(all ...*adminpb.NewDispatch) error {
	if len(all) > MaxDispatches {
		return fmt.Errorf("a meeting may have %d dispatches", MaxDispatches)
	}
	for _, asked := range all {
		switch {
		case len(asked.GetAgent()) > MaxName || len(asked.GetDeployment()) > MaxName:
			return fmt.Errorf("the name of an agent, or of its deployment, has up to %d bytes", MaxName)
		case proto.Size(asked) > maxDispatch:
			return fmt.Errorf("a dispatch has up to %d KiB with its metadata and attributes", maxDispatch>>10)
		}
	}
	return nil
}

// Begun reports whether the meeting has had its first dispatches.
func (l *List) Begun() bool { return l.begun }

// Add returns the entry that adds dispatches which have passed Check. Initial says that they are the meeting's first.
func (l *List) Add(dispatches []*adminpb.Dispatch, initial bool) (*logpb.Entry, error) {
	change, excess := &logpb.Agents{Dispatches: dispatches, Begun: initial}, len(l.dispatches)+len(dispatches)-MaxDispatches
	for _, d := range l.dispatches {
		if len(change.Deleted) < excess && l.over(d) {
			change.Deleted = append(change.Deleted, d.Id)
		}
	}
	if len(change.Deleted) < excess {
		return nil, fmt.Errorf("a meeting may have %d dispatches that are not over", MaxDispatches)
	}
	return entryOf(change), nil
}

// over reports whether a dispatch will have no further bot.
func (l *List) over(d *adminpb.Dispatch) bool {
	job := l.job(Key{Dispatch: d.Id})
	return job != nil && slices.Contains([]string{Finished, Failed}, job.Shown.State)
}

// Delete returns the entries that put a dispatch's bots out and then delete it, or nil if there is no such dispatch.
func (l *List) Delete(id string) (entries []*logpb.Entry) {
	if l.dispatch(id) == nil {
		return nil
	}
	for _, job := range l.jobs {
		if job.Dispatch == id {
			entries = append(entries, l.dismiss(job, signalpb.Leave_REASON_LEFT)...)
		}
	}
	return append(entries, entryOf(&logpb.Agents{Deleted: []string{id}}))
}

// dismiss returns the entry that puts a job's bot out, if it is in the room.
func (l *List) dismiss(job *logpb.Job, reason signalpb.Leave_Reason) []*logpb.Entry {
	if bot := l.Bot(job); bot != nil { //mutant:dismiss-bot
		return []*logpb.Entry{l.room.Dismiss(bot.Participant.Id, reason)}
	}
	return nil
}

// automatic returns the dispatch that a meeting gets for the agent with no name, or nil if it has had its first.
// It is not in the list until its first job is taken.
func (l *List) automatic() *adminpb.Dispatch {
	if l.begun { //mutant:automatic-once
		return nil
	}
	return &adminpb.Dispatch{Id: fmt.Sprintf("AD_%x", uint64(l.room.MeetingID())), Asked: new(adminpb.NewDispatch)}
}
