package room

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// RosterVersion names a state of a roster's participants and tracks, within one State. 0 is no state.
type RosterVersion uint64

// encodedRoster encodes each participant and track once, and remembers the order in which
// they changed. So a join costs what has changed since the last, and not the whole room.
type encodedRoster struct {
	items map[uint32]encodedItem
	// current is unset when the items must be compared with the state again.
	current bool
	// changed[i] is the id that made version oldest+i+1.
	oldest  RosterVersion
	changed []uint32
}

type encodedItem struct {
	// of is replaced whenever it changes, so comparing pointers is enough.
	of      proto.Message
	encoded []byte
}

func (r *encodedRoster) version() RosterVersion { return r.oldest + RosterVersion(len(r.changed)) }

// note takes an event that has just been applied.
func (r *encodedRoster) note(event *signalpb.Event) {
	if !r.current {
		return
	}
	switch kind := event.Kind.(type) {
	case *signalpb.Event_Subscribed, *signalpb.Event_SlotsGrown, *signalpb.Event_Message, *signalpb.Event_Rejected:
	case *signalpb.Event_Joined:
		if !Hidden(kind.Joined) {
			r.put(kind.Joined.Id, kind.Joined, &signalpb.Roster{Participants: []*signalpb.Participant{kind.Joined}})
		}
	case *signalpb.Event_Published:
		r.put(kind.Published.Id, kind.Published, &signalpb.Roster{Tracks: []*signalpb.Track{kind.Published}})
	default:
		r.current = false
	}
}

func (r *encodedRoster) put(id uint32, item proto.Message, alone *signalpb.Roster) {
	// Only invalid UTF-8 fails, and these strings came out of parsed messages.
	encoded, _ := proto.Marshal(alone)
	r.items[id], r.changed = encodedItem{item, encoded}, append(r.changed, id)
}

// refresh brings the items up to date.
func (r *encodedRoster) refresh(s *State) {
	if r.current {
		return
	}
	if r.items == nil {
		r.items = map[uint32]encodedItem{}
	}
	before := len(r.changed)
	for id, m := range s.members {
		if p := m.Participant; r.items[id].of != proto.Message(p) && !Hidden(p) {
			r.put(id, p, &signalpb.Roster{Participants: []*signalpb.Participant{p}})
		}
	}
	for id, t := range s.tracks {
		if r.items[id].of != proto.Message(t) {
			r.put(id, t, &signalpb.Roster{Tracks: []*signalpb.Track{t}})
		}
	}
	for id := range r.items {
		if s.members[id] == nil && s.tracks[id] == nil {
			delete(r.items, id)
			r.changed = append(r.changed, id)
		}
	}
	slices.Sort(r.changed[before:]) // So that nothing depends on the order of a map.
	// A copy that is further behind than this is as well served by a whole roster.
	if excess := len(r.changed) - 2*len(r.items) - 16; excess > 0 {
		r.oldest, r.changed = r.oldest+RosterVersion(excess), slices.Delete(r.changed, 0, excess)
	}
	r.current = true
}

// RosterUpdate returns what takes a copy of the roster's participants and tracks
// from some version to the present one.
func (s *State) RosterUpdate(from RosterVersion) (*clusterpb.RosterUpdate, RosterVersion) {
	r := &s.roster
	r.refresh(s)
	update := &clusterpb.RosterUpdate{Whole: from == 0 || from < r.oldest}
	var ids []uint32
	if update.Whole {
		ids = slices.Sorted(maps.Keys(r.items))
	} else {
		ids = slices.Compact(slices.Sorted(slices.Values(r.changed[from-r.oldest:])))
	}
	for _, id := range ids {
		if item, found := r.items[id]; found {
			update.Items = append(update.Items, &clusterpb.RosterItem{Id: id, Encoded: item.encoded})
		} else {
			update.Removed = append(update.Removed, id)
		}
	}
	return update, r.version()
}

// RosterToSend is Roster for sending: its participants and tracks appear once it
// has been marshalled and parsed.
func (s *State) RosterToSend() *signalpb.Roster {
	whole, _ := s.RosterUpdate(0)
	parts := make([][]byte, len(whole.Items))
	for i, item := range whole.Items {
		parts[i] = item.Encoded
	}
	roster := s.RosterHead()
	roster.ProtoReflect().SetUnknown(slices.Concat(parts...))
	return roster
}
