package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// TunnelPath is where Config.Tunnel is served, to POST.
const TunnelPath = "/lantern/tunnel"

// rulingLasts is how long an operator's ruling holds after it was last repeated.
const rulingLasts = 2 * time.Second

// listen serves Raft and this package's own requests on one port, to store nodes only.
func (m *Member) listen(ctx context.Context) error {
	listener, err := link.Listen(ctx, m.cfg.PeerListen)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+statusPath, answer(m, func(*http.Request, struct{}) error { return nil }))
	mux.HandleFunc("POST "+membershipPath, answer(m, func(r *http.Request, request membershipRequest) error {
		return m.grant(r.Context(), request)
	}))
	mux.HandleFunc("POST "+rulingPath, answer(m, func(_ *http.Request, rule ruling) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		rule.expires = time.Now().Add(rulingLasts)
		m.ruling = rule
		return nil
	}))
	mux.HandleFunc("POST "+scrubPath, answerRunning(m, func(r *run, _ struct{}) error { return m.scrub(r) }))
	mux.HandleFunc("POST "+keepPath, answerRunning(m, func(r *run, kept deposit) error { return r.keeper.keep(kept) }))
	mux.HandleFunc("POST "+redeemPath, answerRunning(m, func(r *run, claimed claim) error { return r.keeper.redeem(claimed) }))
	mux.HandleFunc("POST "+movedPath, answerRunning(m, (*run).noteMove))
	mux.HandleFunc("POST "+reachPath, func(w http.ResponseWriter, request *http.Request) {
		reply(w, slices.Collect(maps.Keys(m.reach(request.Context(), m.status().Members))))
	})
	mux.HandleFunc("POST "+sumsPath, m.serveSums)
	mux.HandleFunc("POST "+copyPath, m.serveCopy)
	mux.HandleFunc("POST "+replication.Path, m.withRun((*run).ServeHTTP))
	if m.cfg.Tunnel != nil {
		mux.Handle("POST "+TunnelPath, m.cfg.Tunnel)
	}
	config := m.cfg.Credentials.ServerTLS(credentials.Store)
	m.server = &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: idleTimeout,
		IdleTimeout:       idleTimeout,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			link.CloseWhenRetired(conn.(*tls.Conn), config)
			return withSocket(ctx, conn)
		},
		ErrorLog: slog.NewLogLogger(m.log.Handler(), slog.LevelDebug),
	}
	m.tending.Go(func() { _ = m.server.Serve(tls.NewListener(listener, config)) })
	return nil
}

// answer makes a handler that acts on a request, and replies with the node's status.
func answer[T any](m *Member, act func(*http.Request, T) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request T
		err := json.NewDecoder(r.Body).Decode(&request)
		if err == nil {
			err = act(r, request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		reply(w, m.status())
	}
}

// answerRunning is answer for a request that needs Raft to be running.
func answerRunning[T any](m *Member, act func(*run, T) error) http.HandlerFunc {
	return m.withRun(func(r *run, w http.ResponseWriter, request *http.Request) {
		answer(m, func(_ *http.Request, body T) error { return act(r, body) })(w, request)
	})
}

func (m *Member) withRun(handle func(*run, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if r := m.running(); r != nil {
			handle(r, w, request)
			return
		}
		http.Error(w, "not running", http.StatusServiceUnavailable)
	}
}

func reply(w http.ResponseWriter, body any) {
	_ = json.NewEncoder(w).Encode(body) // The asker sees any failure.
}
