package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// sceneMetadata is the most that each join and leave may repeat of the room's metadata.
	sceneMetadata = 1 << 10
	// scenePeople is how many bytes of participants a meeting's end lists with their attributes. The rest have none.
	scenePeople = 256 << 10
)

// Started returns when the present meeting began, on the room's clock, or 0 if that is not known.
func (s *State) Started() time.Duration { return time.Duration(s.boundary.timeUs) * time.Microsecond }

// SceneOf returns that of an entry which is yet to be added, or nil if it begins or ends no meeting, session or track.
func (s *State) SceneOf(entry *logpb.Entry, now time.Duration) *logpb.Scene {
	var people []*signalpb.Participant
	var tracks []*signalpb.Track
	event, credentials := entry.Event, entry.GetCredentials()
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Moved:
		return &logpb.Scene{Roster: &signalpb.Roster{Life: uint64(s.Epoch())}, StartedUs: now.Microseconds()}
	case *signalpb.Event_Joined:
		people = append(people, kind.Joined)
	case *signalpb.Event_Left:
		left := s.members[kind.Left.Participant]
		people, credentials = append(people, left.GetParticipant()), left.GetCredentials()
		for _, id := range s.tracksOf[kind.Left.Participant] {
			tracks = append(tracks, s.tracks[id])
		}
	case *signalpb.Event_Published:
		return s.sceneOfTrack(kind.Published)
	case *signalpb.Event_Unpublished:
		return s.sceneOfTrack(s.tracks[kind.Unpublished.Track])
	case *signalpb.Event_Ended:
		return s.SceneOfEnd()
	default:
		return nil
	}
	scene := s.Scene()
	scene.Roster.Participants, scene.Roster.Tracks = people, tracks
	if len(s.metadata) > sceneMetadata {
		scene.Roster.Metadata = ""
	}
	switch {
	case !isPerson(people[0], credentials):
	case event.GetJoined() != nil:
		scene.Participants++
	case s.Publishes(people[0].GetId()):
		scene.Participants, scene.Publishers = scene.Participants-1, scene.Publishers-1
	default:
		scene.Participants--
	}
	return scene
}

// Scene returns the meeting as it is, with none of its participants and tracks.
func (s *State) Scene() *logpb.Scene {
	scene := &logpb.Scene{Roster: s.RosterHead(), StartedUs: s.boundary.timeUs, Participants: uint32(s.People())}
	for id := range s.tracksOf {
		if m := s.members[id]; s.Publishes(id) && isPerson(m.GetParticipant(), m.GetCredentials()) {
			scene.Publishers++
		}
	}
	return scene
}

func (s *State) sceneOfTrack(track *signalpb.Track) *logpb.Scene {
	publisher := withoutAttributes(s.members[track.Participant].Participant)
	roster := &signalpb.Roster{Life: uint64(s.MeetingID()), Participants: []*signalpb.Participant{publisher}, Tracks: []*signalpb.Track{track}}
	return &logpb.Scene{Roster: roster, StartedUs: s.boundary.timeUs}
}

// SceneOfEnd returns that of the meeting's end.
func (s *State) SceneOfEnd() *logpb.Scene {
	roster, size := s.RosterHead(), 0
	for _, m := range s.Members() {
		who := m.Participant
		size += proto.Size(who)
		if size > scenePeople {
			who = withoutAttributes(who)
		}
		roster.Participants = append(roster.Participants, who)
	}
	roster.Tracks = s.Tracks()
	return &logpb.Scene{Roster: roster, StartedUs: s.boundary.timeUs}
}

func withoutAttributes(p *signalpb.Participant) *signalpb.Participant {
	p = shallowCopy(p)
	p.Attributes = nil
	return p
}
