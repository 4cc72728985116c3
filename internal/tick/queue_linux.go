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
)

// weights says how many turns each line gets for one that it leaves to all those after it.
var weights = [...]int{Link: 1, Urgent: 15, Prompt: 3, Bulk: 1}

// queue has jobs served in turn, by as few goroutines as keep up with them.
type queue struct {
	maxRunners int

	mu      sync.Mutex
	lines   [Bulk + 1]line
	waiting int
	runners int
}

// job is something that can ask for turns. The queue's lock guards it.
type job struct {
	server interface{ serve() }
	// wanted says that it needs a turn, with priority. If it is running, it joins a line afterwards.
	wanted, running bool
	priority        Priority
	group           group
	// inRound says that it stands for its group in its line's round.
	inRound    bool
	neighbours [2]neighbours
	// since is when it joined its line.
	since time.Time
}

func newQueue(cores int) *queue {
	q := &queue{maxRunners: cores}
	for priority := range q.lines {
		q.lines[priority].behind = map[group]list{}
	}
	return q
}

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
	q.lines[j.priority].push(j)
	q.waiting++
}

func (q *queue) dequeue(j *job) {
	q.lines[j.priority].remove(j)
	q.waiting--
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

// choose returns the next job of the line whose turn it is, or nil if all are empty.
func (q *queue) choose() *job {
	var chosen *line
	for priority := range q.lines {
		if l := &q.lines[priority]; l.all.length > 0 {
			chosen = l
			l.turns = (l.turns + 1) % (weights[priority] + 1)
			if l.turns != 0 {
				break
			}
		}
	}
	if chosen == nil {
		return nil
	}
	return chosen.choose()
}

func (q *queue) finish(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	j.running = false
	if j.wanted {
		q.enqueue(j)
	}
}

func (q *queue) backlog(line Priority, now time.Time) Backlog {
	q.mu.Lock()
	defer q.mu.Unlock()
	longest, general := q.lines[line].waits(now)
	return Backlog{Waiting: q.waiting, Longest: longest, General: general}
}
