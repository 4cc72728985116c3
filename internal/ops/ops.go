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
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Serve binds address, then serves in the background until ctx ends. An empty
// address does nothing. A process that drains should pass a ctx that outlasts
// the drain, or its supervisor will take it for dead.
//
// /livez depends on nothing: a restart never cures a store outage, and would
// drop the calls that are riding it out.
func Serve(ctx context.Context, address string, ready func() bool) error {
	if address == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("--ops: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /livez", check(func() bool { return true }))
	mux.Handle("GET /readyz", check(ready))
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("/debug/pprof/", local(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", local(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", local(pprof.Trace))

	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return nil
}

func check(good func() bool) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if !good() {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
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
