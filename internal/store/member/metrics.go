package member

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	votingMetric     = gauge("voting", "1 while this node has a vote and a leader.")
	staleTrustMetric = gauge("stale_trust", "1 while this node has yet to take up a change of certificate authorities.")

	damageFound = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lantern_store_damage_found_total", Help: "Times that this node found its own copy of the store damaged.",
	})
)

// gauge has no series until it is set, so the other roles do not export it.
func gauge(name, help string) func(float64) {
	g := promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "lantern_store_" + name, Help: help}, nil)
	return func(value float64) { g.WithLabelValues().Set(value) }
}

func report(self status, voting bool) {
	oneIf := map[bool]float64{true: 1}
	votingMetric(oneIf[voting])
	staleTrustMetric(oneIf[self.StaleTrust && len(self.Peers) > 1])
}
