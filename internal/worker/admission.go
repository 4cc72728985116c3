package worker

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// joinsPerTurn is how many joins one heartbeat lets in for each turn: about
	// as many as a core can shake hands with until the next.
	joinsPerTurn = 16
	// maxQueuedJoins is some seconds' worth, and well over the largest room.
	maxQueuedJoins = 4096
	// turnLimit ends the turn of a handshake whose client has made it wait.
	turnLimit = 20 * time.Millisecond
)

// admissionQueue keeps a rush of joins from starving the loops and the heartbeats. Go
// runs its goroutines in order of arrival, so a thousand handshakes that are ready
// together would put a second's work ahead of both. Joins therefore come in with
// the heartbeats, and handshakes compute in turns. Resumes never wait here.
type admissionQueue struct {
	// turns holds a value for each handshake that is computing, and queued counts those that would like to.
	turns  chan struct{}
	queued atomic.Int32

	mu      sync.Mutex
	tokens  int
	waiting []queuedJoin
}

type queuedJoin struct {
	session *session
	enter   func()
}

func (j queuedJoin) abandoned() bool { return j.session.ended.Load() }

// newAdmissionQueue leaves half of the cores to the calls in progress.
func newAdmissionQueue(cores int) *admissionQueue {
	return &admissionQueue{turns: make(chan struct{}, max(cores/2, 1)), tokens: joinsPerTurn}
}

func crowded() *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: "too many people are joining at once", RetryAfterMs: 2000}
}

// enqueue calls enter now or at a later beat, unless too many are waiting.
func (d *admissionQueue) enqueue(s *session, enter func()) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) >= maxQueuedJoins {
		return false
	}
	d.waiting = append(d.waiting, queuedJoin{s, enter})
	d.admit()
	return true
}

// beat lets in as many as the loops' load and the handshakes' backlog leave room for.
func (d *admissionQueue) beat(load float32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = slices.DeleteFunc(d.waiting, queuedJoin.abandoned)
	most := joinsPerTurn * cap(d.turns)
	d.tokens = max(int(float32(most)*(1-load)), most/4) - int(d.queued.Load())
	d.admit()
	joinsWaiting.Set(float64(len(d.waiting)))
}

func (d *admissionQueue) admit() {
	for ; d.tokens > 0 && len(d.waiting) > 0; d.tokens-- {
		d.waiting[0].enter()
		d.waiting[0], d.waiting = queuedJoin{}, d.waiting[1:]
	}
}

// turn waits until a handshake may compute, and returns what ends its turn.
func (d *admissionQueue) turn() (end func()) {
	d.queued.Add(1)
	d.turns <- struct{}{}
	d.queued.Add(-1)
	leave := sync.OnceFunc(func() { <-d.turns })
	limit := time.AfterFunc(turnLimit, leave)
	return func() {
		limit.Stop()
		leave()
	}
}
