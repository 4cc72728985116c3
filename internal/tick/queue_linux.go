package tick

import (
	"runtime"
	"sync"
	"time"
	"unique"
)

const (
	// Another runner starts when this many jobs are waiting for each that runs. That is about
	// a millisecond's work, and waking a thread for less costs a third more CPU.
	jobsPerRunner = 64
	// A runner yields after this many jobs or this long, so that the poller and the rest of the process go on.
	jobsPerYield, timePerYield = 128, 2 * time.Millisecond
	// A line's delay is judged by its first delaySample jobs.
	delaySample = 32
)

// weights says how many turns each line gets for one that it leaves to all those after it.
var weights = [...]int{Link: 1, Urgent: 15, Prompt: 3, Bulk: 1}

// queue has jobs served in turn, by as few goroutines as keep up with them.
// A group has only one job in each line, so its turns are as many as those of any other group, however large it is.
type queue struct {
	maxRunners int

	mu    sync.Mutex
	lines [Bulk + 1]line
	// behind has a key for each group's job in a line, with those of the group that wait for that place, or nil.
	behind  map[place]*line
	waiting int
	runners int
}

type place struct {
	group    group
	priority Priority
}

// group names some jobs. Those with the zero value are each on their own.
type group = unique.Handle[string]

// job is something that can ask for turns. The queue's lock guards it.
type job struct {
	server interface{ serve() }
	// wanted says that it needs a turn, with priority. If it is running, it joins a line afterwards.
	wanted, running bool
	priority        Priority
	group           group
	// inLine says that it has its group's place.
	inLine bool
	// These are its neighbours in its line, and when it joined.
	previous, next *job
	since          time.Time
}

// line is a list of jobs, oldest first.
type line struct {
	first, last *job
	// turns counts those that it has had since it last gave way.
	turns int
}

func (l *line) empty() bool { return l == nil || l.first == nil }

func (l *line) push(j *job) {
	j.previous, j.next = l.last, nil
	if l.last == nil {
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

func newQueue(cores int) *queue { return &queue{maxRunners: cores, behind: map[place]*line{}} }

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
	j.wanted, j.priority = true, priority
	if j.running {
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
	q.waiting++
	at := place{j.group, j.priority}
	behind, taken := q.behind[at]
	j.inLine = !taken
	switch {
	case !taken:
		q.lines[j.priority].push(j)
		if j.group != (group{}) {
			q.behind[at] = nil
		}
	case behind == nil:
		q.behind[at] = &line{first: j, last: j}
	default:
		behind.push(j)
	}
}

func (q *queue) dequeue(j *job) {
	q.waiting--
	at := place{j.group, j.priority}
	behind := q.behind[at]
	if !j.inLine {
		behind.remove(j)
		return
	}
	q.lines[j.priority].remove(j)
	if behind.empty() {
		delete(q.behind, at)
		return
	}
	next := behind.first
	behind.remove(next)
	next.inLine = true
	q.lines[j.priority].push(next)
}

// join puts a job in a group.
func (q *queue) join(j *job, name string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if j.wanted && !j.running {
		q.dequeue(j)
		defer q.enqueue(j)
	}
	j.group = unique.Make(name)
}

func (q *queue) run() {
	for q.runSome() {
		runtime.Gosched()
	}
}

// runInline has its caller serve the jobs that add asks for, unless a runner is at work already.
// That wakes no thread. If the jobs are many, a goroutine takes over.
func (q *queue) runInline(add func()) {
	q.mu.Lock()
	idle := q.runners == 0
	if idle {
		q.runners++
	}
	q.mu.Unlock()
	add()
	if idle && q.runSome() {
		go q.run()
	}
}

// runSome serves jobs for a runner, and reports whether it is still one.
func (q *queue) runSome() bool {
	for served, began := 0, time.Now(); served < jobsPerYield && time.Since(began) < timePerYield; served++ {
		j := q.next()
		if j == nil {
			return false
		}
		j.server.serve()
		q.finish(j)
	}
	return true
}

// next returns a runner's next job. If there is none, the runner has ended.
func (q *queue) next() *job {
	q.mu.Lock()
	defer q.mu.Unlock()
	j := q.choose()
	if j == nil {
		q.runners--
		return nil
	}
	q.dequeue(j)
	j.wanted, j.running = false, true
	return j
}

// choose returns the first job of the line whose turn it is, or nil if all are empty.
func (q *queue) choose() (j *job) {
	for priority := range q.lines {
		if l := &q.lines[priority]; l.first != nil {
			j = l.first
			l.turns = (l.turns + 1) % (weights[priority] + 1)
			if l.turns != 0 {
				break
			}
		}
	}
	return j
}

func (q *queue) finish(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	j.running = false
	if j.wanted {
		q.enqueue(j)
	}
}

// backlog returns how many jobs wait, and about the longest wait in a line. Among prompt jobs, it passes over the one
// group that is furthest behind its own jobs. That delays nobody else, and so is no reason to turn others away.
func (q *queue) backlog(line Priority, now time.Time) (waiting int, delay time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	var passedOver time.Duration
	for j, n := q.lines[line].first, 0; j != nil && n < delaySample; j, n = j.next, n+1 {
		wait := now.Sub(j.since)
		if line == Prompt && wait > passedOver && !q.behind[place{j.group, line}].empty() {
			passedOver, wait = wait, passedOver
		}
		delay = max(delay, wait)
	}
	return q.waiting, delay
}
