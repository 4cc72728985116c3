package room

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Recordings returns the room's recordings, which may outlast their meeting.
func (s *State) Recordings() recording.List { return s.recordings }

func (d decision) startRecording(wish *signalpb.StartRecording) *signalpb.Error {
	if refusal := needs(d.grants.GetModerate(), "moderate"); refusal != nil {
		return refusal
	}
	if d.actor != nil && wish.GetFormat() == recording.RTMP {
		return refuse(signalpb.Error_CODE_FORBIDDEN, "only the admin API can send a meeting to another server")
	}
	if err := recording.Check(wish); err != nil {
		return refuse(signalpb.Error_CODE_INVALID, "%v", err)
	}
	switch {
	case wish.Track != 0 && d.tracks[wish.Track] == nil:
		return refuse(signalpb.Error_CODE_NOT_FOUND, "the room has no track %d", wish.Track)
	case wish.Layout == "" && recording.HasPicture(wish.Format):
		wish = proto.CloneOf(wish)
		wish.Layout = recording.Speaker
	}
	if refusal := d.checkRecordable(); refusal != nil {
		return refusal
	}
	if err := d.recordings.CheckSpace(wish); err != nil {
		return refuse(signalpb.Error_CODE_LIMIT, "%v", err)
	}
	// A room's name never has one epoch twice, in this log or in a later one.
	id := fmt.Sprintf("%x-%x", uint64(d.Epoch()), d.position+1)
	started := recording.Start(id, d.actor.GetParticipant().GetIdentity(), wish)
	d.entry.Event, d.entry.Detail = started.Event, started.Detail
	return nil
}

func (d decision) setRecordingLayout(wish *signalpb.RecordingLayout) *signalpb.Error {
	if refusal := needs(d.grants.GetModerate(), "moderate"); refusal != nil {
		return refusal
	}
	r := d.recordings.Find(wish.GetId())
	if r == nil {
		return refuse(signalpb.Error_CODE_NOT_FOUND, "the room has no recording %s", quoted(wish.GetId()))
	}
	changed, err := recording.SetLayout(r, wish.GetLayout())
	if err != nil {
		return refuse(signalpb.Error_CODE_INVALID, "%v", err)
	}
	d.entry.Event, d.entry.Detail = changed.Event, changed.Detail
	return nil
}

func (d decision) stopRecording(wish *signalpb.StopRecording) *signalpb.Error {
	if refusal := needs(d.grants.GetModerate(), "moderate"); refusal != nil {
		return refusal
	}
	r := d.recordings.Find(wish.GetId())
	if r == nil {
		return refuse(signalpb.Error_CODE_NOT_FOUND, "the room has no recording %s", quoted(wish.GetId()))
	}
	stopped := recording.Stop(r)
	d.entry.Event, d.entry.Detail = stopped.Event, stopped.Detail
	return nil
}

// RecorderLacks reports whether a recording needs an unmuted track to which its recorder has not subscribed.
// A programme needs only some of the video, but lacks any that is encrypted.
func (s *State) RecorderLacks(r *logpb.Recording) bool {
	subscribed := map[uint32]bool{}
	for connection := range recording.MaxConnections {
		for _, sub := range s.Identified(recording.Identity(r.Shown.Id, r.Part, connection)).GetSubscriptions() {
			subscribed[sub.Track] = true
		}
	}
	for id, track := range s.tracks {
		needed := track.Codec == signalpb.Codec_CODEC_OPUS || encrypted(track)
		if r.Shown.Format == recording.Tracks {
			needed = cmp.Or(r.Shown.Track, id) == id
		}
		if needed && !track.Muted && !subscribed[id] {
			return true
		}
	}
	return false
}

// owedToRecordings returns the entries that stop the recordings of a meeting that is over, and put out
// the recorders that have been stopped or replaced. So nobody is recorded unless the roster says so.
func (s *State) owedToRecordings() (entries []*logpb.Entry) {
	if len(s.recordings) == 0 {
		return nil
	}
	entries = s.owedToEndedTracks()
	if s.EndedForGood() {
		entries = s.StopRecordings()
	}
	for _, m := range s.Members() {
		if s.recordings.Stray(m.Participant.Identity) {
			entries = append(entries, s.Dismiss(m.Participant.Id, signalpb.Leave_REASON_LEFT))
		}
	}
	return entries
}

// owedToEndedTracks returns the entries that stop the recordings of single tracks which are gone.
func (s *State) owedToEndedTracks() (entries []*logpb.Entry) {
	for _, r := range s.recordings {
		if r.Shown.Track != 0 && recording.Running(r.Shown.State) &&
			s.tracks[r.Shown.Track] == nil { //mutant:recording-follows-track
			entries = append(entries, recording.Stop(r))
		}
	}
	return entries
}

// AddressRecordingEnd has an entry that finishes or fails a recording go to everybody, if that was stopped in the meeting that is running.
func (s *State) AddressRecordingEnd(entry *logpb.Entry) {
	shown := entry.GetRecording().GetShown()
	if !recording.Over(shown.GetState()) || s.Version() < version.RecordingEnds {
		return
	}
	stopped := time.Duration(shown.Stopped.AsTime().UnixNano())
	entry.Event.GetRecording().InMeeting = !s.Ended() && stopped > s.Started()
}

// StopRecordings returns the entries that stop all that are running.
func (s *State) StopRecordings() (entries []*logpb.Entry) {
	for _, r := range s.recordings {
		if recording.Running(r.Shown.State) {
			entries = append(entries, recording.Stop(r))
		}
	}
	return entries
}
