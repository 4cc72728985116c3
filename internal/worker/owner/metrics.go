package owner

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/proto/logpb"
)

var (
	sessionsBehind = gauge("sessions_behind", "Sessions whose feed is catching up from the log.")
	unreachedGauge = gauge("participants_unreached", "Participants that have had a route for 10 s, and have not reached this worker over UDP.")

	drainsUnreached = counter("drain_unreached_total", "Participants whose media stopped because a drain's relay ended before they had moved.")
	overBudget      = counter("over_budget_total", "Changes rejected because their room was over its budget.")
	roomFailures    = counter("room_failures_total", "Rooms given up after a panic or an unreadable log.")
	recordersLost   = counter("recorders_lost_total", "Recordings taken from a recorder that had fallen silent.")
	botsLost        = counter("bots_lost_total", "Jobs taken from an agent's bot that had fallen silent, or had never joined.")
	vacantSeconds   = counter("recording_vacant_seconds_total", "Time that recordings have spent with no recorder.")

	commitSeconds    = histogram("commit_seconds", "From an entry's proposal to its commit.").WithLabelValues()
	takeoverSeconds  = histogram("takeover_seconds", "From a room's assignment to its running, by the claim's cause.", "cause")
	clientGapSeconds = histogram("client_gap_seconds", "Media gaps that clients report across handoffs, by cause.", "cause")
)

const metricPrefix = "lantern_worker_"

// Prometheus sees no increase in a series that begins with its first event, and
// a worker's first handoff may be its only one.
func init() {
	for cause := logpb.Claim_CAUSE_CREATED; cause <= logpb.Claim_CAUSE_RELEASED; cause++ {
		takeoverSeconds.WithLabelValues(causeName(cause))
		clientGapSeconds.WithLabelValues(causeName(cause))
	}
}

func causeName(cause logpb.Claim_Cause) string {
	return strings.ToLower(strings.TrimPrefix(cause.String(), "CAUSE_"))
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

func histogram(name, help string, labels ...string) *prometheus.HistogramVec {
	buckets := []float64{.002, .005, .01, .025, .05, .1, .15, .25, .4, .6, .85, 1.25, 2, 5}
	return promauto.NewHistogramVec(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: buckets}, labels)
}
