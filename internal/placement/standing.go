package placement

// Standing is what a server must know to say whether it is ready, and a gateway to choose its links. The fields are those of clusterpb.Standing.
type Standing struct {
	Drained, Unlinked, NoGateways bool
	Duty                          Duty
}

// WorkerStanding returns a worker's standing.
func (p *Placer) WorkerStanding(id uint64) Standing {
	// The first gateways need a moment to link.
	s := Standing{NoGateways: p.now.Sub(p.evidence.noGatewaysAt) < cutOffAfter}
	if i, found := p.find(id); found {
		w := p.workers[i]
		s.Drained = w.drained || w.cordoned
		s.Unlinked = p.unlinked(w)
	}
	return s
}

// unlinked reports whether gateways are known not to reach a worker. They do not dial one that
// has failed, so its verdict stands for their word until they have had time to try again.
func (p *Placer) unlinked(w *worker) bool {
	lostNow := w.outOfReach && !p.evidence.allBlind()
	if p.whyAvoided(w) == WhyUnreachable && !w.recoveredAt.IsZero() && w.failed == "" {
		return lostNow || p.now.Sub(w.recoveredAt) < cutOffAfter
	}
	return w.failed == Unreachable || lostNow && w.unlinked.lasted(p.now, cutOffAfter)
}

// Knows reports whether a worker has been observed, so that its standing is true.
func (p *Placer) Knows(id uint64) bool {
	i, found := p.find(id)
	return found && p.workers[i].observed
}

// Hears reports whether a worker's heartbeats arrive on time.
func (p *Placer) Hears(id uint64) bool {
	i, found := p.find(id)
	return found && p.workers[i].alive() && !p.workers[i].doubted()
}

// GatewayStanding returns a gateway's standing.
func (p *Placer) GatewayStanding(name string) Standing {
	blind := p.evidence.blind[name]
	return Standing{Unlinked: blind.lasted(p.now, cutOffAfter) && !p.evidence.allBlind(), Duty: Duty{p.panel.arcOf(name), p.panel.inquiries}}
}
