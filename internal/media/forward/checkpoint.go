package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// leadStep is how far a slot's timestamps may run past its logged lead.
	leadStep = 25 * time.Millisecond
	// maxLead lets a talker whose clock is 1% fast go on for four days. Then the excess is dropped.
	maxLead = time.Hour
	// A quiet member is looked at in one of this many checkpoints.
	quietCheckpoints = 16
)

// Checkpoint returns what the log should now be told, or nil. The caller must
// propose it, and should not ask while the store is down: a proposal binds a
// slot with a new SSRC to ceilings that then cannot be raised.
func (r *Room) Checkpoint(now time.Duration) *logpb.Checkpoint {
	// A quiet member may still have changed its subscriptions or SSRCs, but the log can wait for that.
	r.checkpoints++
	everybody := r.checkpoints%quietCheckpoints == 0
	if r.Quiet(now) && !everybody {
		return nil
	}
	var all []*logpb.Progress
	for _, m := range r.members {
		if m.quiet(now) && !everybody {
			continue
		}
		if progress := m.progress(now); progress != nil {
			all = append(all, progress)
		}
	}
	if all == nil {
		return nil
	}
	return &logpb.Checkpoint{Progress: all}
}

func (m *Member) progress(now time.Duration) *logpb.Progress {
	var slots []*logpb.Slot
	for _, s := range m.slots.all {
		if s.needsLogging(now) {
			slots = append(slots, s.propose(now))
		}
	}
	var streams []*logpb.Inbound
	for _, in := range m.sources.inbound {
		if news := in.progress(now); news != nil {
			streams = append(streams, news)
		}
	}
	transportChanged := m.moved || m.downlink.stale(m.downlink.ownEstimate()) || m.out.sequence-m.out.loggedSequence >= index.TransportStep
	if slots == nil && streams == nil && !transportChanged {
		return nil
	}
	m.out.loggedSequence, m.downlink.logged, m.moved = m.out.sequence, m.downlink.ownEstimate(), false
	return &logpb.Progress{
		Participant: m.id, KeyedAt: m.keyedAt, Slots: slots, Inbound: streams,
		TransportSequence: m.out.sequence, Downlink: uint32(m.downlink.logged), RelayedFrom: m.relayedFrom,
	}
}

// lead is how far the slot's timestamps are ahead of the room's clock.
func (s *slot) lead() time.Duration { return min(max(s.skew, 0), maxLead) }

func (s *slot) propose(now time.Duration) *logpb.Slot {
	news := s.indexes.Propose()
	s.loggedLead = s.lead()
	s.safeLead = min(s.safeLead, s.loggedLead)
	news.Lead = s.rate.ticks(s.loggedLead)
	news.Picture, news.PictureIndex, news.TimeUs = uint32(s.picture), s.indexes.Media().Next(), now.Microseconds()
	s.pictures.proposed, s.pictures.unlogged = pictureMarkOf(news), false
	news.Unshown, s.loggedUnshown = uint32(s.unshown), s.unshown > 0
	s.subscribed = s.subscribed && s.track != nil
	news.Idle = s.rate == videoRate && s.track == nil
	s.proposeBase(news, now)
	news.Mapping = s.proposeMapping(now)
	return news
}

// Freeze keeps every member's slots below their present ceilings. No later Commit raises those.
func (r *Room) Freeze() {
	for _, m := range r.members {
		m.out.sender.Freeze()
	}
}

// Commit takes the member's part of a checkpoint that has committed.
func (m *Member) Commit(progress *logpb.Progress) {
	if progress.KeyedAt != m.keyedAt {
		return
	}
	for _, news := range progress.Slots {
		s := m.slots.all[news.Number]
		s.indexes.Commit(news)
		s.pictures.committed = pictureMarkOf(news)
		s.safeLead = min(s.rate.between(0, news.Lead), s.loggedLead)
		s.recheck()
	}
	for _, news := range progress.Inbound {
		if in := m.sources.find(news.Ssrc); in != nil && in.labelled {
			in.committed = true
		}
	}
}

// needsLogging reports that a successor would go wrong by what the log has of the slot.
func (s *slot) needsLogging(now time.Duration) bool {
	numbersOutrun := s.indexes.Stale() || s.outrunsSkip(now) || s.lead() > s.loggedLead+leadStep
	emptied := s.subscribed && s.track == nil
	shownSince := s.loggedUnshown && s.unshown == 0
	if numbersOutrun || emptied || shownSince {
		return true
	}
	return s.mappingIsStale(now) || s.baseIsStale(now)
}
