package shards

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// calls holds a shard's unanswered calls, and sends each once to each leader.
type calls struct {
	mu      sync.Mutex
	leader  *link.Conn
	route   route
	waiting map[uint64]*call
	last    uint64
	// redirected is when this leader was found, and roundTrip the least time that it has taken to answer, or 0.
	redirected time.Time
	roundTrip  time.Duration
}

type call struct {
	request *clusterpb.ToStore
	reply   chan *clusterpb.Reply
	opened  time.Time
	// lifetime is how long each copy of it holds.
	lifetime time.Duration
	// parts is as much of a large reply as has come.
	parts []byte
}

func (cs *calls) open(m *clusterpb.ToStore) *call {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.last++
	c := &call{request: &clusterpb.ToStore{Call: cs.last, Kind: m.GetKind(), Clearance: m.GetClearance()}, reply: make(chan *clusterpb.Reply, 1), opened: time.Now(), lifetime: firstLifetime}
	cs.waiting[cs.last] = c
	if cs.leader != nil {
		cs.leader.Send(cs.route.mark(c))
	}
	return c
}

// close forgets a call, and spares the leader the rest of an answer that may be large.
func (cs *calls) close(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	id := c.request.GetCall()
	if cs.waiting[id] != nil && cs.leader != nil && (c.request.GetRead() != nil || c.request.GetInspect() != nil) {
		cs.leader.Send(&clusterpb.ToStore{Call: id, Kind: &clusterpb.ToStore_Cancel{Cancel: &clusterpb.Cancel{}}})
	}
	delete(cs.waiting, id)
}

// redirect asks a new leader, or waits for one if it is nil.
func (cs *calls) redirect(leader *link.Conn, term uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.leader = leader
	if leader == nil {
		return
	}
	cs.route.number, cs.route.term = cs.route.number+1, term
	cs.redirected, cs.roundTrip = time.Now(), 0
	for _, c := range cs.waiting {
		leader.Send(cs.route.mark(c))
	}
}

func (cs *calls) answer(from *link.Conn, reply *clusterpb.Reply) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch c := cs.waiting[reply.GetCall()]; {
	case c == nil:
	case reply.GetFailure() != clusterpb.Reply_FAILURE_EXPIRED:
		delete(cs.waiting, reply.GetCall())
		cs.answeredSince(c.opened)
		c.reply <- reply
	case from == cs.leader:
		c.lifetime *= 2
		from.Send(cs.route.mark(c))
	}
}

func (cs *calls) answeredSince(asked time.Time) {
	if took := time.Since(asked); cs.roundTrip == 0 || took < cs.roundTrip {
		cs.roundTrip = max(took, 1)
	}
}

// synced takes the answer to the Sync with which each leader is greeted.
func (cs *calls) synced(from *link.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if from == cs.leader {
		cs.answeredSince(cs.redirected)
	}
}

func (cs *calls) leastRoundTrip() time.Duration {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.roundTrip
}

// collect returns a reply's encoding once it has the last part. Two leaders' answers
// may differ, so only the present one's parts count.
func (cs *calls) collect(from *link.Conn, part *clusterpb.ReplyPart) []byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.waiting[part.GetCall()]
	if c == nil || from != cs.leader {
		return nil
	}
	if part.GetOffset() == 0 {
		c.parts = make([]byte, 0, min(part.GetSize(), link.MaxMessage))
	}
	if int(part.GetOffset()) != len(c.parts) {
		return nil
	}
	c.parts = append(c.parts, part.GetData()...)
	if len(c.parts) < int(part.GetSize()) {
		return nil
	}
	return c.parts
}

func (cs *calls) answerInPart(from *link.Conn, part *clusterpb.ReplyPart) {
	encoded := cs.collect(from, part)
	if encoded == nil {
		return
	}
	// Parsing megabytes would hold up the claims that follow on the link.
	go func() {
		reply := &clusterpb.Reply{}
		if proto.Unmarshal(encoded, reply) != nil {
			from.Close() // The call is made again on the next link.
			return
		}
		cs.answer(from, reply)
	}()
}
