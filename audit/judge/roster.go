package judge

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// checkRosters replays the log, and holds to it every roster that a joiner or the admin API was given.
func (t *trial) checkRosters(r *room) {
	shown := map[uint64][]*signalpb.Roster{}
	for _, s := range r.sessions {
		if s.roster != nil {
			shown[s.roster.Position] = append(shown[s.roster.Position], s.roster)
		}
	}
	answers(t, http.MethodGet, r.name, "", func(call record.Call, room *adminpb.Room) {
		position := room.GetRoster().GetPosition()
		if known := r.seenBy(call.From); position < known {
			t.fail(State, call.From, "the roster of %s is at %d, after clients had seen %d", r.name, position, known)
		}
		shown[position] = append(shown[position], room.Roster)
	})
	state := model{meetingID: r.log[1].GetEpoch(), people: map[uint32]*signalpb.Participant{}, tracks: map[uint32]*signalpb.Track{}}
	for position := uint64(1); position <= r.last; position++ {
		state.apply(r.event(position))
		for _, got := range shown[position] {
			t.count("rosters", 1)
			slices.SortFunc(got.Participants, byID)
			slices.SortFunc(got.Tracks, byID)
			if want := state.roster(position); !proto.Equal(got, want) {
				t.fail(State, r.seenAt(position), "%s was shown as {%.300v}, but its log gives {%.300v}", r.name, got, want)
			}
		}
	}
}

// model is a room's public state, as room.proto describes it.
type model struct {
	meetingID uint64
	metadata  string
	people    map[uint32]*signalpb.Participant
	tracks    map[uint32]*signalpb.Track
}

func (m *model) apply(e *signalpb.Event) {
	switch k := e.GetKind().(type) {
	case *signalpb.Event_Joined:
		m.people[k.Joined.Id] = proto.CloneOf(k.Joined)
	case *signalpb.Event_Left:
		delete(m.people, k.Left.Participant)
		maps.DeleteFunc(m.tracks, func(_ uint32, t *signalpb.Track) bool { return t.Participant == k.Left.Participant })
	case *signalpb.Event_Published:
		m.tracks[k.Published.Id] = proto.CloneOf(k.Published)
	case *signalpb.Event_Unpublished:
		delete(m.tracks, k.Unpublished.Track)
	case *signalpb.Event_Muted:
		if track := m.tracks[k.Muted.Track]; track != nil {
			track.Muted = k.Muted.Muted
		}
	case *signalpb.Event_Metadata:
		m.metadata = k.Metadata.Value
	case *signalpb.Event_Attributes:
		if p := m.people[k.Attributes.Participant]; p != nil {
			if p.Attributes == nil {
				p.Attributes = map[string]string{}
			}
			maps.Copy(p.Attributes, k.Attributes.Values)
			maps.DeleteFunc(p.Attributes, func(_, value string) bool { return value == "" })
		}
	}
}

func (m *model) roster(position uint64) *signalpb.Roster {
	return &signalpb.Roster{
		Position: position, Life: m.meetingID, Metadata: m.metadata,
		Participants: slices.SortedFunc(maps.Values(m.people), byID), Tracks: slices.SortedFunc(maps.Values(m.tracks), byID),
	}
}

func byID[T interface{ GetId() uint32 }](a, b T) int { return cmp.Compare(a.GetId(), b.GetId()) }
