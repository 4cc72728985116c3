package room

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// boundary is where a meeting last began or ended. A new era's end and start do not count, since the meeting goes on.
type boundary struct {
	position uint64
	timeUs   int64
}

// clockSpread is well over what an owner's reading of the shard's clock can be ahead of the date of a first try.
const clockSpread = 50 * time.Millisecond

// since reports whether something happened after a command's first try. A position is exact, but
// it is from when the store answered the gateway, which may have been long after the call.
func since(moment *logpb.Moment, command *clusterpb.Command) bool {
	if command.Position != 0 {
		clearlyLater := command.FirstTriedUs != 0 && moment.GetTimeUs() > command.FirstTriedUs+clockSpread.Microseconds()
		return clearlyLater ||
			moment.GetPosition() > command.Position //mutant:boundary-position
	}
	return command.FirstTriedUs != 0 && moment.GetTimeUs() > command.FirstTriedUs //mutant:boundary-time
}

// history returns the timeline.
func (s *State) history() *logpb.Timeline {
	if s.timeline != nil {
		return s.timeline
	}
	return s.guessTimeline()
}

// guessTimeline is for a log that has none yet. Anything may have happened as late as its last boundary.
func (s *State) guessTimeline() *logpb.Timeline {
	last := &logpb.Moment{Position: s.boundary.position, TimeUs: s.boundary.timeUs}
	guess := &logpb.Timeline{Started: last}
	if s.EndedForGood() {
		guess.Ended = last
	}
	if s.EndedForGood() || s.detached() {
		guess.Detached = last
	}
	if s.saved != nil || s.Policy() != nil || s.metadata != "" {
		guess.Configured = last
	}
	return guess
}

// detached reports whether changes to the running meeting are its own, and no longer the saved room's.
func (s *State) detached() bool { return s.visited() || s.temporary }

// trackTimeline takes each entry once all else has been applied.
func (s *State) trackTimeline(entry *logpb.Entry) {
	if s.Version() < version.Timeline {
		return
	}
	if inherited := entry.GetSaving().GetSaved().GetTimeline(); inherited != nil { //mutant:inherit-timeline
		s.inherit(inherited)
	}
	s.timeline = s.history()
	s.trackDates(entry)
	t, now := s.timeline, func() *logpb.Moment { return &logpb.Moment{Position: s.position, TimeUs: entry.TimeUs} }
	switch crossed := s.boundary.position == s.position; {
	case crossed && s.Ended():
		t.Ended = now()
	case crossed:
		t.Started, t.Detached = now(), nil
	case t.Detached == nil && s.detached():
		t.Detached = now()
	}
	t.SinceUs = cmp.Or(t.SinceUs, entry.TimeUs)
	if configures(entry) {
		t.Configured = now() //mutant:note-configured
	}
	if configures(entry) && deletesSaved(entry) {
		s.ApplyRevocation(entry.TimeUs)
	}
}

// inherit takes the timeline that the store has kept with the saved settings. Unless a log has bequeathed it, it has only their date.
func (s *State) inherit(kept *logpb.Timeline) {
	s.timeline = new(logpb.Timeline)
	if kept.SavedUs != 0 && kept.Started == nil {
		s.timeline = s.guessTimeline()
	}
	proto.Merge(s.timeline, kept)
}

// configures reports whether somebody has set something for the meeting or the room.
func configures(entry *logpb.Entry) bool {
	saves := entry.Saving != nil && entry.GetOpened() == nil
	return saves || entry.Temporary || entry.Event.GetPolicy() != nil || entry.Event.GetMetadata() != nil
}

// timelineNeededUntil is how long a log must stay for its timeline, which an unsaved room has nowhere else to keep.
func (s *State) timelineNeededUntil() time.Duration {
	t := s.timeline
	if s.saved != nil || t.GetConfigured() == nil {
		return 0
	}
	return time.Duration(max(t.Configured.TimeUs, t.Ended.GetTimeUs()))*time.Microsecond + appRepeats
}

// mayHaveForgotten reports whether a repeat is so late that a timeline which spoke against it could have gone with its log.
func (s *State) mayHaveForgotten(command *clusterpb.Command) bool {
	if !isRepeat(command) || s.saved != nil || s.measure == nil {
		return false
	}
	started := s.history().Started
	reachesBack := started.GetTimeUs() != 0 && !since(started, command)
	return !reachesBack && s.measure().Now > time.Duration(command.FirstTriedUs)*time.Microsecond+appRepeats
}

// Bequest returns the timeline for the room's next log, or nil if that needs none.
func (s *State) Bequest() *logpb.Timeline {
	if s.saved == nil || s.timeline == nil {
		return nil
	}
	t := proto.CloneOf(s.timeline)
	for _, moment := range []*logpb.Moment{t.Started, t.Detached, t.Ended, t.Configured} {
		if moment != nil {
			moment.Position = 0
		}
	}
	return t
}
