// Package room is a room's state as a pure function of its log, and the rules
// that decide what may be added to that log.
package room

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Version is the newest kind of room that this build can run. A room has the version of its cluster.
const Version = version.Current

// Version returns the log's version at the present position. It can rise part-way, so ask each
// time. A new rule of replay must hold only from its version on, as in s.Version() >= 4.
func (s *State) Version() uint32 { return s.settings.GetVersion() }

// State is what a log adds up to. Participants, tracks, subscriptions and
// credentials are replaced and never changed, so that callers may keep them.
type State struct {
	position     uint64
	epoch        Epoch
	era          uint32
	settings     *logpb.Settings
	lastID       uint32
	metadata     string
	meeting      succession
	boundary     boundary
	custody      custody
	predecessors predecessors
	notified     uint64
	webhooksLost uint64
	keepsLosses  bool
	// budgetUntilUs is when the room's budget for messages, attributes and metadata is whole again.
	budgetUntilUs int64
	commands      commandMemory
	removals      removals
	departed      []uint64
	tenures       tenures
	// arrivals is nil unless the log Remembers.
	arrivals *logpb.Arrivals
	formers  formers
	bygones  bygones
	entrance entrance
	// These three are as in logpb.State.
	saved     *logpb.Saved
	visitedUs int64
	temporary bool
	// measure is nil unless the state is an owner's.
	measure func() Space
	// decidedSize is the sum of the function of that name over members, formers and bygones.
	decidedSize int
	// These are how far wall time, and the app's clock, are known to run ahead of the room's.
	clockSkewUs, issuerAheadUs int64

	members map[uint32]*logpb.Member
	tracks  map[uint32]*signalpb.Track

	byIdentity map[string]uint32
	bySecret   map[string]uint32
	// tracksOf is by publisher. viewers has, for each track, at least those who subscribe to it.
	tracksOf map[uint32][]uint32
	viewers  map[uint32]map[uint32]struct{}
	roster   encodedRoster
}

// restore is the inverse of Snapshot.
func restore(from *logpb.State) *State {
	s := &State{
		position: from.Position, epoch: Epoch(from.Epoch), era: from.Era, settings: from.Settings, lastID: from.LastId,
		metadata: from.Metadata, notified: from.Notified, webhooksLost: from.WebhooksLost, keepsLosses: from.KeepsLosses,
		budgetUntilUs: from.BudgetUntilUs, departed: from.Departed, arrivals: from.Arrivals, formers: from.Formers,
		meeting: succession{
			life: Life(from.Life), ended: from.Ended, endedIn: Epoch(from.EndedIn), endReason: from.EndReason, interrupted: from.Interrupted,
			continued: from.Continued,
		},
		tenures: from.Tenures, clockSkewUs: from.ClockSkewUs, issuerAheadUs: from.IssuerAheadUs,
		saved: from.Saved, visitedUs: from.VisitedUs, temporary: from.Temporary,
		boundary: boundary{from.BoundaryAt, from.BoundaryUs},
		custody:  restoreCustody(from), predecessors: from.Predecessors,
		entrance: entrance{policy: from.Policy, guests: from.Guests, returning: restorePlaces(from.Returning)}, bygones: restoreBygones(from),
		commands: commandMemory{byID: map[uint64]*logpb.Command{}, repeatableUntilUs: from.RepeatableUntilUs}, removals: removals{},
		members: map[uint32]*logpb.Member{}, tracks: map[uint32]*signalpb.Track{},
		byIdentity: map[string]uint32{}, bySecret: map[string]uint32{},
		tracksOf: map[uint32][]uint32{}, viewers: map[uint32]map[uint32]struct{}{},
	}
	for _, c := range from.Commands {
		s.commands.add(c)
	}
	for _, r := range from.Removals {
		s.removals[r.Identity] = r
	}
	for _, m := range from.Members {
		if s.add(m); from.History == 0 {
			forgetPauses(m)
		}
	}
	for _, t := range from.Tracks {
		s.publish(t)
	}
	s.countDecided()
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
	return &logpb.State{
		Position: s.position, Epoch: uint64(s.epoch), Era: s.era, Settings: s.settings, LastId: s.lastID,
		Metadata: s.metadata, Notified: s.notified, WebhooksLost: s.webhooksLost, KeepsLosses: s.keepsLosses,
		Departed: s.departed, Arrivals: s.arrivals, Formers: s.formers, Removals: s.removals.sorted(),
		Life: uint64(s.meeting.life), Ended: s.meeting.ended, EndedIn: uint64(s.meeting.endedIn),
		EndReason: s.meeting.endReason, Interrupted: s.meeting.interrupted, Continued: s.meeting.continued,
		Commands: slices.Concat(s.commands.plain, s.commands.keyed), RepeatableUntilUs: s.commands.repeatableUntilUs,
		BoundaryAt: s.boundary.position, BoundaryUs: s.boundary.timeUs,
		Saved: s.saved, VisitedUs: s.visitedUs, Temporary: s.temporary,
		Policy: s.entrance.policy, Guests: s.entrance.guests, IssuerAheadUs: s.issuerAheadUs, Decided: s.bygones.sorted(), Attended: s.bygones.attended,
		History: s.custody.history, Unvouched: s.custody.unvouched, Breaks: s.custody.breaks, Predecessors: s.predecessors,
		BudgetUntilUs: s.budgetUntilUs, ClockSkewUs: s.clockSkewUs, Returning: s.entrance.returning.sorted(),
		Sleepers: s.bygones.sleepers(),
		Tenures:  s.tenures, Members: s.Members(), Tracks: s.Tracks(),
	}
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
	return &signalpb.Roster{Position: s.position, Life: uint64(s.meeting.life), Metadata: s.metadata, Policy: s.Policy()}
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
	if Hidden(m.Participant) {
		s.entrance.hidden++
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
