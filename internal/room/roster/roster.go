// Package roster keeps a copy of a room's roster up to date from a feed. It is pure.
package roster

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Roster follows the feed. Its user may hold any participant or track
// that it has been shown, so a change replaces one and never edits it.
type Roster struct {
	Metadata     string
	Policy       *signalpb.Policy
	Participants []*signalpb.Participant // by id, which only rises
	Tracks       []*signalpb.Track
	Recordings   []*signalpb.Recording
}

type identified interface{ GetId() uint32 }

func byID[T identified](a, b T) int { return cmp.Compare(a.GetId(), b.GetId()) }

func find[T identified](items []T, id uint32) (int, bool) {
	return slices.BinarySearchFunc(items, id, func(item T, id uint32) int { return cmp.Compare(item.GetId(), id) })
}

func get[T identified](items []T, id uint32) (item T) {
	if i, ok := find(items, id); ok {
		item = items[i]
	}
	return item
}

func remove[T identified](items []T, id uint32) []T {
	if i, ok := find(items, id); ok {
		return slices.Delete(items, i, i+1)
	}
	return items
}

// New starts from the roster of a join.
func New(from *signalpb.Roster) Roster {
	return Roster{
		Metadata:     from.GetMetadata(),
		Policy:       from.GetPolicy(),
		Participants: slices.SortedFunc(slices.Values(from.GetParticipants()), byID),
		Tracks:       slices.SortedFunc(slices.Values(from.GetTracks()), byID),
		Recordings:   slices.Clone(from.GetRecordings()),
	}
}

// At returns the roster as a message.
func (r *Roster) At(meetingID, position uint64) *signalpb.Roster {
	return &signalpb.Roster{
		Life: meetingID, Position: position, Metadata: r.Metadata, Policy: r.Policy,
		Participants: slices.Clone(r.Participants), Tracks: slices.Clone(r.Tracks), Recordings: slices.Clone(r.Recordings),
	}
}

// Participant returns nil for somebody who is not listed.
func (r *Roster) Participant(id uint32) *signalpb.Participant { return get(r.Participants, id) }

// Track returns nil for a track that is not listed.
func (r *Roster) Track(id uint32) *signalpb.Track { return get(r.Tracks, id) }

// Apply takes the feed's next event.
func (r *Roster) Apply(e *signalpb.Event) {
	switch kind := e.Kind.(type) {
	case *signalpb.Event_Joined:
		if !kind.Joined.Grants.GetHidden() {
			r.Participants = append(r.Participants, kind.Joined)
		}
	case *signalpb.Event_Left:
		r.Participants = remove(r.Participants, kind.Left.Participant)
		r.Tracks = slices.DeleteFunc(r.Tracks, func(t *signalpb.Track) bool { return t.Participant == kind.Left.Participant })
	case *signalpb.Event_Published:
		r.Tracks = append(r.Tracks, kind.Published)
	case *signalpb.Event_Unpublished:
		r.Tracks = remove(r.Tracks, kind.Unpublished.Track)
	case *signalpb.Event_Muted:
		if i, ok := find(r.Tracks, kind.Muted.Track); ok {
			r.Tracks[i] = proto.CloneOf(r.Tracks[i])
			r.Tracks[i].Muted = kind.Muted.Muted
		}
	case *signalpb.Event_Restricted:
		if i, ok := find(r.Tracks, kind.Restricted.Track); ok {
			r.Tracks[i] = proto.CloneOf(r.Tracks[i])
			r.Tracks[i].Viewers = kind.Restricted.Viewers
		}
	case *signalpb.Event_Attributes:
		if i, ok := find(r.Participants, cmp.Or(kind.Attributes.Participant, e.Actor)); ok {
			merged := map[string]string{}
			maps.Copy(merged, r.Participants[i].Attributes)
			maps.Copy(merged, kind.Attributes.Values)
			maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
			r.Participants[i] = proto.CloneOf(r.Participants[i])
			r.Participants[i].Attributes = merged
		}
	case *signalpb.Event_Granted:
		if i, ok := find(r.Participants, kind.Granted.Participant); ok {
			r.Participants[i] = proto.CloneOf(r.Participants[i])
			r.Participants[i].Grants = kind.Granted.Grants
		}
	case *signalpb.Event_Policy:
		r.Policy = kind.Policy
	case *signalpb.Event_Metadata:
		r.Metadata = kind.Metadata.Value
	case *signalpb.Event_Recording:
		if i := slices.IndexFunc(r.Recordings, func(old *signalpb.Recording) bool { return old.Id == kind.Recording.Id }); i >= 0 {
			r.Recordings[i] = kind.Recording
		} else {
			r.Recordings = append(r.Recordings, kind.Recording)
		}
		r.Recordings = slices.DeleteFunc(r.Recordings, func(each *signalpb.Recording) bool { return !recording.Running(each.State) })
	case *signalpb.Event_Ended:
		r.Participants, r.Tracks, r.Recordings = nil, nil, nil
	}
}

// Quality returns what an owner's news says of a participant's connection, if it says anything.
func (r *Roster) Quality(news *signalpb.Qualities, participant uint32) (level signalpb.Quality_Level, known bool) {
	for _, listed := range news.GetParticipants() {
		if listed.Participant == participant {
			return listed.Level, true
		}
	}
	sends := func(t *signalpb.Track) bool { return t.Participant == participant && !t.Muted }
	measured := participant != 0 && participant <= news.GetMeasuredThrough() && !slices.Contains(news.GetUnmeasured(), participant)
	return signalpb.Quality_LEVEL_UNSPECIFIED, measured && (!news.GetSendersOnly() || slices.ContainsFunc(r.Tracks, sends))
}
