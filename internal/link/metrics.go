package link

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// open has the process's links as keys. A scrape adds them up, so sending counts nothing.
var open sync.Map

var (
	overflows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lantern_link_overflows_total", Help: "Links to other servers that were closed because the peer had stopped reading.",
	})
	_ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lantern_link_backlog_bytes", Help: "Bytes that wait to be sent to other servers.",
	}, func() (bytes float64) {
		for c := range open.Range {
			bytes += float64(c.(*Conn).Backlog())
		}
		return bytes
	})
)
