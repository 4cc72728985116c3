package room

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// encodedRoster holds a roster's participants and tracks as the fields of an
// encoded Roster, so that a rush of joins does not encode everybody for each one.
type encodedRoster struct {
	// whole is nil when it must be put together again. It is only ever appended
	// to, so the rosters that were handed out stay as they were.
	whole []byte
	// parts is keyed by the state's participants and tracks, which never change.
	parts map[proto.Message][]byte
}

// note takes an event that has just been applied.
func (r *encodedRoster) note(event *signalpb.Event) {
	if r.whole == nil {
		return
	}
	switch kind := event.Kind.(type) {
	case *signalpb.Event_Joined:
		r.add(kind.Joined, nil)
	case *signalpb.Event_Published:
		r.add(kind.Published, nil)
	case *signalpb.Event_Left, *signalpb.Event_Unpublished, *signalpb.Event_Muted, *signalpb.Event_Attributes:
		r.whole = nil
	}
}

// add appends a participant or a track, and encodes it unless that has been done.
func (r *encodedRoster) add(item proto.Message, encoded []byte) {
	if encoded == nil {
		part := &signalpb.Roster{}
		switch item := item.(type) {
		case *signalpb.Participant:
			part.Participants = append(part.Participants, item)
		case *signalpb.Track:
			part.Tracks = append(part.Tracks, item)
		}
		// Only invalid UTF-8 fails, and these strings came out of parsed messages.
		encoded, _ = proto.Marshal(part)
	}
	r.parts[item], r.whole = encoded, append(r.whole, encoded...)
}

// RosterToSend is Roster for sending: its participants and tracks appear once it
// has been marshalled and parsed.
func (s *State) RosterToSend() *signalpb.Roster {
	r := &s.roster
	if r.whole == nil {
		earlier := r.parts
		r.parts = make(map[proto.Message][]byte, len(s.members)+len(s.tracks))
		for _, m := range s.Members() {
			r.add(m.Participant, earlier[m.Participant])
		}
		for _, track := range s.Tracks() {
			r.add(track, earlier[track])
		}
	}
	roster := &signalpb.Roster{Position: s.position, Life: uint64(s.meeting.life), Metadata: s.metadata}
	roster.ProtoReflect().SetUnknown(slices.Clip(r.whole))
	return roster
}
