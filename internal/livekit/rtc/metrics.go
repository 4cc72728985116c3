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
	resumedHere, handedOver = resumes.WithLabelValues("here"), resumes.WithLabelValues("handed_over")
	rebuilt, resumesLost    = resumes.WithLabelValues("rebuilt"), resumes.WithLabelValues("lost")

	rejoins = promauto.NewCounter(prometheus.CounterOpts{
		Name: metricPrefix + "rejoins_total", Help: "Calls that this gateway has ended, other than for a move, by telling the client to join again.",
	})
)
