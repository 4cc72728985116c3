package client

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// roster follows the feed. The application may hold any participant or track
// that it has been shown, so a change replaces one and never edits it.
type roster struct {
	metadata     string
	policy       *signalpb.Policy
	participants []*signalpb.Participant // by id, which only rises
	tracks       []*signalpb.Track
}

type identified interface{ GetId() uint32 }

func byID[T identified](a, b T) int { return cmp.Compare(a.GetId(), b.GetId()) }

func find[T identified](items []T, id uint32) (int, bool) {
	return slices.BinarySearchFunc(items, id, func(item T, id uint32) int { return cmp.Compare(item.GetId(), id) })
}

func remove[T identified](items []T, id uint32) []T {
	if i, ok := find(items, id); ok {
		return slices.Delete(items, i, i+1)
	}
	return items
}

func newRoster(from *signalpb.Roster) roster {
	return roster{
		metadata:     from.GetMetadata(),
		policy:       from.GetPolicy(),
		participants: slices.SortedFunc(slices.Values(from.GetParticipants()), byID),
		tracks:       slices.SortedFunc(slices.Values(from.GetTracks()), byID),
	}
}

func (r *roster) at(life, position uint64) *signalpb.Roster {
	return &signalpb.Roster{Life: life, Position: position, Metadata: r.metadata, Policy: r.policy, Participants: slices.Clone(r.participants), Tracks: slices.Clone(r.tracks)}
}

func (r *roster) apply(e *signalpb.Event) {
	switch kind := e.Kind.(type) {
	case *signalpb.Event_Joined:
		if !kind.Joined.Grants.GetHidden() {
			r.participants = append(r.participants, kind.Joined)
		}
	case *signalpb.Event_Left:
		r.participants = remove(r.participants, kind.Left.Participant)
		r.tracks = slices.DeleteFunc(r.tracks, func(t *signalpb.Track) bool { return t.Participant == kind.Left.Participant })
	case *signalpb.Event_Published:
		r.tracks = append(r.tracks, kind.Published)
	case *signalpb.Event_Unpublished:
		r.tracks = remove(r.tracks, kind.Unpublished.Track)
	case *signalpb.Event_Muted:
		if i, ok := find(r.tracks, kind.Muted.Track); ok {
			r.tracks[i] = proto.CloneOf(r.tracks[i])
			r.tracks[i].Muted = kind.Muted.Muted
		}
	case *signalpb.Event_Attributes:
		if i, ok := find(r.participants, cmp.Or(kind.Attributes.Participant, e.Actor)); ok {
			merged := map[string]string{}
			maps.Copy(merged, r.participants[i].Attributes)
			maps.Copy(merged, kind.Attributes.Values)
			maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
			r.participants[i] = proto.CloneOf(r.participants[i])
			r.participants[i].Attributes = merged
		}
	case *signalpb.Event_Granted:
		if i, ok := find(r.participants, kind.Granted.Participant); ok {
			r.participants[i] = proto.CloneOf(r.participants[i])
			r.participants[i].Grants = kind.Granted.Grants
		}
	case *signalpb.Event_Policy:
		r.policy = kind.Policy
	case *signalpb.Event_Metadata:
		r.metadata = kind.Metadata.Value
	case *signalpb.Event_Ended:
		r.participants, r.tracks = nil, nil
	}
}
