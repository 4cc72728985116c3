package recording

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// maxFalseStarts is how many recorders may give up on a recording that has never been active, as with
	// a wrong stream key. One that has been active is tried again for as long as it is wanted.
	maxFalseStarts = 5
	// vacantTimeout is how long a recording may lack a recorder before that is its problem.
	vacantTimeout = 5 * time.Second
	// finishTimeout is how long after its stop a recording fails, so that its room's log can go.
	finishTimeout = 24 * time.Hour
)

// Report returns the entry that a recorder's report comes to, or nil if it changes nothing. Now is the room's clock.
func (l List) Report(report *adminpb.RecorderReport, now time.Duration) *logpb.Entry {
	entry := l.outcomeOf(report, now)
	if entry != nil {
		entry.GetRecording().ReportSequence = report.Sequence
	}
	return entry
}

func (l List) outcomeOf(report *adminpb.RecorderReport, now time.Duration) *logpb.Entry {
	switch held, vacant := l.HeldBy(report.Holder), l.first(Vacant); {
	case report.Id == "" && held == nil && vacant != nil:
		return change(vacant, func(r *logpb.Recording) {
			r.Holder, r.Part, r.Shown.Recorder = report.Holder, r.Part+1, report.Recorder
			listLateStart(r.Shown, now)
		})
	case l.Find(report.Id) == nil,
		l.Find(report.Id) != held: //mutant:recording-holder
		return nil
	case report.Sequence < held.GetReportSequence(): // It was overtaken.
		return nil
	}
	reported := l.Find(report.Id)
	return change(reported, func(r *logpb.Recording) {
		listPastLapses(r.Shown, report.PastLapses)
		follow(r, report)
		listLapse(r.Shown, reported.Shown.State, cmp.Or(report.Lapsed, timestampOf(now)))
	})
}

// follow edits a recording to match its holder's report.
func follow(r *logpb.Recording, report *adminpb.RecorderReport) {
	shown := r.Shown
	shown.Location = report.Location
	// Why the last recorder was lost stays on show until this one has something to say.
	if report.Capturing || report.Problem != "" || shown.State == Finishing {
		shown.Problem = report.Problem
	}
	switch result := report.Result; {
	case shown.State == Finishing && result != nil:
		shown.State, shown.Problem = Finished, result.Problem
		if shown.Format == RTMP {
			closeHole(shown, shown.Stopped)
		} else {
			shown.Files, shown.Holes, shown.Truncated = result.Files, result.Holes, result.Truncated
		}
		if result.Problem != "" {
			shown.State = Failed
		}
	case report.Release:
		vacate(r)
		if report.Problem != "" {
			r.Failures++
		}
	case shown.State == Finishing:
	case report.Capturing:
		shown.State = Active
	case shown.State == Active:
		shown.State = Interrupted
	}
}

func vacate(r *logpb.Recording) {
	r.Holder = 0
	if r.Shown.State == Active {
		r.Shown.State = Interrupted
	}
}

// Lose returns the entry that takes a recording from a recorder that has been silent since a time on the room's clock.
func Lose(held *logpb.Recording, since time.Duration) *logpb.Entry {
	return change(held, func(r *logpb.Recording) {
		vacate(r)
		r.Shown.Problem = "the recorder " + r.Shown.Recorder + " stopped answering"
		listLapse(r.Shown, held.Shown.State, timestampOf(since))
	})
}

// Overdue returns the entry that a recording needs though nobody has asked for one, or nil. Now is the room's clock.
func Overdue(r *logpb.Recording, now time.Duration) *logpb.Entry {
	const noRecorder = problemNoRecorder + ": none is running, or all are full"
	if !Vacant(r) && r.Shown.State != Finishing {
		return nil
	}
	return change(r, func(r *logpb.Recording) {
		switch shown := r.Shown; {
		case shown.State == Starting && r.Failures >= maxFalseStarts:
			shown.State, r.Part = Finishing, 0 // No part has anything to finish.
		case shown.State == Finishing && r.Part == 0:
			shown.State, shown.Problem = Failed, cmp.Or(shown.Problem, problemNeverTaken)
		case shown.State == Finishing && now > time.Duration(shown.Stopped.AsTime().UnixNano())+finishTimeout:
			shown.State, shown.Problem = Failed, "no recorder finished the recording within a day: "+cmp.Or(shown.Problem, noRecorder)
		case Vacant(r) && now > time.Duration(r.ChangedUs)*time.Microsecond+vacantTimeout:
			shown.Problem = noRecorder
		}
	})
}
