package bulk

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// recorder is a link that keeps the first letter of each message.
type recorder struct {
	mu      sync.Mutex
	got     string
	backlog int
	done    chan struct{}
}

func (r *recorder) Backlog() int          { return r.backlog }
func (r *recorder) Done() <-chan struct{} { return r.done }

func (r *recorder) Send(m proto.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.got += m.(*wrapperspb.StringValue).GetValue()[:1]
}

func (r *recorder) letters() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.got
}

func transfer(to Link, topic, letter string, parts int) Transfer {
	return Transfer{To: to, Call: uint64(letter[0]), Topic: topic, Size: parts * PartSize, Next: func() (proto.Message, bool) {
		parts--
		return wrapperspb.String(strings.Repeat(letter, PartSize)), parts == 0
	}}
}

func drain(q *Queue) (waiting bool) {
	for cost := time.Duration(1); cost > 0; {
		cost, waiting = q.SendNext()
	}
	return waiting
}

func TestTopicsTakeTurns(t *testing.T) {
	q, link := NewQueue(), &recorder{}
	q.Add(transfer(link, "large", "a", 3))
	q.Add(transfer(link, "large", "b", 2))
	q.Add(transfer(link, "small", "c", 2))
	drain(q)
	if link.got != "acacabb" {
		t.Errorf("sent %s", link.got)
	}
}

func TestWorkForALinkThatIsFullGoneOrNoLongerAskingHoldsUpNoOther(t *testing.T) {
	q, full, gone, good := NewQueue(), &recorder{backlog: 1 << 20}, &recorder{done: make(chan struct{})}, &recorder{}
	close(gone.done)
	q.Add(transfer(full, "room", "a", 1))
	q.Add(transfer(gone, "room", "b", 1))
	q.Add(transfer(good, "room", "c", 1))
	q.Add(transfer(good, "room", "d", 1))
	q.Cancel(good, 'c')
	drain(q) // This finds that a link is gone.
	if !drain(q) || full.got+gone.got != "" || good.got != "d" {
		t.Errorf("sent %q, %q and %q", full.got, gone.got, good.got)
	}
	full.backlog = 0
	if drain(q) || full.got != "a" || q.size != 0 {
		t.Errorf("sent %q, and %d bytes are left", full.got, q.size)
	}
}

func TestABusyTopicLeavesSpaceForOthersAndSendingKeepsToTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, link := NewQueue(), &recorder{}
		for !q.Busy("large") {
			q.Add(transfer(link, "large", "a", 16))
		}
		if q.Busy("small") {
			t.Error("one room fills the queue")
		}
		go q.Run(t.Context())
		time.Sleep(time.Second)
		if sent := len(link.letters()) * PartSize; sent < Rate*98/100 || sent > Rate*102/100 || q.Busy("large") {
			t.Errorf("sent %d bytes in a second", sent)
		}
	})
}
