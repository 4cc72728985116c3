package recording

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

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

// Report returns the entry that a recorder's report comes to, or nil if it changes nothing.
func (l List) Report(report *adminpb.RecorderReport) *logpb.Entry {
	entry := l.outcomeOf(report)
	if entry != nil {
		entry.GetRecording().ReportSequence = report.Sequence
	}
	return entry
}

func (l List) outcomeOf(report *adminpb.RecorderReport) *logpb.Entry {
	switch held, vacant := l.HeldBy(report.Holder), l.first(Vacant); {
	case report.Id == "" && held == nil && vacant != nil:
		return change(vacant, func(r *logpb.Recording) {
			r.Holder, r.Part, r.Shown.Recorder = report.Holder, r.Part+1, report.Recorder
		})
	case l.Find(report.Id) == nil,
		l.Find(report.Id) != held: //mutant:recording-holder
		return nil
	case report.Sequence < held.GetReportSequence(): // It was overtaken.
		return nil
	}
	return change(l.Find(report.Id), func(r *logpb.Recording) { follow(r, report) })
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
		shown.Files, shown.Holes, shown.Truncated = result.Files, result.Holes, result.Truncated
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

// Lose returns the entry that takes a recording from a recorder that has fallen silent.
func Lose(r *logpb.Recording) *logpb.Entry {
	return change(r, func(r *logpb.Recording) {
		vacate(r)
		r.Shown.Problem = "the recorder " + r.Shown.Recorder + " stopped answering"
	})
}

// Lack returns the entry that lists a time in which a recording's recorder has not asked for every track, or nil if that is listed.
// Since is when that began on the room's clock, or 0 if it is over.
func Lack(r *logpb.Recording, since, now time.Duration) *logpb.Entry {
	const mostHoles = 32
	at := func(clock time.Duration) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, int64(clock))) }
	n := len(r.Shown.Holes)
	switch open := n > 0 && r.Shown.Holes[n-1].To == nil; {
	case open && since == 0:
		return change(r, func(r *logpb.Recording) { r.Shown.Holes[n-1].To = at(now) })
	case open, since == 0, now-since <= ShortestHole:
		return nil
	case n == mostHoles: // The last one grows.
		return change(r, func(r *logpb.Recording) { r.Shown.Holes[n-1].To = nil })
	}
	return change(r, func(r *logpb.Recording) { r.Shown.Holes = append(r.Shown.Holes, &adminpb.Span{From: at(since)}) })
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
