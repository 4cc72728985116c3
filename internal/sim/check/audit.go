package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Audit compares a part of the room's log with the feeds. Once the run has
// stopped, a log that gives the room's whole state is taken for the final one.
// Its claims must be dated by this host's wall clock. A log with no claim says that the store has no such room.
func (r *Room) Audit(log *logpb.Log, now time.Duration) error {
	// A large room's log takes tens of milliseconds to decode, and its people's loops wait for the lock.
	final := r.run.stopped() && (log.GetFirst() <= 1 || len(log.GetSnapshot()) > 0)
	read, err := decode(log, final)
	if err != nil {
		return fmt.Errorf("the log of %s: %w", r.plan.Name, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range read.events {
		if moved := e.GetMoved(); moved.GetStarted() || e.GetPosition() == 1 {
			r.began(moved.GetEpoch(), now)
		}
	}
	final = final && !r.audited
	if final || len(log.GetSnapshot()) > 0 {
		r.began(uint64(read.state.MeetingID()), now)
	}
	m := r.meetingOf(firstEpoch(log))
	for i, record := range log.GetRecords() {
		if claim := record.GetClaim(); claim != nil {
			m = r.meetingOf(claim.GetEpoch())
		}
		m.show(log.GetFirst()+uint64(i), read.events[i], read.digests[i], nil, now)
		r.claimed(record.GetClaim())
	}
	r.claimed(log.GetClaim())
	if final {
		r.audited = true
		if log.GetClaim() == nil {
			m = r.meetings[len(r.meetings)-1]
		}
		m.auditState(read.state, now)
	}
	return nil
}

// decoded is a part of a log, with an event and a digest for each record.
type decoded struct {
	events  []*signalpb.Event
	digests []uint64
	// state is nil unless the log has a snapshot, or is whole.
	state *room.State
}

func decode(log *logpb.Log, whole bool) (d decoded, err error) {
	for i, record := range log.GetRecords() {
		e, err := room.EventOf(log.GetFirst()+uint64(i), record)
		if err != nil {
			return d, err
		}
		d.events, d.digests = append(d.events, e), append(d.digests, digestOf(e))
	}
	if whole || len(log.GetSnapshot()) > 0 {
		d.state, err = replica.Load(log)
	}
	return d, err
}

// firstEpoch returns the epoch in force before a part of a log.
func firstEpoch(log *logpb.Log) uint64 {
	for _, record := range log.GetRecords() {
		if claim := record.GetClaim(); claim != nil {
			return uint64(epochs.Before(claim))
		}
	}
	return log.GetClaim().GetEpoch()
}

func (r *Room) claimed(claim *logpb.Claim) {
	if claim != nil {
		t := r.epochSpans.learn(claim.GetEpoch(), claim.GetOwner().GetName(), Never)
		t.cause, t.claimed = claim.GetCause(), time.UnixMicro(claim.GetTimeUs()).Sub(r.run.origin)
	}
}

// auditState covers the records that were trimmed before they could be read.
func (m *meeting) auditState(state *room.State, now time.Duration) {
	held := func(p *Participant) bool { return p.meeting == m && !m.ended && !p.mayHaveTimedOut(now) }
	if state.Position() == 0 && !slices.ContainsFunc(m.room.present, held) {
		return // An empty room ends, and its log goes with it.
	}
	for position, line := range m.lines {
		if line.acked != nil && uint64(position) > state.Position() {
			line.acked.found(LostAckedChange, now, "its change was acknowledged at position %d, but the log ends at %d", position, state.Position())
		}
	}
	tracks := map[uint32]bool{}
	for _, track := range state.Tracks() {
		tracks[track.GetId()] = true
	}
	has := func(id uint32) bool { return tracks[id] || state.Member(id) != nil }
	m.holdTo(max(state.Position(), uint64(len(m.lines)), m.newestSeat()), has, "the final state", now)
	for _, p := range m.members {
		if member := state.Member(p.id); member != nil {
			p.auditMember(member, tracks, now)
		}
	}
}

func (m *meeting) newestSeat() (position uint64) {
	for _, p := range m.members {
		position = max(position, p.feed.from)
	}
	return position
}

func (p *Participant) auditMember(member *logpb.Member, tracks map[uint32]bool, now time.Duration) {
	if _, gone := p.meeting.gone[p.id]; gone {
		p.found(LostAckedChange, now, "it left, but is in the final state")
		return
	}
	if member.GetCounter() < p.feed.counter {
		p.found(LostAckedChange, now, "its change %d was decided, but the final state has only %d", p.feed.counter, member.GetCounter())
	}
	if member.GetCounter() != p.feed.counter {
		return // Later changes were still on their way.
	}
	for slot, t := range p.tiles {
		var got *signalpb.Subscription
		for _, s := range member.GetSubscriptions() {
			if int(s.GetSlot()) == slot {
				got = s
			}
		}
		if tracks[t.track] && (got.GetTrack() != t.track || got.GetLayer() != t.layer) {
			p.found(LostAckedChange, now, "slot %d was acknowledged as track %d, layer %d, but the final state has {%v}", slot, t.track, t.layer, got)
		}
	}
}
