package rtc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "lantern_gateway_livekit_"

var (
	calls   = promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "calls", Help: "LiveKit clients that this gateway serves."})
	resumes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "resumes_total", Help: "Resumes, by where the call was. Unless that is here, the client must join again.",
	}, []string{"call"})
)
