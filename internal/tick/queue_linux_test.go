package tick

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

type serveFunc func()

func (f serveFunc) serve() { f() }

// stopped returns a queue whose jobs wait until the test runs them.
func stopped() *queue { return newQueue(0) }

// serveAll makes the test a runner. One that ended without being counted would let the next job start another.
func serveAll(q *queue) {
	q.runners++
	q.run()
}

func TestJobsAreServedOnceInTurnAndEachLineGetsItsShare(t *testing.T) {
	q, order := stopped(), ""
	jobs := map[rune]*job{}
	for _, name := range "12345abcdefXYZ" {
		jobs[name] = &job{server: serveFunc(func() { order += string(name) })}
	}
	for _, name := range "XYZf" {
		q.add(jobs[name], Bulk)
	}
	for _, name := range "abcadef" {
		q.add(jobs[name], Prompt)
	}
	for _, name := range "12345" {
		q.add(jobs[name], Link)
	}
	q.add(jobs['a'], Bulk)
	serveAll(q)
	if order != "1a2b3c4X5defYZ" {
		t.Errorf("they ran in the order %s", order)
	}
}

func TestWhatMediaWaitsForComesAfterLinksAndAheadOfNearlyAllElse(t *testing.T) {
	q, order := stopped(), ""
	add := func(priority Priority, name string, count int) {
		for range count {
			q.add(&job{server: serveFunc(func() { order += name })}, priority)
		}
	}
	add(Prompt, "p", 2)
	add(Urgent, "u", 20)
	add(Link, "L", 1)
	serveAll(q)
	if order != "Luuuuuuuuuuuuuuupuuuuup" {
		t.Errorf("they ran in the order %s", order)
	}
}

func TestNoLineIsStarved(t *testing.T) {
	q, turns := stopped(), map[Priority]int{}
	for priority := range Bulk + 1 {
		q.add(new(job), priority)
	}
	for range 128 {
		turns[q.choose().priority]++
	}
	if want := map[Priority]int{Link: 64, Urgent: 60, Prompt: 3, Bulk: 1}; !maps.Equal(turns, want) {
		t.Errorf("the lines got %v turns, want %v", turns, want)
	}
}

func TestOnlyAClientsFirstMessageIsUrgent(t *testing.T) {
	p := &Poller{queue: stopped()}
	c := newConn(p, -1, netip.AddrPort{}, netip.AddrPort{}, true)
	c.Drive(func() {})
	for turn, want := range []Priority{Urgent, Urgent, Prompt} {
		if p.queue.lines[want].all.first != &c.job {
			t.Errorf("turn %d has priority %d, want %d", turn, c.job.priority, want)
		}
		serveAll(p.queue)
		c.notify(unix.EPOLLIN)
	}
}

func TestNewConnectionsPauseWhileMediaWaitsButNotForEver(t *testing.T) {
	p := &Poller{queue: stopped(), accepts: make(chan struct{}, 8), granted: time.Now()}
	p.queue.add(&job{server: serveFunc(func() {})}, Urgent)
	p.allowAccepts(p.granted.Add(longestPause - 1))
	if len(p.accepts) > 0 {
		t.Errorf("%d new connections may come", len(p.accepts))
	}
	p.allowAccepts(p.granted.Add(longestPause))
	if len(p.accepts) == 0 {
		t.Error("no new connection may come")
	}
}

func TestAStarvedProcessThatIsLateWithEverythingKeepsItsLeastPaceOfAccepts(t *testing.T) {
	p := &Poller{queue: stopped(), accepts: make(chan struct{}, 8)}
	urgent := &job{server: serveFunc(func() {})}
	p.queue.add(urgent, Urgent)
	now := urgent.since.Add(50 * time.Millisecond)
	p.granted = now.Add(-3 * acceptAtLeastEvery)
	p.allowAccepts(now)
	if len(p.accepts) != 3 {
		t.Errorf("%d new connections may come", len(p.accepts))
	}
}

func TestAJobThatIsWokenAsItRunsRunsAgainButNeverTwiceAtOnce(t *testing.T) {
	const jobs, wakes = 200, 2000
	q := newQueue(4)
	var all sync.WaitGroup
	for range jobs {
		var asked, running atomic.Int32
		var j job
		all.Add(1)
		finish := sync.OnceFunc(all.Done)
		j.server = serveFunc(func() {
			if running.Add(1) != 1 {
				t.Error("two turns overlap")
			}
			if asked.Load() == wakes {
				finish()
			}
			running.Add(-1)
		})
		go func() {
			for i := range wakes {
				asked.Add(1)
				q.add(&j, Priority(i%2))
			}
		}()
	}
	all.Wait() // A lost wake-up would hang here.
}

func TestBehindDialledConnectionsComeFirstAndNewOnesLast(t *testing.T) {
	now := time.Now()
	p := &Poller{queue: stopped(), accepts: make(chan struct{}, 8), granted: now}
	arrive := func(accepted bool) *conn {
		c := newConn(p, -1, netip.AddrPort{}, netip.AddrPort{}, accepted)
		c.notify(unix.EPOLLIN)
		return c
	}
	accepted, dialled := arrive(true), arrive(false)
	if len(accepted.in.wake) > 0 || len(dialled.in.wake) == 0 {
		t.Error("a link's reader should be woken at once, and a client's wait for its turn")
	}
	late := &job{server: serveFunc(func() {})}
	p.queue.add(late, Prompt)
	late.since = now.Add(-2 * onTime)
	p.allowAccepts(now)
	if len(p.accepts) > 0 {
		t.Errorf("with readers waiting, %d new connections may come", len(p.accepts))
	}
	p.allowAccepts(now.Add(acceptAtLeastEvery))
	if len(p.accepts) != 1 {
		t.Errorf("after a while behind, %d new connections may come", len(p.accepts))
	}
	serveAll(p.queue)
	p.allowAccepts(now)
	if len(accepted.in.wake) == 0 || len(p.accepts) != cap(p.accepts) {
		t.Errorf("with nobody waiting, %d new connections may come", len(p.accepts))
	}
}

func TestANewPollerKeepsNoConnectionWaiting(t *testing.T) {
	if p, err := Start(t.Context()); err != nil || len(p.accepts) == 0 {
		t.Errorf("no connection may come yet (%v)", err)
	}
}

func TestDialsThatWereGivenUpWhileTheyWaitedAreSkipped(t *testing.T) { skipDials(t, false) }

func TestDialsThatWereGivenUpPauseOnlyOnceWhileMediaWaits(t *testing.T) { skipDials(t, true) }

func skipDials(t *testing.T, mediaWaits bool) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer func() { _ = listener.Close() }()
	for _, hello := range []string{"gone", "gone", "here"} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		must(err)
		defer func() { _ = conn.Close() }()
		_, err = io.WriteString(conn, hello)
		must(err)
		if hello == "gone" {
			must(conn.Close())
		}
	}
	// A poller that is not running grants no turn until the test does, and a channel without a buffer holds none before accept waits.
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	must(err)
	p := &Poller{epoll: epoll, queue: newQueue(1), accepts: make(chan struct{}), conns: map[int32]*conn{}}
	defer p.stop()
	turns := 1
	if mediaWaits {
		p.queue = stopped()
		p.queue.add(&job{server: serveFunc(func() {})}, Urgent)
		turns++
	}
	time.AfterFunc(200*time.Millisecond, func() {
		for range turns {
			p.accepts <- struct{}{}
		}
	})
	conn, err := p.accept(listener)
	must(err)
	got := make([]byte, 4)
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != "here" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestSlowJobsDoNotKeepThePollerFromPolling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, served := stopped(), 0
		for range 10 {
			q.add(&job{server: serveFunc(func() { served++; time.Sleep(10 * time.Millisecond) })}, Prompt)
		}
		if more := q.runSome(); !more || served > 1 {
			t.Errorf("it served %d before it yielded", served)
		}
	})
}

// waitIn has some jobs of a group wait. Each calls served in its turn.
func waitIn(q *queue, group string, count int, served func(*job)) (jobs []*job) {
	for range count {
		j := new(job)
		j.server = serveFunc(func() { served(j) })
		q.join(j, group)
		q.add(j, Prompt)
		jobs = append(jobs, j)
	}
	return jobs
}

// Bug 4101.
func TestASmallGroupDoesNotWaitForALargeOne(t *testing.T) {
	q, order := stopped(), ""
	large := waitIn(q, "large", 10, func(*job) { order += "L" })
	waitIn(q, "small", 2, func(*job) { order += "s" })
	q.add(large[4], Bulk)
	q.add(large[5], Urgent)
	q.join(large[6], "another")
	serveAll(q)
	if left := q.waiting + len(q.lines[Prompt].behind) + q.lines[Prompt].round.length; strings.LastIndex(order, "s") > 7 || len(order) != 12 || left != 0 {
		t.Errorf("they ran in the order %s, and left %d behind", order, left)
	}
}

// Bug 4663.
func TestManySmallGroupsDoNotStarveALargeOne(t *testing.T) {
	const small, large = 100, 300
	q, unserved, turns := stopped(), large, 0
	for i := range small {
		waitIn(q, fmt.Sprint(i), 1, func(j *job) {
			turns++
			if unserved > 0 {
				q.add(j, Prompt)
			}
		})
	}
	waitIn(q, "large", large, func(*job) { unserved-- })
	serveAll(q)
	if turns > 2*(small+large) {
		t.Errorf("the large group's round took %d turns of the others", turns)
	}
}

func TestOneGroupsBacklogIsNotThePollers(t *testing.T) {
	q, later := stopped(), time.Now().Add(time.Minute)
	waitIn(q, "large", 10, nil)
	if b := q.backlog(Prompt, later); b.General != 0 || b.Longest == 0 {
		t.Errorf("with one group behind, the backlog is %+v", b)
	}
	waitIn(q, "small", 1, nil)[0].since = later.Add(-time.Millisecond)
	if b := q.backlog(Prompt, later); b.General != time.Millisecond {
		t.Errorf("with another that has waited a millisecond, the backlog is %+v", b)
	}
	waitIn(q, "second", 10, nil)
	if b := q.backlog(Prompt, later); b.General != b.Longest {
		t.Errorf("with two groups behind, the backlog is %+v", b)
	}
}
