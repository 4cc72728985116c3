package agents

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// maxJobs is how many a meeting has at once. Further people get a bot when others have left.
	maxJobs = 256
	// maxFalseStarts is how many attempts a job gets if no bot of its has ever joined. One that has run is tried for as long as it is wanted.
	maxFalseStarts = 5
)

// Vacancy is a job that needs a bot.
type Vacancy struct {
	Dispatch *adminpb.Dispatch
	Type     string
	// Subject is nil for the type ForRoom, and Last is nil before the first attempt.
	Subject *signalpb.Participant
	Last    *logpb.Job
}

// Key returns that of the job.
func (v Vacancy) Key() Key { return Key{v.Dispatch.Id, v.Subject.GetIdentity()} }

// Next returns the job as its next attempt begins, but for what the taker chooses.
func (v Vacancy) Next() *logpb.Job {
	last := v.Last.GetShown()
	return &logpb.Job{
		Shown:    &adminpb.Job{State: Starting, Problem: last.GetProblem(), Attempt: last.GetAttempt() + 1, Subject: v.Subject.GetIdentity()},
		Dispatch: v.Dispatch.Id, SubjectSession: v.Subject.GetId(), HasJoined: v.Last.GetHasJoined(),
	}
}

// Vacancies returns the jobs that have no bot, or one that is silent. Automatic adds those of the agent with no name.
// A dispatch that has no type yet has those of every type.
func (l *List) Vacancies(automatic bool, silent func(*logpb.Job) bool) (all []Vacancy) {
	dispatches := l.dispatches
	if automatic && l.automatic() != nil {
		dispatches = append(slices.Clip(dispatches), l.automatic())
	}
	if len(dispatches) == 0 || l.room.Ended() {
		return nil
	}
	jobs := map[Key]*logpb.Job{}
	for _, job := range l.jobs {
		jobs[KeyOf(job)] = job
	}
	var people []*signalpb.Participant
	if slices.ContainsFunc(dispatches, func(d *adminpb.Dispatch) bool { return d.Type != ForRoom }) {
		people = l.people()
	}
	consider := func(v Vacancy) {
		v.Last = jobs[v.Key()]
		if cmp.Or(v.Dispatch.Type, v.Type) == v.Type && l.vacant(v, silent) {
			all = append(all, v)
		}
	}
	for _, d := range dispatches {
		consider(Vacancy{Dispatch: d, Type: ForRoom})
		for _, person := range people {
			consider(Vacancy{Dispatch: d, Type: ForParticipant, Subject: person})
			if l.room.Publishes(person.Id) {
				consider(Vacancy{Dispatch: d, Type: ForPublisher, Subject: person})
			}
		}
	}
	return all
}

// people returns those for whom there can be a job.
func (l *List) people() (people []*signalpb.Participant) {
	for _, m := range l.room.Members() {
		if !IsProgram(m.Credentials) && !m.Participant.GetGrants().GetHidden() {
			people = append(people, m.Participant)
		}
	}
	return people
}

func (l *List) vacant(v Vacancy, silent func(*logpb.Job) bool) bool {
	switch job := v.Last; {
	case job == nil:
		return len(l.jobs) < maxJobs
	case Held(job):
		return !v.Dispatch.Asked.GetNeverRestart() && silent(job) //mutant:one-holder
	}
	hasJoinedAgain := v.Subject.GetId() != v.Last.SubjectSession
	return v.Last.Shown.State == Waiting || hasJoinedAgain
}

// Take returns the entries that give a vacancy to a taker, or none if that was offered another attempt than the next.
func (l *List) Take(v Vacancy, taker *logpb.Job) (entries []*logpb.Entry) {
	job, shown := v.Next(), taker.GetShown()
	if shown.GetAttempt() != job.Shown.Attempt { //mutant:next-attempt
		return nil
	}
	job.Holder, job.Shown.Id, job.Shown.Identity, job.Shown.Server = taker.Holder, shown.Id, shown.Identity, shown.Server
	change := &logpb.Agents{Jobs: []*logpb.Job{job}, Begun: l.dispatch(v.Dispatch.Id) == nil}
	if v.Dispatch.Type == "" {
		typed := proto.CloneOf(v.Dispatch)
		typed.Type, change.Dispatches = v.Type, []*adminpb.Dispatch{typed}
	}
	if v.Last != nil && Held(v.Last) {
		entries, job.Shown.Problem = l.dismiss(v.Last, signalpb.Leave_REASON_TIMED_OUT), ProblemSilent
	}
	return append(entries, entryOf(change))
}

// ProblemSilent is that of a job whose bot, or its server, has crashed.
const ProblemSilent = "the bot stopped answering"

// End returns the entry that ends the attempt of a job whose bot is not in the room. With no problem, the job has finished.
func (l *List) End(job *logpb.Job, problem string) *logpb.Entry {
	ended := edited(job, func(job *logpb.Job) { job.Holder, job.Shown.State, job.Shown.Problem = 0, Waiting, problem })
	switch hopeless := !job.HasJoined && job.Shown.Attempt >= maxFalseStarts; {
	case problem == "":
		ended.Shown.State = Finished
	case hopeless, job.HasJoined && l.dispatch(job.Dispatch).Asked.GetNeverRestart():
		ended.Shown.State = Failed
	}
	return entryOf(&logpb.Agents{Jobs: []*logpb.Job{ended}})
}
