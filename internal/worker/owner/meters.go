package owner

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/internal/worker/readings"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// The standby is told of a person's bytes whenever they have grown by one part in readingStep.
	// It is also told when they should have by their rates, and by leastStep. So a silence means that it no longer hears the owner.
	readingStep, leastStep = 400, 2000
	// readingDelay is how late the next reading may be taken, on a busy worker.
	readingDelay = 100 * time.Millisecond
	// settleWithin is how long a successor waits for readings that another worker has had as the standby.
	settleWithin = 3 * time.Second
)

// usage counts a person's bytes.
type usage struct {
	summary.Meter
	// unread are those since her last reading, and step how many are worth another. One is due at nextReading in any case.
	unread, step summary.Bytes
	nextReading  time.Duration
	// unsettled says that her count has an estimate for the last owner, which a reading may yet replace. That must not be older than loggedAt.
	unsettled bool
	loggedAt  time.Duration
	// receiver names the hidden participant that a LiveKit client may have for its second peer connection. Its bytes are hers.
	receiver   string
	receiverID uint32
	isReceiver bool
}

func newUsage(p *person, logged *logpb.Usage, now time.Duration) usage {
	u := usage{Meter: summary.NewMeter(logged, now), isReceiver: model.IsReceiver(p.identity)}
	if p.peer.Transport.GatewayDTLS {
		u.receiver = model.ReceiverIdentity(p.identity)
	}
	return u
}

// total returns nil for a second connection.
func (u *usage) total() *logpb.Usage {
	if u.isReceiver {
		return nil
	}
	return u.Total()
}

// meters counts people's bytes, tells the standby of them, and takes what a crashed owner had told it.
type meters struct {
	*ownership
	people people
	// streaming reports whether anybody in the room has lately sent media.
	streaming func() bool
	// asked is set while a reading waits for its turn. Any goroutine may use it.
	asked atomic.Bool
	// settleBy is when a takeover stops waiting for readings.
	settleBy time.Duration
}

// count takes a person's bytes from the media plane.
func (m *meters) count(p *person, now time.Duration) {
	if p.usage.isReceiver {
		return
	}
	transports := [2]*person{p}
	if p.usage.receiver != "" {
		// The state lacks one whose end is yet to commit.
		p.usage.receiverID = cmp.Or(m.state.Identified(p.usage.receiver).GetParticipant().GetId(), p.usage.receiverID)
		transports[1] = m.people[p.usage.receiverID]
	}
	var more summary.Bytes
	for _, each := range transports {
		if each != nil {
			uplink, downlink := each.peer.TakeBytes()
			more.Add(summary.Bytes{Uplink: uplink, Downlink: downlink})
		}
	}
	p.usage.Count(more, now)
	p.usage.unread.Add(more)
}

// countLast comes before a transport ends, or its total is used.
func (m *meters) countLast(of *person) {
	m.count(of, m.clock())
	m.settle(of, m.clock())
	if !of.usage.isReceiver {
		return
	}
	for _, p := range m.people {
		if p.usage.receiver == of.identity {
			m.count(p, m.clock())
		}
	}
}

// read tells the standby, which may be nil, of everybody's bytes, or of those whose reading is due.
func (m *meters) read(standby *logpb.Worker, everybody bool) {
	m.asked.Store(false)
	if standby == nil || !m.forwarding() || m.state.Version() < version.RunningTotals {
		return
	}
	m.host.Readings.Add(standby, m.take(everybody))
}

// part leaves everybody's bytes to a successor, as they were when that took the room over. What passed later is taken off by its rate.
func (m *meters) part(standby *logpb.Worker, replaced time.Duration) {
	if !m.forwarding() || m.state.Version() < version.RunningTotals {
		return
	}
	last, late := m.take(true), max(m.clock()-replaced, 0)
	last.TimeMs = min(last.TimeMs, replaced.Milliseconds())
	for _, r := range last.People {
		p := m.people[r.Participant]
		total, stayed := p.usage.Total(), min(max(p.peer.LastHeard()-replaced, 0), late)
		after, unsure := summary.BytesIn(total, stayed), summary.BytesIn(total, late)
		r.Uplink, r.Downlink = r.Uplink-min(after.Uplink, r.Uplink), r.Downlink-min(after.Downlink, r.Downlink)
		r.Estimated = min(r.Estimated+unsure.Uplink+unsure.Downlink, r.Uplink+r.Downlink)
	}
	m.host.Readings.Part(last, standby)
}

func (m *meters) take(everybody bool) *clusterpb.RoomReadings {
	var taken []*clusterpb.Reading
	now := m.clock()
	for _, p := range m.people {
		u := &p.usage
		isInDoubt := p.member.Doubted && !p.sighted // A successor would take a reading for a sign of her.
		if u.isReceiver || isInDoubt {
			continue
		}
		m.count(p, now)
		grown := u.unread.Uplink > u.step.Uplink || u.unread.Downlink > u.step.Downlink
		due := grown || now >= u.nextReading //mutant:read-on-growth
		if !everybody && !due {
			continue
		}
		r := u.read(now, m.streaming()) // Even one of no bytes shows that she is still there.
		r.Participant, taken = p.id, append(taken, r)
	}
	return &clusterpb.RoomReadings{Room: m.name, Epoch: m.epoch, TimeMs: now.Milliseconds(), People: taken}
}

// read takes a reading, and says when the next is due. A room that is not streaming is read only in rounds.
func (u *usage) read(now time.Duration, streaming bool) *clusterpb.Reading {
	total, wait := u.Total(), readings.RoundEvery
	u.unread, u.step = summary.Bytes{}, summary.Bytes{Uplink: total.Uplink / readingStep, Downlink: total.Downlink / readingStep}
	if rate := total.UplinkRate + total.DownlinkRate; streaming && rate > 0 {
		wait = min(wait, time.Duration(max(u.step.Uplink+u.step.Downlink, leastStep)*1000/rate)*time.Millisecond)
	}
	u.nextReading = now + wait
	return &clusterpb.Reading{
		Uplink: total.Uplink, Downlink: total.Downlink, Estimated: total.Estimated, FromMs: total.FromMs,
		NextWithinMs: uint32((wait + readingDelay).Milliseconds()),
	}
}

// awaitReadings begins a takeover's wait for them. A drain's handoff state has the counts instead.
func (m *meters) awaitReadings() {
	if m.claim.Previous == nil || m.claim.Cause == logpb.Claim_CAUSE_DRAINED || m.state.Version() < version.RunningTotals {
		return
	}
	m.settleBy = m.clock() + settleWithin
	m.host.Readings.Replaced(m.name, m.epoch, claimedAt(m.claim))
	for _, p := range m.people {
		p.usage.unsettled = true
		p.usage.loggedAt = time.Duration(p.member.Tally.GetUsage().GetToMs()) * time.Millisecond
	}
}

// settle replaces a person's estimate, if the standby was hearing the last owner until that stopped.
func (m *meters) settle(p *person, now time.Duration) {
	if !p.usage.unsettled || now > m.settleBy {
		return
	}
	r := m.host.Readings.Latest(m.name, p.id)
	ofThisMeeting := r.IsCount() && r.Epoch >= uint64(m.state.MeetingID()) && r.Epoch < m.epoch
	dated := m.claim.OutageUs == 0 // Across an outage, the store only guesses when the owner stopped.
	overdue := dated && r.NextDue().Microseconds() < m.claim.LastRanUs
	recent := r.Time >= p.usage.loggedAt && !overdue //mutant:stale-reading
	if ofThisMeeting && recent {
		p.usage.unsettled = false
		p.usage.Correct(r.Usage())
		if p.member.Doubted {
			_, isRead := m.lastReading(p.member)
			p.sighted = p.sighted || isRead
		}
	}
}

// end tells the standby, which may be nil, that some sessions have been summed up.
func (m *meters) end(standby *logpb.Worker, ids ...uint32) {
	if standby == nil || m.state.Version() < version.RunningTotals {
		return
	}
	ended := &clusterpb.RoomReadings{Room: m.name, Epoch: m.epoch, TimeMs: m.clock().Milliseconds()}
	for _, id := range ids {
		ended.People = append(ended.People, &clusterpb.Reading{Participant: id})
	}
	m.host.Readings.Add(standby, ended)
	m.host.Readings.Hurry() // It must not be later than the webhook, or a crash could leave the standby to bill her again.
}

// lastReading returns that of a member of a log which may be an old copy, if her session went on for as long as its owner was heard.
func (m *meters) lastReading(member *logpb.Member) (_ readings.Reading, found bool) {
	r := m.host.Readings.Latest(m.name, member.Participant.Id)
	// A later meeting may have given her id to somebody else.
	beganMs := cmp.Or(member.Tally.GetUsage().GetFromMs(), member.JoinedUs/1000)
	sameSession := (time.Duration(r.GetFromMs()-beganMs) * time.Millisecond).Abs() < time.Second
	return r, r.IsCount() && sameSession && r.NextDue() >= m.host.Readings.Newest(m.name)
}
