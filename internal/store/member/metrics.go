package member

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	metrics = promauto.With(prometheus.WrapRegistererWithPrefix("lantern_store_", prometheus.DefaultRegisterer))

	votingMetric = gauge("voting", "1 while this node has a vote and a leader.")
	sizeMetric   = gauge("log_bytes", "Bytes of this node's log on its disk.")
	asideMetric  = gauge("logs_set_aside", "Logs that this node keeps for an operator, since they may have changes that the store lacks.")

	damageFound  = metrics.NewCounter(prometheus.CounterOpts{Name: "damage_found_total", Help: "Times that this node found a copy of the store damaged."})
	fetchedBytes = metrics.NewCounter(prometheus.CounterOpts{Name: "copied_bytes_total", Help: "Bytes of log that this node has copied from a peer, to join or catch up."})
)

// gauge has no series until it is set, so the other roles do not export it.
func gauge(name, help string) func(float64) {
	g := metrics.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, nil)
	return func(value float64) { g.WithLabelValues().Set(value) }
}
