package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A worker sends a keepalive every 100 ms. After silentAfter the gateway
	// says that it has lost it, and after redialAfter it gives the link up,
	// because TCP's own back-off would outlast a healed partition.
	silentAfter = 300 * time.Millisecond
	redialAfter = 3 * time.Second

	firstRedial = 20 * time.Millisecond
	lastRedial  = 500 * time.Millisecond

	keepaliveEvery = time.Second
	// reachReportEvery is how often bad news about a worker is repeated to the store.
	reachReportEvery = 100 * time.Millisecond
)

// listener is the gateway's end of a session: a client session or an admin command.
// Neither method is called under the worker's lock.
type listener interface {
	hear(session uint64, n *workerMessage)
	linkLost(session uint64)
}

// worker is the link to one worker, and the sessions on it.
type worker struct {
	g   *gateway
	who *logpb.Worker
	// heard is set by each message, and cleared by each inspection.
	heard atomic.Bool

	mu       sync.Mutex
	conn     *link.Conn // nil while the link is down.
	sessions map[uint64]listener
	// unreached holds the sessions whose clients get no answer over UDP.
	unreached map[uint64]struct{}
	// broken is set from a failed link or dial until the next link.
	broken  bool
	silence time.Duration
	// shardHints lists the shards that the worker last said were available.
	shardHints []uint32
	keptAlive  time.Time
	sighted    time.Time // Zero unless the last reachability report was bad news.
}

func dialWorker(ctx context.Context, g *gateway, who *logpb.Worker) *worker {
	w := &worker{g: g, who: who, sessions: map[uint64]listener{}, unreached: map[uint64]struct{}{}}
	go func() {
		for pause := firstRedial; ctx.Err() == nil; pause = min(2*pause, lastRedial) {
			began := time.Now()
			err := w.serve(ctx)
			if ctx.Err() == nil {
				w.fail(err)
			}
			if time.Since(began) > lastRedial {
				pause = firstRedial
			}
			select {
			case <-ctx.Done():
			case <-time.After(pause):
			}
		}
	}()
	return w
}

// serve makes one link and reads it to its end.
func (w *worker) serve(ctx context.Context) error {
	conn, err := link.Dial(ctx, w.who.GetAddress(), w.g.credentials.ClientTLS(credentials.Worker))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	w.mu.Lock()
	w.conn, w.broken, w.silence = conn, false, 0
	w.mu.Unlock()

	var m clusterpb.FromWorker
	var listeners []listener
	for {
		if err := conn.Receive(&m); err != nil {
			return err
		}
		w.heard.Store(true)
		w.mu.Lock()
		if len(m.GetSessions()) == 0 {
			w.shardHints = m.GetShardsAvailable()
		}
		for _, session := range m.GetSessions() {
			listeners = append(listeners, w.sessions[session])
		}
		w.mu.Unlock()
		n := prepare(&m)
		for i, l := range listeners {
			if l != nil {
				l.hear(m.GetSessions()[i], n)
			}
		}
		clear(listeners)
		listeners = listeners[:0]
	}
}

// fail tells the store of a lost link before anybody else, since that starts the failover.
func (w *worker) fail(cause error) {
	w.mu.Lock()
	sessions, known := w.sessions, w.broken
	w.conn, w.broken = nil, true
	if !known {
		w.sight(time.Now())
	}
	w.sessions = map[uint64]listener{}
	clear(w.unreached)
	w.mu.Unlock()
	for session, l := range sessions {
		l.linkLost(session)
	}
	if !known {
		slog.Info("no link to a worker", "worker", w.who.GetName(), "address", w.who.GetAddress(), "sessions", len(sessions), "error", cause)
	}
}

// open sends a session's first message, and returns its number, or 0 if the link is down.
func (w *worker) open(l listener, first *clusterpb.ToWorker) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.conn == nil {
		return 0
	}
	first.Session = w.g.fleet.sessions.Add(1)
	w.sessions[first.GetSession()] = l
	w.conn.Send(first)
	return first.GetSession()
}

// send drops a message whose session ended with an earlier link.
func (w *worker) send(m *clusterpb.ToWorker) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sessions[m.GetSession()] != nil {
		w.conn.Send(m)
	}
}

func (w *worker) forget(session uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sessions, session)
	delete(w.unreached, session)
}

func (w *worker) noteReach(session uint64, lost bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lost && w.sessions[session] != nil {
		w.unreached[session] = struct{}{}
	} else {
		delete(w.unreached, session)
	}
}

func (w *worker) idle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.sessions) == 0
}

// lost reports that the link is closed or silent.
func (w *worker) lost() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lostLocked()
}

func (w *worker) lostLocked() bool { return w.broken || w.silence >= silentAfter }

// inspect does the link's timed work, and reports whether the worker is lost,
// and if not, which shards it vouches for.
// Silence is counted in the time for which the gateway itself was listening.
func (w *worker) inspect(now time.Time, listened time.Duration) (lost bool, shardHints []uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.silence += listened; w.heard.Swap(false) {
		w.silence = 0
	}
	switch {
	case w.conn == nil:
	case w.silence >= redialAfter:
		w.conn.Close()
	case now.Sub(w.keptAlive) >= keepaliveEvery:
		w.keptAlive = now
		w.conn.Send(&clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Keepalive{Keepalive: &clusterpb.Keepalive{}}})
	}
	if now.Sub(w.sighted) >= reachReportEvery {
		w.sight(now)
	}
	if w.lostLocked() {
		return true, nil
	}
	return false, w.shardHints
}

// sight tells the store what is wrong, or once that nothing is any more.
func (w *worker) sight(now time.Time) {
	wrong := w.lostLocked() || len(w.unreached) > 0
	if !wrong && w.sighted.IsZero() {
		return
	}
	if w.sighted = now; !wrong {
		w.sighted = time.Time{}
	}
	w.g.store.Broadcast(&clusterpb.ToStore{Kind: &clusterpb.ToStore_ReachReport{ReachReport: &clusterpb.ReachReport{
		Worker: w.who.GetId(), LinkLost: w.lostLocked(), Clients: uint32(len(w.sessions)), ClientsLost: uint32(len(w.unreached)),
	}}})
}
