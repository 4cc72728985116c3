package plane

import (
	"math/rand/v2"
	"time"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/udp"
)

// Takeover says how a room came to this owner.
type Takeover struct {
	// Claimed is the time of the claim, on the room's clock.
	Claimed time.Duration
	// Proof shows that earlier owners were replaced. Only a crash has one.
	Proof []byte
	// AfterOutage says that a store outage has only just ended, and Uninformed that this worker cannot know whether the last owner met one.
	AfterOutage, Uninformed bool
}

// InDoubt reports that clients may know more of their streams than the log does. Each is then
// nominated only at its Peer.ResumeSequence or Peer.RenewAll, unless a drain handed it over.
func (t Takeover) InDoubt() bool { return t.AfterOutage || t.Uninformed }

// Nominate moves the clients that have checked this worker as their standby, and those behind relays. It follows Start.
func (r *Room) Nominate(t Takeover) { r.each(t) }

func (t Takeover) apply(part *partition) {
	part.takeover = t
	if t.Proof != nil && t.AfterOutage {
		part.media.DoubtBases()
	}
	for _, p := range part.peers {
		handedOver := t.Proof == nil && p.member != nil && p.member.Live()
		p.inDoubt = t.InDoubt() && p.member != nil && !handedOver
		p.announce(true)
		p.resumeHandshake()
	}
	part.lineUp()
	nominateNext{}.apply(part)
}

// RenewAll ends the wait for a resume after an outage. The client is reached in its media instead, and every slot gets a fresh SSRC.
func (h *Peer) RenewAll() { h.do(renewAll{}) }

type renewAll struct{}

func (renewAll) apply(p *peer) {
	if p.inDoubt && !p.partition.cut {
		p.inDoubt = false
		p.member.RenewAll() //mutant:renew-all
		p.partition.Owner.Notify(p.ssrcsChanged())
		p.adopt()
	}
}

// adopt takes the peer's agent from the standby, if it has one there, and nominates.
func (p *peer) adopt() {
	part := p.partition
	p.linedUp = false
	if p.agent != nil || p.handle.Reached() || part.cut {
		return
	}
	p.agent = part.plane.standby.take(p.handle.Transport.ID, part.Epoch)
	if p.agent == nil {
		return
	}
	nominations.Inc()
	p.own(p.rationProbes())
	// An owner that is late may have stalled, and been replaced. It waits to hear from the client.
	p.obeyAgent()
	if p.path.Remote.IsValid() && part.now()-part.takeover.Claimed < StallTimeout { //mutant:late-takeover
		p.expected = part.clock
		if measured := p.agent.RoundTrip(); measured != 0 {
			p.member.MeasureRoundTrip(measured)
		}
		p.member.Hear(part.now())
	}
}

// own has the agent nominate. sparing leaves out the copy that guards against loss.
func (p *peer) own(sparing bool) {
	part := p.partition
	var changedSSRCs []uint32
	var hurried bool
	if p.member != nil {
		changedSSRCs = p.member.ChangedSSRCs() //mutant:nominate-rolled
		hurried = part.takeover.Proof != nil && p.member.IsLossyPublisher(part.now())
	}
	p.agent.Own(ice.Claim{
		Epoch: part.Epoch, Proof: part.takeover.Proof, SSRCs: changedSSRCs, Hurried: hurried, Once: sparing,
		Rank: p.rank, //mutant:nomination-rank
	}, part.clock, p.sendSTUN)
}

// checkedAsControlling takes an authentic check from a client that wants to be controlled.
func (p *peer) checkedAsControlling(m *ice.Message, path udp.Path) {
	if p.linedUp {
		p.adopt()
	}
	if p.agent == nil {
		if p.inDoubt {
			p.partition.plane.standby.checked(p.partition.loop, m, path)
			return
		}
		p.agent = ice.NewAgent(rand.Uint64())
		p.own(false)
	}
	p.expected = p.partition.clock
	p.agent.Checked(m, icePath(path), p.partition.clock, p.sendSTUN)
	p.obeyAgent()
	// A check that was meant for the standby has crossed the news of the crash, at which its client leaves this path.
	// She would miss the first keyframes, so media waits for her answer or her restart.
	crossed := p.partition.takeover.Proof != nil && m.Epoch != 0 && m.Epoch < p.partition.Epoch && !p.handle.Reached()
	if !crossed {
		p.consent(false)
	}
}

func (p *peer) receiveAnswer(d *udp.Datagram) {
	m := &p.partition.loop.message
	if p.agent != nil && m.Parse(d.Data) && p.agent.Answered(m, icePath(d.Path()), p.quiet(), p.partition.clock, p.sendSTUN) {
		if ssrcs := m.SSRCs(); ssrcs != nil && p.member != nil && !p.partition.cut {
			p.confirmUnsignalled(ssrcs, m.Confirmation().Sequence)
		}
		// A client that has moved on answers an old owner's nomination too, though it does not follow it.
		// An owner that has the store would have heard by now that it was replaced.
		current := p.partition.Owner.StoreUp() //mutant:late-but-current
		p.obeyAgent()
		if current || p.expected > p.partition.stall { //mutant:answer-after-stall
			p.consent(true)
		}
	}
}

// sendSTUN does not wait for a path switch, as a nomination is what starts one.
func (p *peer) sendSTUN(to ice.Path, datagram []byte) {
	p.admit(to.Remote)
	p.partition.loop.sendSTUN(to, datagram)
}

// obeyAgent follows any call of the agent's: media goes where that has nominated.
func (p *peer) obeyAgent() {
	part := p.partition
	nominated, found := p.agent.Path()
	switch path := udpPath(nominated); {
	case p.agent.Reached() && !p.handle.Reached():
		p.reach(path)
	case p.agent.Reached() && path != p.path:
		p.path, p.mediaAt = path, part.now()
	case found && !p.handle.Reached() && part.toPrevious.link == nil: //mutant:relay-until-answered
		// The pair may have died since it last answered, so a drain keeps to its relay meanwhile.
		p.path = path
	}
	if due := p.agent.Due(); due != 0 {
		part.checksDue = min(part.checksDue, due)
		if !p.checking {
			part.checking, p.checking = append(part.checking, p), true
		}
	}
}

// repeatChecks gives the agents that await an answer their time, once everybody has had a first try.
func (part *partition) repeatChecks() {
	if part.clock < part.checksDue || len(part.unnominated) > 0 {
		return
	}
	checking := part.checking
	part.checking, part.checksDue = nil, never
	for _, p := range checking {
		p.checking = false
		if p.agent != nil && !p.closed {
			unanswered := !p.agent.Reached() && part.clock >= p.agent.Due()
			p.agent.Tick(part.clock, p.sendSTUN) //mutant:repeat-nomination
			if unanswered && p.member != nil && !part.cut {
				p.member.RepeatFirstFlight()
			}
			p.obeyAgent()
		}
	}
}
