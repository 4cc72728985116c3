package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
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
}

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
		if shed := cs.add(conn); shed != nil {
			connectionsShed.Inc()
			if secure, ok := shed.(*tls.Conn); ok {
				shed = secure.NetConn() // A TLS goodbye would wait on a peer that is not reading.
			}
			_ = shed.Close()
		}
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

// add returns the connection that must go, if any, which may be the new one.
func (cs *connections) add(conn net.Conn) (shed net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.open[conn] = cs.unproven.PushBack(conn)
	if cs.unproven.Len() > maxUnproven || len(cs.open) > cs.limit {
		shed = cs.unproven.Remove(cs.unproven.Front()).(net.Conn)
		delete(cs.open, shed)
	}
	unprovenGauge.Set(float64(cs.unproven.Len()))
	return shed
}

func (cs *connections) prove(conn net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.proveLocked(conn)
}

func (cs *connections) proveLocked(conn net.Conn) {
	if place := cs.open[conn]; place != nil {
		cs.unproven.Remove(place)
		cs.open[conn] = nil
		unprovenGauge.Set(float64(cs.unproven.Len()))
	}
}

// doubt undoes prove.
func (cs *connections) doubt(conn net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if place, open := cs.open[conn]; open && place == nil {
		cs.open[conn] = cs.unproven.PushBack(conn)
		unprovenGauge.Set(float64(cs.unproven.Len()))
	}
}

func (cs *connections) forget(conn net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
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
