package room

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// MaxViewers bounds the list of those who may receive a track, in bytes.
const MaxViewers = 16 << 10

// sortedViewers returns a request's list as the log keeps it. Nil stands for everybody.
func (s *State) sortedViewers(viewers *signalpb.Viewers) (*signalpb.Viewers, *signalpb.Error) {
	switch size := proto.Size(viewers); {
	case viewers == nil:
		return nil, nil
	case size > MaxViewers:
		return nil, refuse(signalpb.Error_CODE_LIMIT, "%v", tooLong("the list of viewers", size, MaxViewers))
	}
	return &signalpb.Viewers{Identities: slices.Compact(slices.Sorted(slices.Values(viewers.Identities)))}, nil
}

func (d decision) restrict(m *signalpb.Restrict) *signalpb.Error {
	switch track := d.tracks[m.GetTrack()]; {
	case track == nil:
		return refuse(signalpb.Error_CODE_NOT_FOUND, "there is no track %d", m.GetTrack())
	case track.Participant != d.self:
		return refuse(signalpb.Error_CODE_FORBIDDEN, "only its publisher may say who receives a track")
	}
	viewers, refusal := d.sortedViewers(m.Viewers)
	d.entry.Event.Kind = &signalpb.Event_Restricted{Restricted: &signalpb.Restrict{Track: m.Track, Viewers: viewers}}
	return refusal
}

func (s *State) applyRestriction(m *signalpb.Restrict) {
	if track := proto.CloneOf(s.tracks[m.Track]); track != nil {
		track.Viewers = m.Viewers
		s.tracks[track.Id] = track
	}
}

// mayView takes a second connection for its participant.
func (s *State) mayView(m *logpb.Member, track *signalpb.Track) bool {
	if principal := m.GetCredentials().GetTransport().GetReceivesFor(); HasGatewayDTLS(m) && s.members[principal] != nil {
		m = s.members[principal]
	}
	identity := m.GetParticipant().GetIdentity()
	return media.Offered(track, identity) || m.Participant.Id == track.Participant || recording.IsRecorder(identity)
}

// owedByViewers returns the entries that clear the slots of those from whom some tracks are kept.
func (s *State) owedByViewers(tracks ...uint32) (entries []*logpb.Entry) {
	for _, id := range tracks {
		track := s.tracks[id]
		if track.GetViewers() == nil {
			continue
		}
		for _, viewer := range slices.Sorted(maps.Keys(s.viewers[id])) {
			m := s.members[viewer]
			for _, sub := range m.GetSubscriptions() {
				if sub.Track == id && !s.mayView(m, track) {
					cleared := &signalpb.Event_Subscribed{Subscribed: &signalpb.Subscription{Slot: sub.Slot}}
					entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Actor: viewer, Kind: cleared}})
				}
			}
		}
	}
	return entries
}
