package room

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Claim applies the log's next record, which is a claim.
func (s *State) Claim(claim *logpb.Claim) {
	s.position++
	s.enterEpoch(claim)
	s.enterLineage(claim)
	s.predecessors, s.tenures = s.predecessors.after(claim), s.tenures.after(claim)
	for _, m := range s.members {
		s.countHandoff(m, claim)
		if m.Progress == nil {
			continue
		}
		m.Claims++
		if claim.Cause != logpb.Claim_CAUSE_DRAINED {
			index.Advance(s.settings, m.Progress) //mutant:new-blocks
			m.Progress.CrashedUs = s.crashedUs(claim)
		}
	}
}

// NeedsTime reports whether an entry must carry the room's clock when it is added.
func NeedsTime(entry *logpb.Entry) bool {
	switch entry.Event.GetKind().(type) {
	case *signalpb.Event_Moved, *signalpb.Event_Ended, *signalpb.Event_Joined, *signalpb.Event_Left,
		*signalpb.Event_Published, *signalpb.Event_Unpublished, *signalpb.Event_Granted, *signalpb.Event_Guest, *signalpb.Event_MoveResult,
		*signalpb.Event_Barred, *signalpb.Event_Readmitted:
		return true
	}
	switch entry.Detail.(type) {
	case *logpb.Entry_RefusedSecret, *logpb.Entry_Recovered, *logpb.Entry_Opened, *logpb.Entry_Recording, *logpb.Entry_Agents, *logpb.Entry_Invited:
		return true
	}
	return entry.Command != 0 || configures(entry) || entry.Sender != nil
}

// Add applies the log's next entry, and never changes it.
func (s *State) Add(entry *logpb.Entry) {
	if entry.GetCheckpoint() != nil {
		entry = proto.CloneOf(entry)
	}
	s.Absorb(entry)
}

// Absorb is Add for an entry that the caller gives up. It keeps a checkpoint's slots, and goes on to change them. Copying them would be most of a replay.
func (s *State) Absorb(entry *logpb.Entry) {
	s.position++
	s.predecessors.note(entry.Event)
	if s.Legacy() {
		s.absorbLegacy(entry)
		return
	}
	s.ApplyArrivals(entry)
	s.trackSilences(entry)
	s.trackVisits(entry)
	s.applyEvent(entry, s.happen)
	s.noteOver(entry)
	s.applyDetail(entry)
}

// applyEvent applies what an entry tells participants, and remembers the command that it answers.
func (s *State) applyEvent(entry *logpb.Entry, happen func(*signalpb.Event, *logpb.Entry)) {
	if event := entry.Event; event != nil {
		if actor := s.members[event.Actor]; actor != nil {
			actor.Counter = max(actor.Counter, event.Counter)
		}
		happen(event, entry)
		s.roster.note(event)
	}
	if entry.Command != 0 {
		s.commands.remember(s.position, s.MeetingID(), s.Version(), entry)
	}
}

// applyDetail applies what an entry tells only later owners.
func (s *State) applyDetail(entry *logpb.Entry) {
	s.budgetUntilUs = max(s.budgetUntilUs, entry.BudgetUntilUs)
	switch detail := entry.Detail.(type) {
	case *logpb.Entry_Opened:
		s.settings = detail.Opened
	case *logpb.Entry_Broken:
		s.breakLog(s.Epoch(), s.position-1)
	case *logpb.Entry_Vouched:
		s.carryKeysInto(detail.Vouched)
	case *logpb.Entry_Notified:
		s.notified = detail.Notified
	case *logpb.Entry_WebhooksLost:
		s.webhooksLost = detail.WebhooksLost
	case *logpb.Entry_KeepsLosses:
		s.keepsLosses = detail.KeepsLosses
	case *logpb.Entry_IdFloor:
		s.idFloors = s.idFloors.With(detail.IdFloor, s.notified)
	case *logpb.Entry_Recovered:
		s.ApplyRecovery(detail.Recovered, entry.TimeUs)
	case *logpb.Entry_Recording:
		s.recordings = s.recordings.With(entry)
	case *logpb.Entry_Agents:
		s.agents.Apply(detail.Agents, entry.TimeUs)
	case *logpb.Entry_Moving:
		s.applyMoving(detail.Moving, entry.TimeUs)
	case *logpb.Entry_Invited:
		s.ApplyInvitations(detail.Invited, entry.TimeUs)
	case *logpb.Entry_Tallies:
		s.applyTallies(detail.Tallies)
	case *logpb.Entry_Restored:
		s.ApplyRestored(detail.Restored.Removals)
	case *logpb.Entry_PlacesLapsed:
		s.ApplyLapse()
	case *logpb.Entry_LapsedThroughUs:
		s.ApplyDeadlines(detail.LapsedThroughUs)
		s.commands.dropLapsedKeys(detail.LapsedThroughUs)
	case *logpb.Entry_FeedLost:
		if m := s.members[detail.FeedLost]; m != nil {
			m.FeedLost = true
		}
	case *logpb.Entry_Presence:
		s.markMediaOnly(detail.Presence.MediaOnly, true) //mutant:log-media-only
		s.markMediaOnly(detail.Presence.NotMediaOnly, false)
		s.applyAbsences(detail.Presence.Absences)
	case *logpb.Entry_Keys:
		if m := s.members[detail.Keys.Participant]; m != nil && s.settings != nil {
			m.SealedKeys, m.Claims, m.MediaOnly = detail.Keys.Sealed, 0, true //mutant:keys-are-presence
			m.Progress = &logpb.Progress{
				Participant: detail.Keys.Participant, KeyedAt: s.position,
				Slots: index.Initial(s.settings, slotsOf(m), detail.Keys.TimeUs),
			}
			renewKeys(m)
		}
	case *logpb.Entry_Checkpoint:
		for _, news := range detail.Checkpoint.Progress {
			// News of a transport that has since been replaced is of no use.
			if p := s.members[news.Participant].GetProgress(); p != nil && p.KeyedAt == news.KeyedAt {
				s.advance(p, news)
				markBusy(s.members[news.Participant])
			}
		}
	}
	s.trackSaved(entry)
	s.trackTimeline(entry)
}

func (s *State) happen(event *signalpb.Event, entry *logpb.Entry) {
	switch kind := event.Kind.(type) {
	case *signalpb.Event_Joined:
		s.applyJoin(kind.Joined, entry, inherit)
		s.agents.ApplyJoin(entry.GetCredentials().GetTransport())
	case *signalpb.Event_Left:
		s.applyLeave(kind.Left, entry.Withdrawn, entry.TimeUs)
	case *signalpb.Event_Granted:
		s.applyGrants(kind.Granted, entry)
	case *signalpb.Event_Policy:
		s.ApplyPolicy(kind.Policy)
	case *signalpb.Event_Guest:
		s.ApplyGuest(kind.Guest, entry)
	case *signalpb.Event_Barred:
		s.ApplyRemoval(kind.Barred.Identity, s.Departed(kind.Barred.Identity), entry.TimeUs)
	case *signalpb.Event_Readmitted:
		s.ApplyReadmission(kind.Readmitted.Identity, entry.TimeUs)
	case *signalpb.Event_Published:
		s.lastID = kind.Published.Id
		s.publish(kind.Published)
	case *signalpb.Event_Unpublished:
		s.unpublish(kind.Unpublished.Track)
	case *signalpb.Event_Restricted:
		s.applyRestriction(kind.Restricted)
	case *signalpb.Event_Muted:
		if track := proto.CloneOf(s.tracks[kind.Muted.Track]); track != nil {
			track.Muted = kind.Muted.Muted
			s.tracks[track.Id] = track
			s.endPauses(s.members[track.Participant].GetProgress())
			s.limitResuming(s.members[track.Participant])
		}
	case *signalpb.Event_Attributes:
		if m := s.members[kind.Attributes.Participant]; m != nil {
			s.applyAttributes(m, kind.Attributes.Values, entry)
		}
	case *signalpb.Event_Message:
		if m := s.members[event.Actor]; Hidden(m.GetParticipant()) && kind.Message.GetTo() == 0 && s.Version() >= version.Moves {
			m.HasWritten = true
		}
	case *signalpb.Event_Metadata:
		s.metadata = kind.Metadata.Value
	case *signalpb.Event_Ended:
		s.endMeeting(kind.Ended.Reason, entry.TimeUs)
	case *signalpb.Event_Moved:
		s.startMeeting(entry.TimeUs)
	case *signalpb.Event_Subscribed:
		if m := s.members[event.Actor]; m != nil {
			dropSubscriptions(m, func(old *signalpb.Subscription) bool { return old.Slot == kind.Subscribed.Slot })
			if kind.Subscribed.Track != 0 {
				m.Subscriptions = append(m.Subscriptions, kind.Subscribed)
				s.addViewer(kind.Subscribed.Track, event.Actor)
				markBusy(m)
			}
		}
	case *signalpb.Event_SlotsGrown:
		if m := s.members[event.Actor]; m != nil {
			applyAddedSlots(m, kind.SlotsGrown)
		}
	case *signalpb.Event_Reconnected:
		if m := s.members[event.Actor]; m != nil {
			transport := entry.GetTransport()
			credentials := &logpb.Credentials{}
			proto.Merge(credentials, m.Credentials)
			credentials.Transport, m.Credentials = transport, credentials
			if !kind.Reconnected.GetExtended() {
				m.TransportCounter, m.SealedKeys, m.Progress, m.Outlasting = event.Counter, nil, nil, nil
			}
			dropSubscriptions(m, func(old *signalpb.Subscription) bool { return !fits(m, old.Slot, s.tracks[old.Track]) })
		}
	}
}

func (s *State) applyJoin(who *signalpb.Participant, entry *logpb.Entry, inherit func(*logpb.Member, *logpb.DepartedParticipant)) {
	s.lastID = who.Id
	credentials := entry.GetCredentials()
	departed := s.ApplyJoin(who.Identity, credentials, entry.TimeUs)
	before := cmp.Or(entry.Brought, departed)
	m := &logpb.Member{Participant: who, Credentials: credentials, JoinedAt: s.position, Override: credentials.GetOverride(), SilencedBefore: before.GetSilenced()}
	m.RejoinedAs = entry.RejoinedAs
	inherit(m, before)
	if s.keepsTallies() {
		m.JoinedUs = entry.TimeUs
	}
	s.add(m)
}

func (s *State) applyAttributes(m *logpb.Member, changes map[string]string, entry *logpb.Entry) {
	actor := entry.Event.Actor
	if actor != m.Participant.Id {
		s.rule(m, changes, actor == 0, entry.TimeUs)
	} else if m.Credentials.GetEditableAttributes() {
		s.reclaim(m, changes)
	}
	setAttributes(m, changes, actor == 0)
}

func setAttributes(m *logpb.Member, changes map[string]string, byAdmin bool) {
	m.Participant = shallowCopy(m.Participant)
	m.Participant.Attributes = merged(m.Participant.Attributes, changes)
	m.AdminKeys = adminKeys(m, changes, byAdmin)
}

func (s *State) applyLeave(left *signalpb.Leave, withdrawn bool, nowUs int64) {
	m := s.members[left.Participant]
	if m == nil {
		return
	}
	session, secretHash := s.Departure(m), m.Credentials.GetSecretHash()
	switch {
	case left.Reason == signalpb.Leave_REASON_REMOVED:
	case withdrawn:
		reinstate(session, m.Credentials.GetReplaced())
	case left.Reason == signalpb.Leave_REASON_TIMED_OUT:
		session.TimedOut, session.Silenced = joining.HashStart(secretHash), silencedSources(m)
	case m.FeedLost || HasGatewayDTLS(m): // A standard client publishes its tracks afresh at each join.
		session.Silenced = silencedSources(m)
	case m.RepublishedUs == 0: // Its client may be about to try again.
		session.Silenced = m.SilencedBefore
	}
	s.ApplyDeparture(m, session)
	switch {
	case left.Reason == signalpb.Leave_REASON_MOVED:
		s.ApplyTransferToken(secretHash, s.transferTokenOf(m, left.To, nowUs), nowUs)
	case left.Reason == signalpb.Leave_REASON_REMOVED && nowUs != 0:
		s.ApplyRemoval(session.Identity, m.Credentials, nowUs)
	}
	s.remove(m)
	s.agents.ApplyLeave(m.Credentials.GetTransport(), left.Reason)
}

func (s *State) markMediaOnly(ids []uint32, mediaOnly bool) {
	for _, id := range ids {
		if m := s.members[id]; m != nil {
			m.MediaOnly = mediaOnly
		}
	}
}

func (s *State) remove(m *logpb.Member) {
	id := m.Participant.GetId()
	delete(s.members, id)
	s.decidedSize -= joining.DecidedSize(m.Participant.GetIdentity(), m)
	if Hidden(m.Participant) {
		s.hidden--
	}
	if isPerson(m.Participant, m.Credentials) {
		s.people--
	}
	delete(s.byIdentity, m.Participant.GetIdentity())
	delete(s.bySecret, string(m.Credentials.GetSecretHash()))
	s.ApplySpent(m.Credentials.GetSecretHash())
	for _, sub := range m.Subscriptions {
		delete(s.viewers[sub.Track], id)
	}
	for _, track := range slices.Clone(s.tracksOf[id]) {
		s.unpublish(track)
	}
	delete(s.tracksOf, id)
}

func (s *State) unpublish(track uint32) {
	if t := s.tracks[track]; t != nil {
		s.tracksOf[t.Participant] = slice.Without(s.tracksOf[t.Participant], track)
	}
	for id := range s.viewers[track] {
		if m := s.members[id]; m != nil {
			dropSubscriptions(m, func(old *signalpb.Subscription) bool { return old.Track == track })
		}
	}
	delete(s.tracks, track)
	delete(s.viewers, track)
}

// markBusy notes which slots may be sending, whatever a checkpoint that a subscription overtook says.
func markBusy(m *logpb.Member) {
	slots := m.Progress.GetSlots()
	for _, sub := range m.Subscriptions {
		if number := index.FirstVideo + int(sub.Slot); number < len(slots) {
			slots[number].Idle = false
		}
	}
}

func dropSubscriptions(m *logpb.Member, drop func(*signalpb.Subscription) bool) {
	m.Subscriptions = slices.DeleteFunc(m.Subscriptions, drop)
}

// shallowCopy shares a participant's attributes, which are replaced and never changed. There may be over a thousand.
func shallowCopy(p *signalpb.Participant) *signalpb.Participant {
	copied := &signalpb.Participant{Id: p.Id, Identity: p.Identity, Name: p.Name, Attributes: p.Attributes, Grants: p.Grants}
	copied.ProtoReflect().SetUnknown(p.ProtoReflect().GetUnknown())
	return copied
}

func merged(old, changes map[string]string) map[string]string {
	all := maps.Clone(old) // That hashes no key, unlike a copy into a new map.
	if all == nil {
		all = map[string]string{}
	}
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_, value string) bool { return value == "" })
	return all
}

func (s *State) advance(p, news *logpb.Progress) {
	index.Raise(p, news.Slots)
	p.TransportSequence, p.Downlink = news.TransportSequence, news.Downlink
	if len(news.RelayedFrom) > 0 && s.Version() >= version.RelayedFrom {
		p.RelayedFrom = news.RelayedFrom
	}
	for _, in := range news.Inbound {
		p.Inbound = slices.DeleteFunc(p.Inbound, func(old *logpb.Inbound) bool { return old.Ssrc == in.Ssrc })
		p.Inbound = append(p.Inbound, in)
	}
	if extra := len(p.Inbound) - MaxInbound; extra > 0 {
		published := map[string]bool{}
		for _, track := range s.tracksOf[p.Participant] {
			published[s.tracks[track].Mid] = true
		}
		worth := func(in *logpb.Inbound) time.Duration {
			return media.Worth(published[in.Mid], time.Duration(in.TimeUs)*time.Microsecond)
		}
		slices.SortStableFunc(p.Inbound, func(a, b *logpb.Inbound) int { return cmp.Compare(worth(a), worth(b)) })
		p.Inbound = p.Inbound[extra:]
	}
	s.endPauses(p)
	s.limitResuming(s.members[p.Participant])
}

// endPauses takes the mark of a pause from each stream whose track is not muted, since it may be forwarded.
func (s *State) endPauses(p *logpb.Progress) {
	for i, in := range p.GetInbound() {
		muted := func(id uint32) bool { return s.tracks[id].Mid == in.Mid && s.tracks[id].Muted }
		if in.Paused && !slices.ContainsFunc(s.tracksOf[p.Participant], muted) {
			p.Inbound[i] = proto.CloneOf(in)
			p.Inbound[i].Paused = false
		}
	}
}
