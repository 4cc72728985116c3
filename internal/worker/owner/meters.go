package owner

import (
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
	readingStep = 400
	// staleReading is how long before a crash a reading may have been taken. One of everybody's rounds may be lost.
	staleReading = 2*readings.RoundEvery + readings.RoundEvery/4
	// settleWithin is how long a successor waits for readings that another worker has had as the standby.
	settleWithin = 3 * time.Second
)

// usage counts a person's bytes.
type usage struct {
	// uncounted are those since metered, which her tally has yet to get.
	uncounted summary.Bytes
	metered   time.Duration
	// unread are those since her last reading, and step how many are worth another.
	unread, step summary.Bytes
	// tallied says that the log has been told of her bytes since then. A successor takes no reading that is older than the log.
	tallied bool
	// unsettled is nil unless her count has an estimate for the last owner, which a reading may yet replace.
	unsettled *unsettled
	// receiver names the hidden participant that a LiveKit client may have for its second peer connection. Its bytes are hers.
	receiver   string
	isReceiver bool
}

type unsettled struct {
	// notBefore is the time of the oldest reading that is better than the estimate.
	notBefore time.Duration
	// since are those that this owner has counted.
	since summary.Bytes
}

func newUsage(p *person, now time.Duration) usage {
	u := usage{metered: now, isReceiver: model.IsReceiver(p.identity)}
	if p.peer.Transport.GatewayDTLS {
		u.receiver = model.ReceiverIdentity(p.identity)
	}
	return u
}

// meters counts people's bytes, tells the standby of them, and takes what a crashed owner had told it.
type meters struct {
	*ownership
	people people
	// asked is set while a reading waits for its turn. Any goroutine may use it.
	asked atomic.Bool
	// settleBy is when a takeover stops waiting for readings.
	settleBy time.Duration
}

// collect takes a person's bytes from the media plane.
func (m *meters) collect(p *person) {
	transports := [2]*person{p}
	if p.usage.receiver != "" {
		transports[1] = m.people[m.state.Identified(p.usage.receiver).GetParticipant().GetId()]
	}
	for _, each := range transports {
		if each != nil {
			var more summary.Bytes
			more.Uplink, more.Downlink = each.peer.TakeBytes()
			p.usage.uncounted.Add(more)
			p.usage.unread.Add(more)
		}
	}
}

// count brings a person's unlogged tally up to date.
func (m *meters) count(p *person, now time.Duration) {
	if p.usage.isReceiver {
		return
	}
	m.collect(p)
	if m.state.Version() >= version.Usage {
		summary.CountBytes(m.state.Member(p.id).GetTally(), p.unlogged, p.usage.uncounted, summary.Span{From: p.usage.metered, To: now})
		m.settle(p, now)
	}
	p.usage.uncounted, p.usage.metered = summary.Bytes{}, now
}

// countLast comes before a transport ends.
func (m *meters) countLast(of *person) {
	m.count(of, m.clock())
	if !of.usage.isReceiver {
		return
	}
	for _, p := range m.people {
		if p.usage.receiver == of.identity {
			m.count(p, m.clock())
		}
	}
}

// read tells the standby, which may be nil, of everybody's bytes, or of those that have grown by a step.
func (m *meters) read(standby *logpb.Worker, everybody bool) {
	m.asked.Store(false)
	if standby == nil || !m.forwarding() || m.state.Version() < version.Usage {
		return
	}
	var taken []*clusterpb.Reading
	for _, p := range m.people {
		u := &p.usage
		if u.isReceiver {
			continue
		}
		m.collect(p)
		grown := u.unread.Uplink > u.step.Uplink || u.unread.Downlink > u.step.Downlink //mutant:read-on-growth
		if !everybody && !grown && !u.tallied {
			continue
		}
		if r := m.reading(p); r.GetUplink()+r.GetDownlink() > 0 {
			taken = append(taken, r)
			u.unread, u.step = summary.Bytes{}, summary.Bytes{Uplink: r.Uplink / readingStep, Downlink: r.Downlink / readingStep}
		}
		u.tallied = false
	}
	m.host.Readings.Add(standby, &clusterpb.RoomReadings{Room: m.name, Epoch: m.epoch, TimeMs: m.clock().Milliseconds(), People: taken})
}

// reading returns nil for somebody whose leave is on its way to the log.
func (m *meters) reading(p *person) *clusterpb.Reading {
	member := m.state.Member(p.id)
	if member == nil {
		return nil
	}
	whole := summary.Whole(member.Tally.GetUsage(), p.unlogged.Usage)
	r := &clusterpb.Reading{
		Participant: p.id, Uplink: whole.GetUplink() + p.usage.uncounted.Uplink, Downlink: whole.GetDownlink() + p.usage.uncounted.Downlink,
		Estimated: whole.GetEstimated(), FromMs: whole.GetFromMs(),
	}
	if whole == nil {
		r.FromMs = p.usage.metered.Milliseconds()
	}
	return r
}

// awaitReadings begins a takeover's wait for them. A drain's handoff state has the counts instead.
func (m *meters) awaitReadings() {
	if m.claim.Previous == nil || m.claim.Cause == logpb.Claim_CAUSE_DRAINED {
		return
	}
	m.settleBy = m.clock() + settleWithin
	m.host.Readings.Replaced(m.name, m.epoch, claimedAt(m.claim))
	ran := time.Duration(m.state.LastRanUs(m.claim)) * time.Microsecond
	for _, p := range m.people {
		logged := time.Duration(m.state.Member(p.id).GetTally().GetUsage().GetToMs()) * time.Millisecond
		p.usage.unsettled = &unsettled{notBefore: max(ran-staleReading, logged)}
	}
}

// settle replaces a person's estimate, if the owner that crashed had lately read her meter.
func (m *meters) settle(p *person, now time.Duration) {
	u := p.usage.unsettled
	if u == nil || now > m.settleBy {
		return
	}
	u.since.Add(p.usage.uncounted)
	r := m.host.Readings.Latest(m.name, p.id)
	ofThisMeeting := r.Reading != nil && r.Epoch >= uint64(m.state.MeetingID()) && r.Epoch < m.epoch
	recent := r.Time >= u.notBefore //mutant:stale-reading
	if ofThisMeeting && recent {
		p.usage.unsettled = nil
		summary.Settle(p.unlogged, &logpb.Usage{Uplink: r.Uplink, Downlink: r.Downlink, Estimated: r.Estimated, FromMs: r.FromMs}, u.since)
	}
}
