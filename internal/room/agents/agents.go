// Package agents holds the rules for a meeting's dispatches of agents: which jobs they come to, and which bot has each.
// Like the rest of a room's state, it is a pure function of the log.
//
// A bot may join only while its token names a job's holder, and it is put out before that holder changes.
// So every prefix of a log has at most one bot in the room for each job.
package agents

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The states of a job. Each attempt goes from Starting to Running, and one that is given up leaves the job Waiting or Failed.
const (
	Starting = "starting"
	Running  = "running"
	Waiting  = "waiting"
	Finished = "finished"
	Failed   = "failed"
)

// The types of a dispatch: one job for the room, one for each person who has a track, or one for each person.
const (
	ForRoom        = "room"
	ForPublisher   = "publisher"
	ForParticipant = "participant"
)

// Room is what the rules need of the rest of a room's state.
type Room interface {
	Identified(identity string) *logpb.Member
	Members() []*logpb.Member
	Publishes(participant uint32) bool
	MeetingID() epochs.MeetingID
	Ended() bool
	Dismiss(participant uint32, reason signalpb.Leave_Reason) *logpb.Entry
}

// List is a meeting's dispatches and jobs. Each is replaced and never changed. Only a log's replay may call the methods named Apply.
type List struct {
	room       Room
	dispatches []*adminpb.Dispatch
	jobs       []*logpb.Job
	begun      bool
}

// Key names a job through all of its attempts.
type Key struct{ Dispatch, Subject string }

// KeyOf returns a job's key.
func KeyOf(job *logpb.Job) Key { return Key{job.GetDispatch(), job.GetShown().GetSubject()} }

// Held reports whether a job has a bot, or one on its way.
func Held(job *logpb.Job) bool { return job.Shown.State == Starting || job.Shown.State == Running }

// Restore is the inverse of Snapshot.
func Restore(from *logpb.Agents, room Room) List {
	return List{room, slices.Clone(from.GetDispatches()), slices.Clone(from.GetJobs()), from.GetBegun()}
}

// Snapshot returns nil for a meeting that has had no dispatch.
func (l *List) Snapshot() *logpb.Agents {
	if len(l.dispatches) == 0 && !l.begun {
		return nil
	}
	return &logpb.Agents{Dispatches: l.dispatches, Jobs: l.jobs, Begun: l.begun}
}

// Jobs returns those that have been taken. The slice holds until the list next changes.
func (l *List) Jobs() []*logpb.Job { return l.jobs }

// Shown returns what the admin API says of the dispatches.
func (l *List) Shown() (shown []*adminpb.Dispatch) {
	for _, d := range l.dispatches {
		d = proto.CloneOf(d)
		for _, job := range l.jobs {
			if job.Dispatch == d.Id {
				d.Jobs = append(d.Jobs, job.Shown)
			}
		}
		shown = append(shown, d)
	}
	return shown
}

// HeldBy returns the job that has a holder, or nil.
func (l *List) HeldBy(holder uint64) *logpb.Job {
	return first(l.jobs, func(job *logpb.Job) bool { return holder != 0 && job.Holder == holder })
}

// Stray reports whether a transport is a bot's, and no job has its holder.
func (l *List) Stray(t *signalpb.Transport) bool {
	return t.GetJob() != 0 && l.HeldBy(t.GetJob()) == nil
}

// IsBot reports whether a session is that of a job's bot.
func IsBot(m *logpb.Member) bool { return m.GetCredentials().GetTransport().GetJob() != 0 }

// IsProgram reports whether a session is a bot's, or that of another program which is there only for people, such as an avatar.
func IsProgram(c *logpb.Credentials) bool { return c.GetTransport().GetJob() != 0 || c.GetAgent() }

// Bot returns the session of a job's bot, or nil.
func (l *List) Bot(job *logpb.Job) *logpb.Member {
	if m := l.room.Identified(job.Shown.Identity); IsBot(m) && m.Credentials.Transport.Job == job.Holder {
		return m
	}
	return nil
}

func (l *List) dispatch(id string) *adminpb.Dispatch {
	return first(l.dispatches, func(d *adminpb.Dispatch) bool { return d.Id == id })
}

func (l *List) job(key Key) *logpb.Job {
	return first(l.jobs, func(job *logpb.Job) bool { return KeyOf(job) == key })
}

// Apply applies an entry's change.
func (l *List) Apply(change *logpb.Agents, nowUs int64) {
	now := timestamppb.New(time.UnixMicro(nowUs))
	l.begun = l.begun || change.Begun
	l.dispatches = slices.DeleteFunc(l.dispatches, func(d *adminpb.Dispatch) bool { return slices.Contains(change.Deleted, d.Id) })
	l.jobs = slices.DeleteFunc(l.jobs, func(job *logpb.Job) bool { return slices.Contains(change.Deleted, job.Dispatch) })
	for _, d := range change.Dispatches {
		d = proto.CloneOf(d)
		d.Created = cmp.Or(d.Created, now)
		l.dispatches = replace(l.dispatches, l.dispatch(d.Id), d)
	}
	for _, job := range change.Jobs {
		l.put(edited(job, func(job *logpb.Job) { job.Shown.Started = cmp.Or(job.Shown.Started, now) }))
	}
	l.forgetLeavers()
}

// ApplyJoin follows each join. A bot that had finished may come back, since clients leave before they join again.
func (l *List) ApplyJoin(t *signalpb.Transport) {
	if job := l.HeldBy(t.GetJob()); job != nil {
		l.put(edited(job, func(job *logpb.Job) { job.Shown.State, job.HasJoined = Running, true }))
	}
}

// ApplyLeave follows each departure. A bot has finished unless it was lost: it has left, or somebody has put it out.
func (l *List) ApplyLeave(t *signalpb.Transport, reason signalpb.Leave_Reason) {
	if job := l.HeldBy(t.GetJob()); job != nil &&
		reason != signalpb.Leave_REASON_TIMED_OUT { //mutant:lost-bot-unfinished
		l.put(edited(job, func(job *logpb.Job) {
			job.Shown.State = Finished
			if reason == signalpb.Leave_REASON_REMOVED {
				job.Holder = 0
			}
		}))
	}
	if reason != signalpb.Leave_REASON_REPLACED { // Her next session follows at once.
		l.forgetLeavers()
	}
}

// ApplyEnd follows a meeting's final end.
func (l *List) ApplyEnd() { *l = List{room: l.room} }

// forgetLeavers drops the jobs that have neither a bot nor their person.
func (l *List) forgetLeavers() {
	l.jobs = slices.DeleteFunc(l.jobs, func(job *logpb.Job) bool {
		return job.Shown.Subject != "" && !Held(job) && l.room.Identified(job.Shown.Subject) == nil
	})
}

func (l *List) put(job *logpb.Job) { l.jobs = replace(l.jobs, l.job(KeyOf(job)), job) }

func edited(job *logpb.Job, edit func(*logpb.Job)) *logpb.Job {
	job = proto.CloneOf(job)
	edit(job)
	return job
}

func entryOf(change *logpb.Agents) *logpb.Entry {
	return &logpb.Entry{Detail: &logpb.Entry_Agents{Agents: change}}
}

func first[T any](all []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(all, match); i >= 0 {
		return all[i]
	}
	return nil
}

// replace appends the new element if the old one is nil.
func replace[T any](all []*T, old, next *T) []*T {
	if old == nil {
		return append(all, next)
	}
	all[slices.Index(all, old)] = next
	return all
}
