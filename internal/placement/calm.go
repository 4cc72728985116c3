package placement

import "time"

// calmAfter is how long the fleet takes to get over a disturbance.
const calmAfter = 5 * time.Second

// Disturb notes something that makes moves costly for a time: the loss of a gateway, a slow commit, or a zone that wakes.
func (p *Placer) Disturb(now time.Time) { p.disturbedAt = now }

// Calm reports that the fleet has got over its last fault. One worker's failure does not count, since the rooms would never be spread if workers kept failing.
func (p *Placer) Calm() bool {
	return p.now.Sub(p.massLossAt) >= GatewayLeftWithin && p.now.Sub(p.disturbedAt) >= calmAfter && p.gatewaySilent.IsZero()
}

// waitsForCalm reports that a move for some reason is not worth making now. One for balance is, from a worker that is about to refuse joins.
func (p *Placer) waitsForCalm(from *worker, why string) bool {
	optional := why == WhyReturn || why == WhyBalance && !from.nearlyFull()
	return optional && !p.Calm()
}
