package ops

import (
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func init() {
	promauto.NewGauge(prometheus.GaugeOpts{
		Name: "lantern_build_info", Help: "Always 1. The label is the process's version.", ConstLabels: prometheus.Labels{"version": Version()},
	}).Set(1)
}

// Version is the tag or commit that the go command stamped on this binary.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
