package recorder

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	capacityGauge   = gauge("capacity", "Recordings that the recorder may have at once.")
	recordingsGauge = gauge("recordings", "Recordings that the recorder is making or finishing.")
	troubledGauge   = gauge("recordings_troubled", "Those of them that have a problem, such as a storage that takes nothing.")
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "lantern_recorder_" + name, Help: help})
}
