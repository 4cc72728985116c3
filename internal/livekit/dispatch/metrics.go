package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	connectedServers = promauto.NewGauge(prometheus.GaugeOpts{Name: "lantern_gateway_agent_servers", Help: "Agents' servers that are registered."})
	assignedJobs     = promauto.NewCounter(prometheus.CounterOpts{Name: "lantern_gateway_agent_jobs_total", Help: "Jobs assigned to agents' servers."})
)
