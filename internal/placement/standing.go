package placement

import "github.com/lanternwork/lantern/internal/health"

// Standing is what a server must know to say whether it is ready, and a gateway to choose its links. The fields are those of clusterpb.Standing.
type Standing struct {
	Drained, Unlinked, NoGateways, AllBlind bool
	Duty                                    health.Duty
}

// WorkerStanding returns a worker's standing.
func (p *Placer) WorkerStanding(id uint64) Standing {
	s := Standing{NoGateways: p.Health.GatewaysMissing(), AllBlind: p.Health.AllBlind()}
	if i, found := p.find(id); found {
		w := p.workers[i]
		s.Drained = w.drained || w.cordoned
		awaitsFirstLink := w.Heartbeat == nil || w.Heartbeat.GetNeverLinked() && !s.NoGateways
		s.Unlinked = w.Unlinked() || awaitsFirstLink
	}
	return s
}

// GatewayStanding returns a gateway's standing.
func (p *Placer) GatewayStanding(name string) Standing {
	return Standing{Unlinked: p.Health.Blind(name), AllBlind: p.Health.AllBlind(), Duty: p.Health.DutyFor(name)}
}
