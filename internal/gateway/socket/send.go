package socket

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/coder/websocket"
)

const (
	// maxBacklog is how far a client may fall behind before it is cut off. The
	// next message does not count, so that a roster of any size gets through.
	maxBacklog = 4 << 20
	// writeTimeout is how long a client may take over one message, on top of a
	// second for each slowestRate bytes.
	writeTimeout = 10 * time.Second
	slowestRate  = 32 << 10
	// itemCost stands for a queue entry's memory in the backlog.
	itemCost = 64
)

// item is one message in the queue: encoded already, or a feed that can still grow.
type item struct {
	encoded []byte
	feed    feed
}

func (i *item) size() int { return itemCost + len(i.encoded) + i.feed.size }

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Send queues an encoded ServerMessage, which it shares and never changes. The
// message leaves within the given time, or with the next one that is due sooner.
func (s *Socket) Send(encoded []byte, within time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.admit() {
		s.push(item{encoded: encoded})
		s.schedule(within)
	}
}

// Reply is Send for the goroutine that receives. It does the writing itself if
// nobody else is, which saves waking another.
func (s *Socket) Reply(encoded []byte) {
	s.mu.Lock()
	if s.admit() {
		s.push(item{encoded: encoded})
	}
	s.writeIfIdle()
}

// writeIfIdle releases the lock, which the caller holds.
func (s *Socket) writeIfIdle() {
	idle := !s.writing
	s.writing = true
	s.mu.Unlock()
	if idle {
		s.write()
	}
}

// Account queues the log positions from first to last, where event is the
// encoded Event at last, or empty. It extends a Feed that has not left yet,
// so a client that is behind gets fewer and larger messages.
func (s *Socket) Account(epoch, first, last uint64, event []byte, within time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.admit() {
		return
	}
	if n := len(s.queue); n == 0 || !s.queue[n-1].feed.continues(epoch, first) {
		s.push(item{feed: feed{epoch: epoch, first: first}})
	}
	s.queue[len(s.queue)-1].feed.add(last, event)
	s.backlog += len(event)
	s.schedule(within)
}

// Flush has all that is queued leave now.
func (s *Socket) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) > 0 {
		s.schedule(0)
	}
}

// End sends what is queued and then last, if that is not nil, and closes the
// socket. It reports whether this was the call that ended it.
func (s *Socket) End(last []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ending {
		return false
	}
	if last != nil {
		s.push(item{encoded: last})
	}
	s.ending = true
	s.schedule(0)
	return true
}

func (s *Socket) push(i item) {
	s.queue = append(s.queue, i)
	s.backlog += i.size()
}

// admit reports whether more may be queued, and cuts off a client that is too far behind.
func (s *Socket) admit() bool {
	if !s.ending && len(s.queue) > 0 && s.backlog-s.queue[0].size() > maxBacklog {
		s.lagged = true
		s.abort()
		s.schedule(0)
	}
	return !s.ending
}

// abort drops the queue and makes the reader and writer fail.
func (s *Socket) abort() {
	s.queue, s.ending = nil, true
	_ = s.raw.SetDeadline(time.Now())
}

func (s *Socket) schedule(within time.Duration) {
	switch {
	case s.writing:
	case within == 0:
		s.writing = true
		go s.write()
	case s.linger == nil:
		s.linger = time.AfterFunc(within, func() {
			s.mu.Lock()
			s.linger = nil
			s.writeIfIdle()
		})
	}
}

// write empties the queue. Once the socket is ending, writing stays set for good.
func (s *Socket) write() {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	s.mu.Lock()
	for len(s.queue) > 0 {
		next := s.queue[0]
		s.queue[0], s.queue = item{}, s.queue[1:]
		s.backlog -= next.size()
		// Under the lock, so that it cannot undo an abort.
		_ = s.raw.SetWriteDeadline(time.Now().Add(writeTimeout + time.Duration(next.size()/slowestRate)*time.Second))
		s.mu.Unlock()
		if next.encoded == nil {
			*buffer = next.feed.appendTo((*buffer)[:0])
			next.encoded = *buffer
		}
		err := s.ws.Write(context.Background(), websocket.MessageBinary, next.encoded)
		s.mu.Lock()
		if err != nil {
			s.lagged = s.lagged || errors.Is(err, os.ErrDeadlineExceeded)
			s.abort()
		}
	}
	s.queue, s.writing = nil, s.ending
	ending := s.ending
	if !ending {
		_ = s.raw.SetWriteDeadline(time.Time{}) // The library answers pings by itself.
	}
	s.mu.Unlock()
	if ending {
		// Without the closing handshake, a reset could overtake the last message.
		_ = s.ws.Close(websocket.StatusNormalClosure, "")
		close(s.done)
	}
}
