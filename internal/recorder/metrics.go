package recorder

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	capacityGauge   = gauge("capacity", "Recordings that the recorder may have at once.")
	recordingsGauge = gauge("recordings", "Recordings that the recorder is making or finishing, and that count against its capacity.")
	singlesGauge    = gauge("single_tracks", "Recordings of one track that the recorder has beside its capacity.")
	troubledGauge   = gauge("recordings_troubled", "Recordings that have a problem, such as a storage that takes nothing.")
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "lantern_recorder_" + name, Help: help})
}
