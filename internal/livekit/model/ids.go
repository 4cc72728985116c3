// Package model translates between a room's participants, tracks and messages, and LiveKit's descriptions of them. It is pure.
//
// What only LiveKit has, such as a participant's metadata, is kept in attributes whose keys begin with
// "livekit.". So every gateway and worker derives the same description, and the room knows nothing of it.
package model

import (
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Meeting is one of a room's meetings. Its ids mean nothing in another.
type Meeting struct {
	Name string
	// MeetingID is that of the roster.
	MeetingID uint64
}

// tag makes a sid unique among meetings, as apps that use one for a database key expect.
func (m Meeting) tag() string {
	const digits = 13
	h := fnv.New64a()
	_, _ = h.Write(append(append(strconv.AppendUint(make([]byte, 0, 64), m.MeetingID, 10), ' '), m.Name...)) // A hash takes any write.
	tag := strconv.FormatUint(h.Sum64(), 36)
	return strings.Repeat("0", digits-len(tag)) + tag
}

// SID returns LiveKit's id of the meeting.
func (m Meeting) SID() string { return "RM_" + m.tag() }

// ParticipantSID returns LiveKit's id of a participant.
func (m Meeting) ParticipantSID(id uint32) string {
	return "PA_" + m.tag() + strconv.FormatUint(uint64(id), 10)
}

// ParticipantID reverses ParticipantSID. It returns 0 for what is no sid of this meeting.
func (m Meeting) ParticipantID(sid string) uint32 {
	digits, found := strings.CutPrefix(sid, "PA_"+m.tag())
	id, err := strconv.ParseUint(digits, 10, 32)
	if !found || err != nil {
		return 0
	}
	return uint32(id)
}

// TrackSID returns LiveKit's id of a track. A LiveKit client needs that before it can say enough for the room
// to give the track an id, so its tracks go by their publisher and a serial number. To find a sid's track, compare.
func (m Meeting) TrackSID(t *signalpb.Track) string {
	if serial, err := strconv.ParseUint(t.GetAttributes()[serialKey], 10, 32); err == nil {
		return fmt.Sprintf("TR_%s%dn%d", m.tag(), t.GetParticipant(), serial)
	}
	return fmt.Sprint("TR_", m.tag(), t.GetId())
}

// Room describes the meeting.
func (m Meeting) Room(roster *signalpb.Roster) *livekitpb.Room {
	publishes := map[uint32]bool{}
	for _, t := range roster.GetTracks() {
		publishes[t.GetParticipant()] = true
	}
	var people, publishers uint32
	for _, p := range roster.GetParticipants() {
		if !isPerson(p) {
			continue
		}
		people++
		if publishes[p.GetId()] {
			publishers++
		}
	}
	policy := roster.GetPolicy()
	return &livekitpb.Room{
		Sid: m.SID(), Name: m.Name, Metadata: roster.GetMetadata(), EnabledCodecs: Codecs(),
		MaxParticipants: policy.GetMaxParticipants(), EmptyTimeout: policy.GetArrivalTimeout(), DepartureTimeout: policy.GetEmptyTimeout(),
		NumParticipants: people, NumPublishers: publishers, ActiveRecording: len(roster.GetRecordings()) > 0,
	}
}

// Scene describes the meeting as its owner has.
func (m Meeting) Scene(scene *logpb.Scene) *livekitpb.Room {
	room := Dated(m.Room(scene.GetRoster()), time.UnixMicro(scene.GetStartedUs()))
	room.NumParticipants, room.NumPublishers = scene.GetParticipants(), scene.GetPublishers()
	return room
}

// Server names the oldest release of LiveKit's server that has all that is supported, since clients switch features by that.
// From protocol 18 on, they would expect data channels that are open without a word.
func Server() *livekitpb.Server {
	return &livekitpb.Server{Version: "1.9.2", Protocol: 17, Note: "lantern"}
}

// Dated adds the time of its meeting's start to a room.
func Dated(room *livekitpb.Room, started time.Time) *livekitpb.Room {
	room.CreationTime, room.CreationTimeMs = started.Unix(), started.UnixMilli()
	return room
}
