package gateway

import (
	"container/list"
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"syscall"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// maxUnproven is well above the handshakes that are under way when another gateway is lost.
	maxUnproven = 8192
	// Each may have sent smallRequest bytes since its last answer, and all together maxLargeRequests beyond that.
	// Headers can take twenty times their bytes once they are parsed.
	smallRequest, maxLargeRequests = 4 << 10, 16 << 20
	// reservedFiles is for links, the ops port and the logs.
	reservedFiles = 1024
	// A room takes no newcomer once it has joinShare times as many connections as are free, and no resume from resumeShare times.
	joinShare, resumeShare = 4, 16
)

var errNoFiles = errors.New("the gateway has as many clients as its limit on open files allows")

// connections bounds the sockets on the public port. One is unproven until it has
// shown a token, a ticket or a participant's secret. To make room, the unproven one that has been
// idle for longest is closed, so idle sockets keep nobody out and no call is touched.
type connections struct {
	limit int

	mu sync.Mutex
	// open has each connection's place in unproven, or nil.
	open     map[net.Conn]*list.Element
	unproven list.List
	// excess is the sum of theirs.
	excess int
}

// stranger is an unproven connection.
type stranger struct {
	conn net.Conn
	// sent counts the bytes of its present request, unless that is an admin's.
	sent    int
	isAdmin bool
}

func (s *stranger) excess() int { return max(s.sent-smallRequest, 0) }

func newConnections(limit int) *connections {
	return &connections{limit: limit, open: map[net.Conn]*list.Element{}}
}

// connectionLimit is what the process's limit on open files leaves for the public port.
func connectionLimit() (int, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	limit := int(min(files.Cur, math.MaxInt32))
	return limit - min(limit/2, reservedFiles), err
}

type connKey struct{}

// withConn is for http.Server.ConnContext, so that connOf can find a request's connection.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

func connOf(r *http.Request) net.Conn { return r.Context().Value(connKey{}).(net.Conn) }

// track is for http.Server.ConnState. A WebSocket stays counted until its forget.
func (cs *connections) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		paced(conn).onRead = func(size int) { shed(cs.weigh(conn, size)...) }
		if surplus := cs.add(conn); surplus != nil {
			shed(surplus)
		}
	case http.StateIdle:
		cs.beginRequest(conn, false)
	case http.StateActive:
		cs.mu.Lock()
		defer cs.mu.Unlock()
		if place := cs.open[conn]; place != nil {
			cs.unproven.MoveToBack(place)
		}
	case http.StateClosed:
		cs.forget(conn)
	default:
	}
}

// shed closes connections below TLS, whose goodbye would wait on a peer that is not reading.
func shed(conns ...net.Conn) {
	for _, conn := range conns {
		connectionsShed.Inc()
		_ = paced(conn).Close()
	}
}

// add returns the connection that must go, if any, which may be the new one.
func (cs *connections) add(conn net.Conn) (surplus net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.open[conn] = cs.unproven.PushBack(&stranger{conn: conn})
	if cs.unproven.Len() > maxUnproven || len(cs.open) > cs.limit {
		surplus = cs.unproven.Front().Value.(*stranger).conn
		cs.forgetLocked(surplus)
	}
	unprovenGauge.Set(float64(cs.unproven.Len()))
	return surplus
}

// weigh counts bytes that a connection has sent, and returns those that must go: the oldest with large requests.
func (cs *connections) weigh(conn net.Conn, size int) (surplus []net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if place := cs.open[conn]; place != nil && !place.Value.(*stranger).isAdmin {
		s := place.Value.(*stranger)
		cs.setSent(s, s.sent+size)
	}
	for place := cs.unproven.Front(); cs.excess > maxLargeRequests; {
		s := place.Value.(*stranger)
		place = place.Next()
		if s.excess() > 0 {
			cs.forgetLocked(s.conn)
			surplus = append(surplus, s.conn)
		}
	}
	return surplus
}

// beginRequest forgets what a connection has sent so far.
func (cs *connections) beginRequest(conn net.Conn, isAdmin bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if place := cs.open[conn]; place != nil {
		s := place.Value.(*stranger)
		s.isAdmin = isAdmin
		cs.setSent(s, 0)
	}
}

func (cs *connections) setSent(s *stranger, sent int) {
	cs.excess -= s.excess()
	s.sent = sent
	cs.excess += s.excess()
}

func (cs *connections) prove(conn net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.proveLocked(conn)
}

func (cs *connections) proveLocked(conn net.Conn) {
	if place := cs.open[conn]; place != nil {
		cs.setSent(cs.unproven.Remove(place).(*stranger), 0)
		cs.open[conn] = nil
		unprovenGauge.Set(float64(cs.unproven.Len()))
	}
}

// doubt undoes prove.
func (cs *connections) doubt(conn net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if place, open := cs.open[conn]; open && place == nil {
		cs.open[conn] = cs.unproven.PushBack(&stranger{conn: conn})
		unprovenGauge.Set(float64(cs.unproven.Len()))
	}
}

func (cs *connections) forget(conn net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.forgetLocked(conn)
}

func (cs *connections) forgetLocked(conn net.Conn) {
	cs.proveLocked(conn)
	delete(cs.open, conn)
}

// full reports that a new connection would be closed at once.
func (cs *connections) full() bool { return cs.free() <= 0 }

// free counts the connections that can still be had, unproven ones included.
func (cs *connections) free() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.limit - len(cs.open) + cs.unproven.Len()
}

// checkShare keeps a room that holds so many connections from taking the last of them.
func (cs *connections) checkShare(held int, hello session.Hello) *signalpb.Error {
	const why = "this room has its share of the gateway's connections: use another gateway"
	switch free := cs.free() + 1; { // The asker's own may have been proved already.
	case hello.Admission != nil && !hello.Admission.GetRetry() && held >= joinShare*free:
		return session.Failure(signalpb.Error_CODE_UNAVAILABLE, why)
	case held >= resumeShare*free:
		return session.Failure(signalpb.Error_CODE_RESUME, why) // That leaves a repeated join undecided.
	}
	return nil
}
