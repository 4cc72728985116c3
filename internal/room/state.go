// Package room is a room's state as a pure function of its log, and the rules
// that decide what may be added to that log. Its parts epochs and joining hold the order of
// its meetings and who may join. Package replica keeps a copy of the log itself.
package room

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Version is the newest kind of room that this build can run. A room has the version of its cluster.
const Version = version.Current

// Version returns the log's version at the present position. It can rise part-way, so ask each
// time. A new rule of replay must hold only from its version on, which gets a name in package version.
func (s *State) Version() uint32 { return s.settings.GetVersion() }

// State is what a log adds up to. Participants, tracks, subscriptions and
// credentials are replaced and never changed, so that callers may keep them.
type State struct {
	epochs.Meetings
	joining.Entrance

	position     uint64
	settings     *logpb.Settings
	lastID       uint32
	metadata     string
	boundary     boundary
	custody      custody
	predecessors predecessors
	notified     uint64
	webhooksLost uint64
	keepsLosses  bool
	idFloors     epochs.IDFloors
	// budgetUntilUs is when the room's budget for messages, attributes and metadata is whole again.
	budgetUntilUs int64
	commands      commandMemory
	tenures       tenures
	recordings    recording.List
	agents        agents.List
	// These three are as in logpb.State.
	saved     *logpb.Saved
	visitedUs int64
	temporary bool
	// emptyS is how much of the wait for people has been logged as over.
	emptyS uint32
	// expectedSize is how many people are announced for the meeting.
	expectedSize uint32
	// timeline is nil before version.Timeline.
	timeline *logpb.Timeline
	// These are as in logpb.State.
	lastSummaries       []*signalpb.Summary
	readmissionsSinceUs int64
	door                doorDates
	// putOut is what PutOut returns.
	putOut []*logpb.Member
	// measure is nil unless the state is an owner's.
	measure func() Space
	// decidedSize is the sum of joining.DecidedSize over the members.
	decidedSize int

	members map[uint32]*logpb.Member
	tracks  map[uint32]*signalpb.Track

	// hidden counts the hidden participants, and people those who are neither hidden nor programs.
	hidden, people int
	byIdentity     map[string]uint32
	bySecret       map[string]uint32
	// tracksOf is by publisher. viewers has, for each track, at least those who subscribe to it.
	tracksOf map[uint32][]uint32
	viewers  map[uint32]map[uint32]struct{}
	roster   encodedRoster
}

// Restore is the inverse of Snapshot.
func Restore(from *logpb.State) *State {
	s := &State{
		Meetings: epochs.Restore(from),
		position: from.Position, settings: from.Settings, lastID: from.LastId,
		metadata: from.Metadata, notified: from.Notified, webhooksLost: from.WebhooksLost, keepsLosses: from.KeepsLosses,
		budgetUntilUs: from.BudgetUntilUs, lastSummaries: from.LastSummaries, idFloors: from.IdFloors, readmissionsSinceUs: from.ReadmissionsSinceUs,
		door:    doorDates{from.LockSetUs, from.WaitingRoomSetUs},
		tenures: from.Tenures, recordings: slices.Clone(from.Recordings),
		saved: from.Saved, visitedUs: from.VisitedUs, emptyS: from.EmptyS, temporary: from.Temporary, expectedSize: from.ExpectedSize, timeline: proto.CloneOf(from.Timeline),
		boundary: boundary{from.BoundaryAt, from.BoundaryUs},
		custody:  restoreCustody(from), predecessors: from.Predecessors,
		commands: commandMemory{byID: map[uint64]*logpb.Command{}, repeatableUntilUs: from.RepeatableUntilUs},
		members:  map[uint32]*logpb.Member{}, tracks: map[uint32]*signalpb.Track{},
		byIdentity: map[string]uint32{}, bySecret: map[string]uint32{},
		tracksOf: map[uint32][]uint32{}, viewers: map[uint32]map[uint32]struct{}{},
	}
	s.Entrance = joining.Restore(from, s, &s.Meetings)
	s.agents = agents.Restore(from.Agents, s)
	for _, c := range from.Commands {
		s.commands.add(c)
	}
	for _, m := range from.Members {
		s.add(m)
		if from.Lineage == 0 {
			forgetPauses(m)
		}
	}
	for _, t := range from.Tracks {
		s.publish(t)
	}
	return s
}

// forgetPauses is for a snapshot with no history, which an older build wrote. That copies a mark along through an unmute.
func forgetPauses(m *logpb.Member) {
	for _, in := range m.GetProgress().GetInbound() {
		in.Paused = false
	}
}

// Snapshot returns the whole state. It shares memory with s, so encode or
// clone it before the state next changes.
func (s *State) Snapshot() *logpb.State {
	snapshot := &logpb.State{
		Position: s.position, Settings: s.settings, LastId: s.lastID,
		Metadata: s.metadata, Notified: s.notified, WebhooksLost: s.webhooksLost, KeepsLosses: s.keepsLosses, IdFloors: s.idFloors,
		Commands: slices.Concat(s.commands.plain, s.commands.keyed), RepeatableUntilUs: s.commands.repeatableUntilUs,
		BoundaryAt: s.boundary.position, BoundaryUs: s.boundary.timeUs,
		Saved: s.saved, VisitedUs: s.visitedUs, EmptyS: s.emptyS, Temporary: s.temporary, ExpectedSize: s.expectedSize, Timeline: s.timeline,
		Lineage: s.custody.lineage, Unvouched: s.custody.unvouched, Breaks: s.custody.breaks, Predecessors: s.predecessors,
		BudgetUntilUs: s.budgetUntilUs, Tenures: s.tenures, Members: s.Members(), Tracks: s.Tracks(), Recordings: s.recordings,
	}
	snapshot.Agents, snapshot.LastSummaries, snapshot.ReadmissionsSinceUs = s.agents.Snapshot(), s.lastSummaries, s.readmissionsSinceUs
	snapshot.LockSetUs, snapshot.WaitingRoomSetUs = s.door.lockUs, s.door.waitingRoomUs
	s.Meetings.SaveTo(snapshot)
	s.Entrance.SaveTo(snapshot)
	return snapshot
}

// Roster returns what participants may know of the state.
func (s *State) Roster() *signalpb.Roster {
	roster := s.RosterHead()
	roster.Tracks = s.Tracks()
	for _, m := range s.Members() {
		if !Hidden(m.Participant) {
			roster.Participants = append(roster.Participants, m.Participant)
		}
	}
	return roster
}

// RosterHead is Roster without the participants and tracks.
func (s *State) RosterHead() *signalpb.Roster {
	return &signalpb.Roster{Position: s.position, Life: uint64(s.MeetingID()), Metadata: s.metadata, Policy: s.Policy(), Recordings: s.recordings.Announced()}
}

// Position is that of the last record applied.
func (s *State) Position() uint64 { return s.position }

// Settings is nil until the room's first owner has opened it.
func (s *State) Settings() *logpb.Settings { return s.settings }

// Notified is the position through which webhooks were delivered.
func (s *State) Notified() uint64 { return s.notified }

// WebhooksLost is the last position through which webhooks were given up.
func (s *State) WebhooksLost() uint64 { return s.webhooksLost }

// KeepsLosses reports that the log stands for others, now deleted, whose loss of webhooks the app is yet to be told of.
func (s *State) KeepsLosses() bool { return s.keepsLosses }

// IDFloors returns those of the room's webhooks.
func (s *State) IDFloors() epochs.IDFloors { return s.idFloors }

// BudgetUntil is when the room's budget is whole again, by what its owners have logged.
func (s *State) BudgetUntil() time.Duration { return time.Duration(s.budgetUntilUs) * time.Microsecond }

// Size is the number of participants.
func (s *State) Size() int { return len(s.members) }

// Member returns a participant's state, or nil.
func (s *State) Member(id uint32) *logpb.Member { return s.members[id] }

// Live reports whether a track exists and is not muted.
func (s *State) Live(track uint32) bool { return s.tracks[track] != nil && !s.tracks[track].Muted }

// Identified returns the participant that has an identity, or nil.
func (s *State) Identified(identity string) *logpb.Member { return s.members[s.byIdentity[identity]] }

// Members returns all participants, in the order that they joined.
func (s *State) Members() []*logpb.Member {
	return slices.SortedFunc(maps.Values(s.members), func(a, b *logpb.Member) int {
		return cmp.Compare(a.Participant.Id, b.Participant.Id)
	})
}

// Tracks returns all tracks, in the order that they were published.
func (s *State) Tracks() []*signalpb.Track {
	return slices.SortedFunc(maps.Values(s.tracks), func(a, b *signalpb.Track) int { return cmp.Compare(a.Id, b.Id) })
}

func (s *State) add(m *logpb.Member) {
	id := m.GetParticipant().GetId()
	s.members[id] = m
	s.decidedSize += joining.DecidedSize(m.GetParticipant().GetIdentity(), m)
	if Hidden(m.Participant) {
		s.hidden++
	}
	if isPerson(m.Participant, m.Credentials) {
		s.people++
	}
	s.byIdentity[m.GetParticipant().GetIdentity()] = id
	s.bySecret[string(m.GetCredentials().GetSecretHash())] = id
	for _, sub := range m.Subscriptions {
		s.addViewer(sub.Track, id)
	}
}

func (s *State) publish(track *signalpb.Track) {
	s.tracks[track.Id] = track
	s.tracksOf[track.Participant] = append(s.tracksOf[track.Participant], track.Id)
}

func (s *State) addViewer(track, id uint32) {
	if s.viewers[track] == nil {
		s.viewers[track] = map[uint32]struct{}{}
	}
	s.viewers[track][id] = struct{}{}
}
