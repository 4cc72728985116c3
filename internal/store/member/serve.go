package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/lanternwork/lantern/internal/credentials"
)

// TunnelPath is where Config.Tunnel is served, to POST. A connection on the peer port
// fails if one read or write takes 5 s.
const TunnelPath = "/lantern/tunnel"

// rulingLasts is how long an operator's ruling holds after it was last repeated.
const rulingLasts = 2 * time.Second

// listen serves Raft and this package's own requests on one port, to store nodes only.
func (m *Member) listen() error {
	listener, err := transport.NewListenerWithOpts(m.cfg.PeerListen, "http",
		transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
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
	mux.HandleFunc("POST "+keepPath, answerRunning(m, (*run).keep))
	mux.HandleFunc("POST "+redeemPath, answerRunning(m, (*run).redeem))
	mux.HandleFunc("POST "+reachPath, func(w http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(w).Encode(slices.Collect(maps.Keys(m.reach(request.Context(), m.status().Seats))))
	})
	mux.HandleFunc("POST "+imagePath, m.withEtcd(m.serveImage))
	mux.HandleFunc(rafthttp.RaftSnapshotPrefix, m.withEtcd(m.receiveSnapshot))
	if m.cfg.Tunnel != nil {
		mux.Handle("POST "+TunnelPath, m.cfg.Tunnel)
	}
	mux.HandleFunc("/", m.withEtcd(func(r *run, w http.ResponseWriter, request *http.Request) {
		r.handler.ServeHTTP(neverRemoved{w}, request)
	}))
	mux.HandleFunc(rafthttp.RaftStreamPrefix+"/", m.withEtcd(func(r *run, w http.ResponseWriter, request *http.Request) {
		r.handler.ServeHTTP(stream{neverRemoved{w}, &r.silences, r.silences.Load()}, request)
	}))
	m.server = &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: rafthttp.ConnReadTimeout,
		ErrorLog:          slog.NewLogLogger(m.log.Handler(), slog.LevelDebug),
	}
	go func() { _ = m.server.Serve(tls.NewListener(listener, m.cfg.Credentials.ServerTLS(credentials.Store))) }()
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
		_ = json.NewEncoder(w).Encode(m.status())
	}
}

// answerRunning is answer for a request that needs etcd.
func answerRunning[T any](m *Member, act func(*run, T) error) http.HandlerFunc {
	return m.withEtcd(func(r *run, w http.ResponseWriter, request *http.Request) {
		answer(m, func(_ *http.Request, body T) error { return act(r, body) })(w, request)
	})
}

func (m *Member) serveImage(r *run, w http.ResponseWriter, request *http.Request) {
	var asked imageRequest
	if err := json.NewDecoder(request.Body).Decode(&asked); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	// The request's own context ends after 5 s, when the connection has had nothing to read.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var to io.Writer = w
	if asked.PacedFor != "" {
		to = m.throttleTo(ctx, asked.PacedFor, w)
	}
	// After any error the reader finds that the end is missing.
	if err := r.writeImage(to, asked.Have); isDamage(err) {
		m.ReportDamage(err)
	}
}

func (m *Member) withEtcd(handle func(*run, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if r := m.running(); r != nil {
			handle(r, w, request)
			return
		}
		http.Error(w, "not running", http.StatusServiceUnavailable)
	}
}

// neverRemoved hides the two statuses that make the receiving etcd shut itself
// down as a removed member, under whoever is using it. etcd also means to send
// one of them for a message to this node's predecessor, which would stop a
// healthy leader. A node that really was removed finds out in watch.
type neverRemoved struct{ http.ResponseWriter }

func (w neverRemoved) WriteHeader(code int) {
	if code == http.StatusForbidden || code == http.StatusGone {
		code = http.StatusNotFound
	}
	w.ResponseWriter.WriteHeader(code)
}

// Flush is needed by Raft's streams.
func (w neverRemoved) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

var errStreamStale = errors.New("the stream dates from before a partition")

// stream fails once the node has been leaderless with a peer silent. After a
// partition TCP would hold the stream's messages back for as long again as the
// partition lasted. Without the stream, Raft sends them on new connections.
type stream struct {
	neverRemoved
	silences *atomic.Uint64
	atStart  uint64
}

func (s stream) Write(b []byte) (int, error) {
	if s.silences.Load() != s.atStart {
		return 0, errStreamStale
	}
	return s.neverRemoved.Write(b)
}
