package relay

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	metricPrefix = "lantern_relay_"
	// reportInterval spares a loop's packets the atomic additions.
	reportInterval = 50 * time.Millisecond
)

var (
	packets = counters("packets_total", "Packets passed on, by direction: up to a worker, or down to a client.", "direction")
	volume  = counters("bytes_total", "The bytes of those packets, without IP, UDP or TCP headers.", "direction")

	upstream   = direction{packets.WithLabelValues("up"), volume.WithLabelValues("up")}
	downstream = direction{packets.WithLabelValues("down"), volume.WithLabelValues("down")}

	drops = counters("packets_dropped_total", "Packets not passed on, by reason: no_flow (a client that has passed no check), "+
		"not_owner (a worker that is not known to be the newest owner), unsealed (an announcement under another secret), "+
		"slow_stream, backlog (the relay's own), overflow (a socket's buffer) or refused (by the kernel).", "reason")

	dropsNoFlow     = drops.WithLabelValues("no_flow")
	dropsNotOwner   = drops.WithLabelValues("not_owner")
	dropsUnsealed   = drops.WithLabelValues("unsealed")
	dropsSlowStream = drops.WithLabelValues("slow_stream")
	dropsBacklog    = drops.WithLabelValues("backlog")
	dropsOverflow   = drops.WithLabelValues("overflow")
	dropsRefused    = drops.WithLabelValues("refused")

	flowsAnnounced = gauge("flows", "Participants that workers have announced.")
	flowsCarried   = gauge("clients", "Participants whose media has passed through this relay in the last 10 s.")
	connections    = gauge("connections", "Open ICE-TCP and TURN connections.")

	stalls = promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "stalls_total", Help: "Times that a loop found it had not run for 500 ms."})
)

func counters(name, help, label string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, []string{label})
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
}

type tally struct{ packets, bytes int }

func (t *tally) add(packet []byte) {
	t.packets++
	t.bytes += len(packet)
}

type direction struct{ packets, bytes prometheus.Counter }

func (d direction) count(t tally) {
	d.packets.Add(float64(t.packets))
	d.bytes.Add(float64(t.bytes))
}

// counts is what a loop has yet to report.
type counts struct {
	due              time.Duration
	up, down         tally
	noFlow, notOwner int
}

func (l *loop) report() {
	c := l.counts
	l.counts = (counts{due: l.now + reportInterval})
	if c.up.packets+c.down.packets > 0 {
		l.relay.active.Store(int64(l.now))
	}
	upstream.count(c.up)
	downstream.count(c.down)
	dropsNoFlow.Add(float64(c.noFlow))
	dropsNotOwner.Add(float64(c.notOwner))
	for _, socket := range l.sockets() {
		dropsOverflow.Add(float64(socket.TakeOverflows()))
		dropsRefused.Add(float64(socket.TakeDropped()))
	}
}
