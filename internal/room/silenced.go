package room

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Somebody who must join again publishes its tracks as it last knew them. The log may no
// longer have the events that would tell it of a moderator's mute, so the state keeps that.

// republishWindow is how long after its first track a client is taken to be publishing its old ones, and not new ones.
// It does not count from the join, since an outage of any length can come between.
const republishWindow = 2 * time.Minute

// trackSilences takes each entry before it is applied.
func (s *State) trackSilences(entry *logpb.Entry) {
	event := entry.Event
	track := event.GetPublished()
	if track == nil {
		track = s.tracks[max(event.GetMuted().GetTrack(), event.GetUnpublished().GetTrack())]
	}
	m := s.members[track.GetParticipant()]
	if m == nil {
		return
	}
	switch published := event.GetPublished() != nil; {
	case len(m.SilencedBefore) == 0:
	case published && m.RepublishedUs == 0:
		m.RepublishedUs = entry.TimeUs
	case published && entry.TimeUs-m.RepublishedUs > republishWindow.Microseconds():
		m.SilencedBefore = nil
	// Until she opens or stops one herself, she may have further tracks of that source.
	case !published && event.Actor == track.Participant && !event.GetMuted().GetMuted():
		m.SilencedBefore = withoutSource(m.SilencedBefore, track.Source)
	}
	switch {
	case event.Actor != track.Participant:
		m.Silenced = append(withoutSource(m.Silenced, track.Source), track.Source)
	case !event.GetMuted().GetMuted():
		m.Silenced = withoutSource(m.Silenced, track.Source)
	}
}

func withoutSource(all []signalpb.Source, source signalpb.Source) []signalpb.Source {
	return slices.DeleteFunc(slices.Clone(all), func(other signalpb.Source) bool { return other == source })
}

// silencedSources returns what a participant that has missed the end of its feed must not open unawares.
func silencedSources(m *logpb.Member) []signalpb.Source {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.GetSilenced(), m.GetSilencedBefore()))))
}

// LoseFeed returns the entry for a participant that is told to join again without the rest of its feed, or nil if none is needed.
func (s *State) LoseFeed(id uint32) *logpb.Entry {
	if m := s.members[id]; m == nil || m.FeedLost {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_FeedLost{FeedLost: id}}
}

// owesMute reports whether a track is open only because its publisher may have missed that it was muted.
// An unsignalled one cannot unmute, so for it, connecting again is that.
func (s *State) owesMute(track *signalpb.Track) bool {
	m := s.members[track.GetParticipant()]
	return !track.GetMuted() && !Unsignalled(m) && slices.Contains(m.GetSilencedBefore(), track.GetSource())
}
