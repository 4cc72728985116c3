package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

var (
	roomsGauge        = gauge("rooms", "Meetings that the worker runs.")
	participantsGauge = gauge("participants", "Participants in those rooms.")
	joinsWaiting      = gauge("joins_waiting", "Joins that wait for their turn in a rush.")
	roomsWaiting      = gauge("rooms_waiting", "Rooms that wait for their turn to be loaded.")
	roomsPrepared     = gauge("rooms_prepared", "Rooms of other workers that this one has loaded, to take them over.")
	loadGauge         = gauge("load", "Share of the forwarding loops' time in use.")
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "lantern_worker_" + name, Help: help})
}

func observeLoad(h *clusterpb.Heartbeat) {
	roomsGauge.Set(float64(h.Rooms))
	participantsGauge.Set(float64(h.Participants))
	loadGauge.Set(float64(h.Load))
}
