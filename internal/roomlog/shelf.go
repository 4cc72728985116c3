package roomlog

import (
	"hash/maphash"
	"slices"
)

// A change goes to any of tens of thousands of rooms, so finding its room misses
// the processor's cache five times, each waiting on the last. That was most of
// what a change cost. A shelf finds most rooms in a way that lets the misses of many
// changes overlap.

var seed = maphash.MakeSeed()

// Key is a hash of a room's name, for Table.Warm.
type Key uint32

// KeyOf may be called from any goroutine.
func KeyOf(room string) Key { return Key(maphash.String(seed, room)) }

// shelf has one place for each of some keys, and the room that last had a write there.
type shelf []*Room

func (s shelf) place(key Key) **Room { return &s[int(key)&(len(s)-1)] }

// find returns a room, or nil.
func (t *Table) find(name string) *Room {
	if room := *t.shelf.place(KeyOf(name)); room != nil && room.Name == name {
		return room
	}
	return t.rooms[name]
}

// shelve puts a room, or nil, in the place for a name.
func (t *Table) shelve(name string, room *Room) {
	// Over four places for each room keep nine in ten of them there.
	if len(t.shelf) < 4*len(t.rooms) {
		t.shelf = make(shelf, 2*len(t.shelf))
	}
	*t.shelf.place(KeyOf(name)) = room
}

// Warm fetches rooms into the processor's cache, for writes that are about to be
// checked or applied. It changes nothing that can be seen.
func (t *Table) Warm(keys []Key) {
	var space [64]*Room
	for some := range slices.Chunk(keys, len(space)) {
		rooms := space[:0]
		for _, key := range some {
			if room := *t.shelf.place(key); room != nil {
				rooms = append(rooms, room)
			}
		}
		for _, room := range rooms {
			t.warmed += len(room.Name) + len(room.snapshot) + len(room.marks)
		}
		for _, room := range rooms {
			if n := len(room.records); n > 0 && room.Name != "" {
				t.warmed += int(room.Name[0] + room.records[n-1])
			}
		}
	}
}
