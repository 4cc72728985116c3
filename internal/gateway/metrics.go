package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const metricPrefix = "lantern_gateway_"

var (
	clientsGauge     = gauge("clients", "Open client connections.")
	roomsGauge       = gauge("rooms", "Rooms with a client on this gateway.")
	waitingGauge     = gauge("clients_waiting", "Connections whose input waits for the gateway to catch up.")
	delayGauge       = gauge("input_delay_seconds", "How long the first of those connections has waited.")
	unprovenGauge    = gauge("connections_unproven", "Connections to the public port that belong to no participant, admin calls included.")
	workersGauge     = gauge("workers", "Workers that the gateway keeps a link to.")
	workersLostGauge = gauge("workers_lost", "Workers whose link is closed or silent.")
	visitsGauge      = gauge("cells_visited", "Other cells whose directories the gateway follows, because it has people in their rooms.")
	shardsDownGauge  = gauge("shards_unavailable", "Store shards without a leader in reach.")

	hellos           = counters("hellos_total", "Well-formed joins and resumes.", "kind")
	closures         = counters("closed_total", "Connections ended with a reason, by its code.", "code")
	refusals         = counters("refusals_total", "Requests that the gateway refused by itself, by code.", "code")
	requests         = counters("requests_total", "Requests passed on to workers.").WithLabelValues()
	deliveries       = counters("deliveries_total", "Events from workers, once for each recipient.").WithLabelValues()
	laggards         = counters("slow_clients_total", "Clients cut off for not reading.").WithLabelValues()
	advice           = counters("try_elsewhere_total", "Times that a client was asked to try another gateway.").WithLabelValues()
	directoryEntries = counters("directory_entries_total", "Claims and deletions received from the store, copies included.").WithLabelValues()
	connectionsShed  = counters("connections_shed_total", "Connections that were closed to make room: unproven ones, and those of a sender who has too many.").WithLabelValues()
	handoffs         = counters("handoffs_total", "Rooms followed to a new epoch.").WithLabelValues()

	sheddings        = counters("shed_total", "Joins and requests refused, and lossy messages dropped, to keep calls going.", "what", "reason")
	joinsBehind      = sheddings.WithLabelValues("join", "gateway_behind")
	requestsLinkFull = sheddings.WithLabelValues("request", "link_full")
	lossyBehind      = sheddings.WithLabelValues("lossy", "gateway_behind")
	lossyLinkFull    = sheddings.WithLabelValues("lossy", "link_full")
	lossyOverLimit   = sheddings.WithLabelValues("lossy", "over_limit")
	lossySlowClient  = sheddings.WithLabelValues("lossy", "slow_client")

	reattachSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "reattach_seconds",
		Help:    "From learning of a room's new epoch to the new owner's Attached, for each client.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
	})
)

// Prometheus sees no increase in a series that begins with its first event.
func init() {
	hellos.WithLabelValues("join")
	hellos.WithLabelValues("resume")
	for number := range signalpb.Error_Code_name {
		code := enum.Word(signalpb.Error_Code(number))
		closures.WithLabelValues(code)
		refusals.WithLabelValues(code)
	}
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

func counters(name, help string, labels ...string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
}
