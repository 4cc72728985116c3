package tick

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBehindDialledConnectionsComeFirstAndNewOnesLast(t *testing.T) {
	q, now := newQueue(), time.Now()
	p, limit := &Poller{queue: q}, int(q.maxWoken)
	arrive := func(accepted bool) *conn {
		c := newConn(p, -1, nil, nil, accepted)
		c.reader.Store(readerParked)
		c.notify(unix.EPOLLIN)
		c.notify(unix.EPOLLIN)
		return c
	}
	// run plays the readers that have been woken, which must be the next in line.
	run := func(line []*conn, want int) []*conn {
		t.Helper()
		for i, c := range line {
			if woken := len(c.in.wake) > 0; woken != (i < want) {
				t.Fatalf("reader %d is woken: %v, with %d due", i, woken, want)
			}
		}
		for _, c := range line[:want] {
			if c.reader.Swap(readerAway) == readerWoken {
				q.ran()
			}
		}
		return line[want:]
	}
	var line []*conn
	for range 3 * limit {
		line = append(line, arrive(true))
	}
	q.granted = now

	q.serve(now)
	if !q.serve(now) || len(q.accepts) > 0 {
		t.Fatalf("with readers waiting, %d new connections may come", len(q.accepts))
	}
	run([]*conn{arrive(false)}, 1)
	line = run(line, limit)

	if q.serve(now.Add(acceptAtLeastEvery)); len(q.accepts) != 1 {
		t.Errorf("after a while behind, %d new connections may come", len(q.accepts))
	}
	line = run(line, limit)
	q.serve(now)
	run(line, limit)
	if q.serve(now) || !q.open() {
		t.Errorf("with nobody waiting, %d new connections may come", len(q.accepts))
	}
}

func TestAReaderThatIsBusyElsewhereHoldsUpNoOther(t *testing.T) {
	q := newQueue()
	for range 2 * q.maxWoken {
		newConn(&Poller{queue: q}, -1, nil, nil, true).notify(unix.EPOLLIN)
	}
	if q.serve(time.Now()) {
		t.Error("some are left waiting")
	}
}

func TestDialsThatWereGivenUpWhileTheyWaitedAreSkipped(t *testing.T) {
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
		if must(err); hello == "gone" {
			must(conn.Close())
		}
	}
	// A poller that is not running grants no turn until the test does.
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	must(err)
	p := &Poller{epoll: epoll, queue: newQueue(), conns: map[int32]*conn{}}
	defer p.stop()
	time.AfterFunc(200*time.Millisecond, func() { signal(p.queue.accepts) })
	conn, err := p.accept(listener)
	must(err)
	got := make([]byte, 4)
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != "here" {
		t.Errorf("got %q and %v", got, err)
	}
}
