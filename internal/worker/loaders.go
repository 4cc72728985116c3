package worker

import "sync"

// loaders loads rooms on a few goroutines, in order. A failure can bring a thousand rooms at once.
// With a goroutine each, a forwarding loop that Go preempts would wait behind them all.
type loaders struct {
	mu      sync.Mutex
	waiting []func()
	// idle is how many more goroutines may start.
	idle  int
	spawn func(func())
}

// newLoaders leaves half of the cores to the calls in progress. It takes at least
// two, so that small rooms need not wait for a large one.
func newLoaders(cores int, spawn func(func())) *loaders {
	return &loaders{idle: max(cores/2, 2), spawn: spawn}
}

func (l *loaders) add(task func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	roomsWaiting.Inc()
	l.waiting = append(l.waiting, task)
	if l.idle > 0 {
		l.idle--
		l.spawn(l.run)
	}
}

func (l *loaders) run() {
	for task := l.next(); task != nil; task = l.next() {
		task()
	}
}

func (l *loaders) next() (task func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.idle++
		return nil
	}
	roomsWaiting.Dec()
	task, l.waiting[0], l.waiting = l.waiting[0], nil, l.waiting[1:]
	return task
}
