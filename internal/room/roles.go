package room

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func forbids(narrowing *bool) bool { return narrowing != nil && !*narrowing }

// sourceGrant returns the name of the grant that covers a source, and whether a publisher has it.
func sourceGrant(g *signalpb.Grants, source signalpb.Source) (name string, granted bool) {
	switch {
	case !g.GetPublish():
		return "publish", false
	case source == signalpb.Source_SOURCE_MICROPHONE:
		return "microphone", !forbids(g.Microphone)
	case source == signalpb.Source_SOURCE_CAMERA:
		return "camera", !forbids(g.Camera)
	}
	return "screen", !forbids(g.Screen)
}

// mayUnmute returns a refusal unless the holder of some grants may send from a source.
func mayUnmute(g *signalpb.Grants, source signalpb.Source) *signalpb.Error {
	name, granted := sourceGrant(g, source)
	return needs(granted, name)
}

// mayKeepMuted reports whether a track may exist without its source's grant. A
// microphone or camera stays, muted, so that its publisher only has to unmute it later.
func mayKeepMuted(g *signalpb.Grants, source signalpb.Source) bool {
	return g.GetPublish() && (source == signalpb.Source_SOURCE_MICROPHONE || source == signalpb.Source_SOURCE_CAMERA)
}

// mayHave reports whether grants allow a track as it is.
func mayHave(g *signalpb.Grants, track *signalpb.Track) bool {
	_, granted := sourceGrant(g, track.Source)
	return granted || track.Muted && mayKeepMuted(g, track.Source)
}

// changed returns grants with a change applied.
func changed(g *signalpb.Grants, change *signalpb.GrantsChange) *signalpb.Grants {
	next := &signalpb.Grants{}
	proto.Merge(next, g)
	next.Hidden = *cmp.Or(change.Hidden, &next.Hidden)
	next.Publish = *cmp.Or(change.Publish, &next.Publish) && !next.Hidden
	next.Subscribe = *cmp.Or(change.Subscribe, &next.Subscribe)
	next.Moderate = *cmp.Or(change.Moderate, &next.Moderate)
	next.Message = cmp.Or(change.Message, next.Message)
	next.Microphone = cmp.Or(change.Microphone, next.Microphone)
	next.Camera = cmp.Or(change.Camera, next.Camera)
	next.Screen = cmp.Or(change.Screen, next.Screen)
	return next
}

func (d decision) setGrants(change *signalpb.GrantsChange) *signalpb.Error {
	if own := d.actor != nil && cmp.Or(change.GetParticipant(), d.self) == d.self; own && d.grants.GetModerate() {
		if gains(d.grants, change) {
			return refuse(signalpb.Error_CODE_FORBIDDEN, "nobody can give herself a grant, or show or hide herself")
		}
		change = denialsOf(&logpb.Override{Change: change}) // What she has now must not carry over to a token that lacks it.
	}
	if m := d.changesVisibility(change); m != nil {
		return d.showOrHide(m, change)
	}
	id, refusal := d.subject(change.GetParticipant())
	refusal = cmp.Or(needs(d.grants.GetModerate(), "moderate"), refusal)
	if refusal != nil {
		return refusal
	}
	m, granted := d.members[id], &signalpb.Granted{Participant: id}
	if Hidden(m.Participant) {
		granted.UnlistedIdentity = m.Participant.Identity
	}
	override := overridden(m.Credentials.GetGrants(), m.Override, change)
	if guest := d.Guest(granted.UnlistedIdentity); guest != nil { // She also waits, with another token.
		override.DecidedFor = cmp.Or(m.Override.GetDecidedFor(), guest.Grants)
	}
	return d.override(granted, override, change)
}

// override completes the entry of a change of grants, whose event so far says only whom it is about.
func (d decision) override(granted *signalpb.Granted, override *logpb.Override, change *signalpb.GrantsChange) *signalpb.Error {
	if override.Signed != nil || granted.Participant != 0 {
		granted.Grants = Explicit(changed(override.Signed, override.Change))
	}
	switch {
	case recording.IsRecorder(granted.UnlistedIdentity):
		return refuse(signalpb.Error_CODE_INVALID, "a recorder's grants cannot change: stop its recording")
	case granted.Grants.GetHidden() && change.GetPublish():
		return hiddenPublisher()
	}
	d.entry.Event.Kind, d.entry.Detail = &signalpb.Event_Granted{Granted: granted}, &logpb.Entry_Override{Override: override}
	return nil
}

func hiddenPublisher() *signalpb.Error {
	return refuse(signalpb.Error_CODE_INVALID, "nobody can be hidden and publish: set hidden to false too")
}

// rights lists what some grants come to, however they are spelled. Being hidden and being seen each count.
func rights(g *signalpb.Grants) []bool {
	g = changed(g, &signalpb.GrantsChange{})
	return []bool{g.Publish, g.Subscribe, g.Moderate, g.FullFeed, MaySend(g), !forbids(g.Microphone), !forbids(g.Camera), !forbids(g.Screen), !g.Wait, g.Hidden, !g.Hidden}
}

// gains reports whether a change would give the holder of some grants anything that she lacks.
func gains(held *signalpb.Grants, change *signalpb.GrantsChange) bool {
	return !slices.EqualFunc(rights(held), rights(changed(held, change)), func(had, has bool) bool { return had || !has })
}

// notHidden refuses a change whose event would tell everybody of a hidden participant.
func (s *State) notHidden(id uint32) *signalpb.Error {
	if Hidden(s.members[id].GetParticipant()) {
		return refuse(signalpb.Error_CODE_INVALID, "a hidden participant's attributes cannot change until she is shown")
	}
	return nil
}

func (s *State) applyGrants(granted *signalpb.Granted, entry *logpb.Entry) {
	if guest := s.Guest(granted.UnlistedIdentity); guest != nil {
		s.ApplyGuestsGrants(granted.UnlistedIdentity, changed(guest.Grants, entry.GetOverride().GetChange()))
	}
	m := s.members[granted.Participant]
	if identity := granted.UnlistedIdentity; m == nil && identity != "" {
		s.ApplyOverride(identity, s.dated(entry.GetOverride(), s.Departed(identity), entry.TimeUs))
	}
	if m == nil || entry.GetOverride() == nil {
		return
	}
	s.trackReading(m, granted.Grants) //mutant:grant-position
	s.grant(m, granted.Grants, entry.GetOverride(), s.dated(entry.GetOverride(), m.Credentials, entry.TimeUs).TimeUs)
}

// grant gives a member new grants, which hold against its tokens up to a time of issue.
func (s *State) grant(m *logpb.Member, grants *signalpb.Grants, override *logpb.Override, cutoffUs int64) {
	override = proto.CloneOf(override)
	m.Participant, m.Credentials = shallowCopy(m.Participant), proto.CloneOf(m.Credentials)
	m.Participant.Grants, m.Credentials.Grants, override.TimeUs = grants, grants, cutoffUs
	s.redecide(m, m.AttributeOverrides, override)
	if !grants.GetSubscribe() {
		m.Subscriptions = nil
		s.limitResuming(m)
	}
}

// Owed returns the entries that mute or end the tracks which their publishers may no longer send, and those of owedToRecordings, owedByReceivers and owedByMovers.
// The owner adds them after a takeover, since its predecessor may have failed before it added OwedAfter's.
func (s *State) Owed() []*logpb.Entry {
	return slices.Concat(s.owed(maps.Keys(s.tracks)), s.owedToRecordings(), s.owedByReceivers(), s.owedByViewers(slices.Sorted(maps.Keys(s.tracks))...),
		s.owedByMovers()) //mutant:finish-moves
}

// OwedAfter is Owed for what an event that has just been added can have changed.
func (s *State) OwedAfter(event *signalpb.Event) []*logpb.Entry {
	if event.GetEnded() != nil || event.GetRecording() != nil { //mutant:enforce-recordings
		return s.owedToRecordings()
	}
	if event.GetRestricted() != nil { //mutant:clear-viewers
		return s.owedByViewers(event.GetRestricted().Track)
	}
	if event.GetMoveResult() != nil {
		return s.owedByMovers()
	}
	entries := s.owed(slices.Values(s.tracksOf[cmp.Or(event.GetGranted().GetParticipant(), event.GetPublished().GetParticipant())]))
	removed, leftRoster := barredBy(event), event.GetLeft() != nil && !event.GetLeft().Hidden
	if leftRoster || removed != "" || event.GetGranted() != nil { //mutant:receivers-follow
		entries = append(entries, s.owedByReceivers()...)
	}
	if leftRoster || event.GetUnpublished() != nil {
		entries = append(entries, s.owedToEndedTracks()...)
	}
	if removed != "" {
		entries = append(entries, s.owedByRemoval(removed)...)
	}
	return entries
}

func (s *State) owed(tracks iter.Seq[uint32]) []*logpb.Entry {
	var over []*signalpb.Track
	for id := range tracks {
		if track := s.tracks[id]; !mayHave(s.members[track.Participant].GetCredentials().GetGrants(), track) || s.owesMute(track) {
			over = append(over, track)
		}
	}
	slices.SortFunc(over, func(a, b *signalpb.Track) int { return cmp.Compare(a.Id, b.Id) })
	entries := make([]*logpb.Entry, len(over))
	for i, track := range over {
		event := &signalpb.Event{Kind: &signalpb.Event_Unpublished{Unpublished: &signalpb.Unpublish{Track: track.Id}}}
		if grants := s.members[track.Participant].GetCredentials().GetGrants(); mayKeepMuted(grants, track.Source) || mayHave(grants, track) {
			event.Kind = &signalpb.Event_Muted{Muted: &signalpb.Mute{Track: track.Id, Muted: true}}
		}
		entries[i] = &logpb.Entry{Event: event}
	}
	return entries
}
