// Package ops serves a process's health checks, metrics and profiles.
package ops

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

// Config describes a process's health checks and metrics.
type Config struct {
	// Role is store, worker or gateway.
	Role string
	// Address is where to serve them. If it is empty, nothing is served.
	Address string
	// Ready says why the process should not be given work, or returns nil.
	Ready func() error
}

// Start binds the address, then serves in the background until ctx ends. A process
// that drains should pass a ctx that outlasts the drain, or its supervisor will
// take it for dead.
//
// /livez depends on nothing: a restart never cures a store outage, and would
// drop the calls that are riding it out.
func Start(ctx context.Context, cfg Config) error {
	if cfg.Address == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cfg.Address)
	if err != nil {
		return fmt.Errorf("--ops: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /livez", check(func() error { return nil }))
	mux.Handle("GET /readyz", http.TimeoutHandler(check(cfg.Ready), StuckAfter, "not ready: the check itself is stuck\n"))
	mux.Handle("GET /metrics", promhttp.InstrumentMetricHandler(prometheus.DefaultRegisterer, promhttp.HandlerFor(metricsOf(cfg.Role), promhttp.HandlerOpts{})))
	mux.HandleFunc("/debug/pprof/", local(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", local(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", local(pprof.Trace))

	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: idleTimeout, ConnState: new(connections).track}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return nil
}

// metricsOf leaves out the other roles' metrics. One binary registers them all, and
// their zeros would dilute every average over the fleet.
func metricsOf(role string) prometheus.GathererFunc {
	owners := map[string]string{"lantern_store_": "store", "etcd_": "store", "lantern_worker_": "worker", "lantern_gateway_": "gateway"}
	return func() ([]*dto.MetricFamily, error) {
		families, err := prometheus.DefaultGatherer.Gather()
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
			for prefix, owner := range owners {
				if strings.HasPrefix(family.GetName(), prefix) {
					return owner != role
				}
			}
			return false
		}), err
	}
}

func check(problem func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := problem(); err != nil {
			http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	}
}

// local keeps a handler from other machines. Workers have public addresses, and
// some profiles stop the whole process while they are taken.
func local(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
			http.Error(w, "profiles are served only over loopback", http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}
