package tick

import (
	"runtime"
	"sync"
	"time"
)

const (
	// Another runner starts when this many jobs are waiting for each that runs. Fewer would
	// be done before a thread had woken.
	jobsPerRunner = 32
	// A runner yields after this many jobs, so that links and the poller wait a millisecond at most.
	jobsPerYield = 32
	// While both kinds are waiting, one job in bulkShare is bulk.
	bulkShare = 4
)

// queue has jobs served in turn, by as few goroutines as keep up with them.
type queue struct {
	maxRunners int

	mu      sync.Mutex
	lines   [2]line
	waiting int
	runners int
	served  int
}

// job is something that can ask for turns. The queue's lock guards it.
type job struct {
	server interface{ serve() }
	// wanted says that it needs a turn, with priority. If it is running, it joins a line afterwards.
	wanted, running bool
	priority        Priority
	// These are its neighbours in its line, and when it joined.
	previous, next *job
	since          time.Time
}

// line is a list of jobs, oldest first.
type line struct{ first, last *job }

func (l *line) push(j *job) {
	if j.previous, j.next = l.last, nil; l.last == nil {
		l.first = j
	} else {
		l.last.next = j
	}
	l.last = j
}

func (l *line) remove(j *job) {
	if j.previous == nil {
		l.first = j.next
	} else {
		j.previous.next = j.next
	}
	if j.next == nil {
		l.last = j.previous
	} else {
		j.next.previous = j.previous
	}
	j.previous, j.next = nil, nil
}

func newQueue(cores int) *queue { return &queue{maxRunners: cores} }

// add asks for a turn. A job that is waiting keeps its place, unless it has become more urgent.
func (q *queue) add(j *job, priority Priority) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if j.wanted && j.priority <= priority {
		return
	}
	if j.wanted && !j.running {
		q.dequeue(j)
	}
	if j.wanted, j.priority = true, priority; j.running {
		return
	}
	q.enqueue(j)
	if q.runners < q.maxRunners && q.waiting > q.runners*jobsPerRunner {
		q.runners++
		go q.run()
	}
}

func (q *queue) enqueue(j *job) {
	j.since = time.Now()
	q.lines[j.priority].push(j)
	q.waiting++
}

func (q *queue) dequeue(j *job) {
	q.lines[j.priority].remove(j)
	q.waiting--
}

func (q *queue) run() {
	for j, count := q.next(nil), 1; j != nil; j, count = q.next(j), count+1 {
		if j.server.serve(); count%jobsPerYield == 0 {
			runtime.Gosched()
		}
	}
}

// next ends a runner's job, and returns its next. If there is none, the runner must end.
func (q *queue) next(done *job) *job {
	q.mu.Lock()
	defer q.mu.Unlock()
	if done != nil {
		if done.running = false; done.wanted {
			q.enqueue(done)
		}
	}
	j, bulk := q.lines[Prompt].first, q.lines[Bulk].first
	if q.served++; j == nil || bulk != nil && q.served%bulkShare == 0 {
		j = bulk
	}
	if j == nil {
		q.runners--
		return nil
	}
	q.dequeue(j)
	j.wanted, j.running = false, true
	return j
}

func (q *queue) backlog() (waiting int, delay time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if first := q.lines[Prompt].first; first != nil {
		delay = time.Since(first.since)
	}
	return q.waiting, delay
}
