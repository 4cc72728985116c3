package delegate

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxUnread is in bytes, and above the largest roster. Each message counts as at least messageCost.
const maxUnread, messageCost = 32 << 20, 256

// inbox is a Delegate's [session.Client]. It is filled under the room's lock, so messages are decoded only when they are taken.
type inbox struct {
	filled chan struct{}

	mu     sync.Mutex
	unread []unread
	bytes  int
	ended  bool
	// ready is nil, or is called whenever filled is.
	ready func()
}

type unread struct {
	size   int
	decode func() (*signalpb.ServerMessage, error)
}

func newInbox() *inbox { return &inbox{filled: make(chan struct{}, 1)} }

func (in *inbox) add(size int, decode func() (*signalpb.ServerMessage, error)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	size += messageCost
	if in.bytes+size > maxUnread {
		in.ended = true
	}
	if !in.ended {
		in.unread, in.bytes = append(in.unread, unread{size, decode}), in.bytes+size
	}
	in.signal()
}

// signal needs the lock.
func (in *inbox) signal() {
	actor.Signal(in.filled)
	if in.ready != nil {
		in.ready()
	}
}

// take returns nil if no message waits.
func (in *inbox) take() (*signalpb.ServerMessage, error) {
	switch next, ended := in.pop(); {
	case next.decode != nil:
		return next.decode()
	case ended:
		return session.Goodbye(session.Failure(signalpb.Error_CODE_UNAVAILABLE, "the gateway has lost the session")), nil
	}
	return nil, nil
}

func (in *inbox) pop() (next unread, ended bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.unread) > 0 {
		next, in.unread[0], in.unread = in.unread[0], unread{}, in.unread[1:]
		in.bytes -= next.size
	}
	return next, in.ended
}

func (in *inbox) Queue(head []byte, tail ...[]byte) {
	parts, size := append([][]byte{head}, tail...), 0
	for _, part := range parts {
		size += len(part)
	}
	in.add(size, func() (*signalpb.ServerMessage, error) {
		m := new(signalpb.ServerMessage)
		return m, proto.Unmarshal(slices.Concat(parts...), m)
	})
}

func (in *inbox) Account(epoch, first, last uint64, event []byte) {
	in.add(len(event), func() (m *signalpb.ServerMessage, err error) {
		feed := &signalpb.Feed{First: first, Last: last}
		if len(event) > 0 {
			feed.Events = []*signalpb.Event{{}}
			err = proto.Unmarshal(event, feed.Events[0])
		}
		return &signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Feed{Feed: feed}}, err
	})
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

func (in *inbox) Offer(encoded []byte)             { in.Queue(encoded, nil) }
func (in *inbox) Replace(_ uint32, encoded []byte) { in.Queue(encoded, nil) }
func (*inbox) Restamp(uint64)                      {}
func (*inbox) Flush()                              {}
func (*inbox) FlushUrgent()                        {}
func (*inbox) FlushBulk()                          {}
func (*inbox) Attached(uint32, time.Duration)      {}
