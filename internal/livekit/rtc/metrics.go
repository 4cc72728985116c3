package rtc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "lantern_gateway_livekit_"

var (
	calls   = promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "calls", Help: "LiveKit clients that this gateway serves."})
	resumes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "resumes_total", Help: "Resumes, by where the call was: here, handed over by another gateway, rebuilt without that one, or lost.",
	}, []string{"call"})
)
