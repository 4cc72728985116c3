package owner

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// An owner is behind once work has waited for behindTurns, and overwhelmed at overwhelmedTurns.
	// It counts turns and not time, so that a pause of the whole process is held against nobody.
	behindTurns, overwhelmedTurns = 20, 600

	// A room's people share half of its owner's time equally, as if they were at least fewestShares.
	// Each may take shareBurst more, which is some thousands of ordinary changes.
	fewestShares, shareBurst = 50, 20 * time.Millisecond

	// maxIntake bounds the bytes that wait, of which each message counts messageOverhead more.
	maxIntake, messageOverhead = 32 << 20, 256
)

// intake holds what a room's clients have sent until the owner has time for it, behind
// its commits, media and handoffs. It charges each sender for the time that she takes.
type intake struct {
	*ownership
	people people

	// Any goroutine may add to these.
	queue *actor.Mailbox[arrival]
	size  atomic.Int64
}

// arrival is a session's message, or its end if that is nil.
type arrival struct {
	session *Session
	message *clusterpb.ToWorker
	size    int64
	turn    uint64
}

// add queues a message. If there is no space it detaches the session, so that none of its
// later messages can overtake this one. Its client sends the open requests again once it is attached.
func (in *intake) add(s *Session, m *clusterpb.ToWorker) {
	size := int64(messageOverhead + proto.Size(m))
	if in.size.Load()+size > maxIntake {
		intakeOverflows.Inc()
		detach([]*Session{s}, nil)
		in.addEnd(s)
		return
	}
	in.size.Add(size)
	in.post(arrival{s, m, size, in.turns.Load()})
}

// addEnd queues a session's end, behind its messages.
func (in *intake) addEnd(s *Session) { in.post(arrival{session: s}) }

func (in *intake) post(a arrival) {
	in.queue.PostQuietly(a)
	actor.Signal(in.inbox.Filled)
}

func (in *intake) next() (arrival, bool) {
	a, found := in.queue.Next()
	in.size.Add(-a.size)
	return a, found
}

// share is a participant's part of the owner's time, in microseconds a second.
func (in *intake) share() int { return 500_000 / max(len(in.people), fewestShares) }

// charge counts the time since began against a participant, unless that is nil.
func (in *intake) charge(p *person, began time.Duration) {
	if p == nil {
		return
	}
	now := in.clock()
	took := min(now-began, stageLength) // Anything longer was a pause.
	next, over := p.ownerTime.with(int(took.Microseconds()), in.share(), int(2*shareBurst.Microseconds()), now)
	p.ownerTime = next - meter(max(over, 0))
}

// overShare reports whether a participant has lately taken more than her share.
func (in *intake) overShare(p *person) bool {
	_, over := p.ownerTime.with(0, in.share(), int(shareBurst.Microseconds()), in.clock())
	return over > 0
}

// sheds reports whether a participant's message is turned away, when work has waited for some turns.
func (in *intake) sheds(p *person, waited uint64) bool {
	return waited > overwhelmedTurns || waited > behindTurns && in.overShare(p)
}
