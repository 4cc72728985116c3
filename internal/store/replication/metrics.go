package replication

import (
	"io"
	"log"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3"
)

var (
	metrics = promauto.With(prometheus.WrapRegistererWithPrefix("lantern_store_", prometheus.DefaultRegisterer))

	appliedIndex   = metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "log_index", Help: "The last committed entry that is on this node's disk."}, nil)
	unsyncedWrites = metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "log_writes_waiting", Help: "Writes that were waiting for the disk when the last one came."}, nil)
	dropped        = metrics.NewCounterVec(prometheus.CounterOpts{Name: "raft_dropped_total", Help: "Raft messages that could not be sent."}, []string{"why"})
)

// quietLogger keeps only Raft's panics. The store logs each change of leader itself.
var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}
