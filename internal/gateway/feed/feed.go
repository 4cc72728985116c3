// Package feed keeps a gateway's one copy of the events that its clients have yet to read. It is pure.
//
// A room writes its events on pages, and a reader holds only a bit for each event of a page that is meant for her.
// So the memory of a room's backlog does not grow with its audience. A page is freed when nobody has a selection of it.
package feed

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A page is full with pageLength events, which is the bits of a selection, or with pageSize bytes.
	pageLength, pageSize = 64, 16 << 10
	// These are about the bytes that a selection takes in a slice that grows, and a page of one event.
	selectionCost, singleCost = 48, 80
)

// Event is one that any number of readers share. Nobody may change it.
type Event struct {
	Encoded []byte
	decoded atomic.Pointer[signalpb.Event]
}

// Decode returns the same message to all readers.
func (e *Event) Decode() (*signalpb.Event, error) {
	if e.decoded.Load() == nil {
		m := new(signalpb.Event)
		if err := proto.Unmarshal(e.Encoded, m); err != nil {
			return nil, err
		}
		e.decoded.CompareAndSwap(nil, m)
	}
	return e.decoded.Load(), nil
}

// page never changes its length, so that readers can use its first events while later ones are written.
type page struct {
	events []Event
	// readers is the number of a single event's, and 0 in a log.
	readers int
}

// Log writes one room's events. Its zero value is ready, for one goroutine at a time.
type Log struct {
	page        *page
	count, size int
}

// Add returns the selection of an event that is for many readers. It keeps the bytes.
func (l *Log) Add(encoded []byte) Selection {
	if l.page == nil {
		l.page = &page{events: make([]Event, pageLength)}
	}
	l.page.events[l.count].Encoded = encoded
	added := Selection{l.page, 1 << l.count, len(encoded)}
	l.count, l.size = l.count+1, l.size+len(encoded)
	if l.count == pageLength || l.size >= pageSize {
		*l = Log{}
	}
	return added
}

// Single is [Log.Add] for an event that few will read. On a shared page, such events would thin out everybody's selections.
func Single(encoded []byte, readers int) Selection {
	return Selection{&page{[]Event{{Encoded: encoded}}, max(readers, 1)}, 1, len(encoded)}
}

// Selection is some of the events of one page, in order. Its zero value has none. Any goroutine may read one that it was handed.
type Selection struct {
	page   *page
	chosen uint64
	size   int
}

// Extend adds later events if one selection can hold them all, and reports whether it has.
func (s *Selection) Extend(later Selection) bool {
	switch {
	case s.page == later.page:
		s.chosen, s.size = s.chosen|later.chosen, s.size+later.size
	case s.page == nil:
		*s = later
	case later.page != nil:
		return false
	}
	return true
}

// Len returns the number of events.
func (s Selection) Len() int { return bits.OnesCount64(s.chosen) }

// Size returns the bytes of the encoded events.
func (s Selection) Size() int { return s.size }

// Overhead returns about how many bytes it takes to keep the selection, besides those of its events.
func (s Selection) Overhead() int {
	if !s.single() {
		return selectionCost
	}
	return selectionCost + singleCost
}

// Share returns the bytes of the events that count against one reader: her part of a single event, and nothing of a [Log].
func (s Selection) Share() int {
	if !s.single() {
		return 0
	}
	return s.size / s.page.readers
}

func (s Selection) single() bool { return s.page != nil && s.page.readers > 0 }

// Pop takes the first event, of which there must be one.
func (s *Selection) Pop() *Event {
	first := &s.page.events[bits.TrailingZeros64(s.chosen)]
	s.chosen, s.size = s.chosen&(s.chosen-1), s.size-len(first.Encoded)
	return first
}

// All yields the events.
func (s Selection) All() iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		for rest := s.chosen; rest != 0; rest &= rest - 1 {
			if !yield(&s.page.events[bits.TrailingZeros64(rest)]) {
				return
			}
		}
	}
}
