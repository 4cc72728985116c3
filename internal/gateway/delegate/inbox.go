package delegate

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxUnread is in bytes, and above the largest roster. Each message or event counts messageCost more.
// With maxLossyUnread, messages that are worthless if they are late are dropped.
const maxUnread, messageCost, maxLossyUnread = 32 << 20, 256, 1 << 20

// inbox is a Delegate's [session.Client]. It is filled under the room's lock, so messages are decoded only when they are taken.
type inbox struct {
	filled chan struct{}
	// These are the taker's alone. While begun is set, next has more messages.
	next  unread
	begun bool

	mu     sync.Mutex
	unread []unread
	bytes  int
	ended  bool
	// ready is nil, or is called whenever filled is.
	ready func()
}

// unread is an encoded message in parts, or else the positions from first to last with their events.
type unread struct {
	parts              [][]byte
	epoch, first, last uint64
	events             feed.Selection
}

func (u *unread) size() int {
	size := messageCost*max(u.events.Len(), 1) + u.events.Size()
	for _, part := range u.parts {
		size += len(part)
	}
	return size
}

// extend adds the positions that follow, if they fit, and reports whether it has.
func (u *unread) extend(later *unread) bool {
	follows := u.parts == nil && later.parts == nil && u.epoch == later.epoch && u.last+1 == later.first
	if !follows || !u.events.Extend(later.events) {
		return false
	}
	u.last = later.last
	return true
}

// take returns the first message, which has one event at most, and reports whether there are more.
func (u *unread) take() (m *signalpb.ServerMessage, more bool, err error) {
	m = &signalpb.ServerMessage{Epoch: u.epoch}
	if u.parts != nil {
		return m, false, proto.Unmarshal(slices.Concat(u.parts...), m)
	}
	taken := &signalpb.Feed{First: u.first, Last: u.last}
	m.Kind = &signalpb.ServerMessage_Feed{Feed: taken}
	if u.events.Len() == 0 {
		return m, false, nil
	}
	event, err := u.events.Pop().Decode()
	taken.Events, more = []*signalpb.Event{event}, u.events.Len() > 0
	if more {
		taken.Last, u.first = event.GetPosition(), event.GetPosition()+1
	}
	return m, more, err
}

func newInbox() *inbox { return &inbox{filled: make(chan struct{}, 1)} }

func (in *inbox) add(u unread) {
	in.mu.Lock()
	defer in.mu.Unlock()
	defer in.signal()
	in.ended = in.ended || in.bytes+u.size() > maxUnread
	if in.ended {
		return
	}
	if n := len(in.unread); n > 0 {
		last := &in.unread[n-1]
		if before := last.size(); last.extend(&u) {
			in.bytes += last.size() - before
			return
		}
	}
	in.unread, in.bytes = append(in.unread, u), in.bytes+u.size()
}

// signal needs the lock.
func (in *inbox) signal() {
	actor.Signal(in.filled)
	if in.ready != nil {
		in.ready()
	}
}

// take returns nil if no message waits.
func (in *inbox) take() (m *signalpb.ServerMessage, err error) {
	if !in.begun {
		var ended bool
		in.next, in.begun, ended = in.pop()
		if !in.begun && ended {
			return session.Goodbye(session.Failure(signalpb.Error_CODE_UNAVAILABLE, "the gateway has lost the session")), nil
		}
	}
	if in.begun {
		m, in.begun, err = in.next.take()
	}
	if !in.begun {
		in.next = unread{}
	}
	return m, err
}

func (in *inbox) pop() (next unread, found, ended bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	found = len(in.unread) > 0
	if found {
		next, in.unread[0], in.unread = in.unread[0], unread{}, in.unread[1:]
		in.bytes -= next.size()
	}
	return next, found, in.ended
}

func (in *inbox) Queue(head []byte, tail ...[]byte) {
	in.add(unread{parts: append([][]byte{head}, tail...)})
}

func (in *inbox) Account(epoch, first, last uint64, events feed.Selection) {
	in.add(unread{epoch: epoch, first: first, last: last, events: events})
}

func (in *inbox) Offer(encoded []byte) {
	in.mu.Lock()
	behind := in.bytes > maxLossyUnread
	in.mu.Unlock()
	if !behind {
		in.Queue(encoded)
	}
}

func (in *inbox) Refuse(refusal *signalpb.Refusal) {
	in.Queue(session.Encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Refusal{Refusal: refusal}}), nil)
}

func (in *inbox) End(last *signalpb.ServerMessage) {
	if last != nil {
		in.Queue(session.Encode(last), nil)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ended = true
	in.signal()
}

func (in *inbox) Replace(_ uint32, encoded []byte) { in.Queue(encoded, nil) }
func (*inbox) Restamp(uint64)                      {}
func (*inbox) Flush()                              {}
func (*inbox) FlushUrgent()                        {}
func (*inbox) FlushBulk()                          {}
func (*inbox) Attached(uint32, time.Duration)      {}
