package replica

import (
	"iter"
	"slices"
)

// feedIndex finds what a participant has missed without a look at every record. Most of a large
// room's log is other people's subscriptions, and after a takeover everybody resumes at once.
type feedIndex struct {
	// It covers the positions from first on, or none if that is 0.
	first uint64
	// public has the positions of events for everybody.
	public []uint64
	// lastPrivate has the newest other event of each participant who is in the room, or 0.
	lastPrivate map[uint32]uint64
}

// add takes the next position. If somebody left there, that is who.
func (x *feedIndex) add(position uint64, r *Record, left uint32) {
	if x.first == 0 {
		x.first, x.lastPrivate = position, map[uint32]uint64{}
	}
	switch {
	case r.Everybody:
		x.public = append(x.public, position)
	case r.Shown:
		x.lastPrivate[r.Actor] = position
		if r.Other != 0 {
			x.lastPrivate[r.Other] = position
		}
		for _, id := range r.Also {
			x.lastPrivate[id] = position //mutant:index-recipients
		}
	}
	delete(x.lastPrivate, left)
}

func (x *feedIndex) dropThrough(position uint64) {
	i, _ := slices.BinarySearch(x.public, position+1)
	x.public = x.public[i:]
	if x.first != 0 {
		// The dropped records may be fetched again.
		x.first = max(x.first, position+1) //mutant:unindex-dropped
	}
}

// candidates yields, in order, at least the positions after one and through another
// that a participant sees. With every, it skips none.
func (x *feedIndex) candidates(id uint32, every bool, after, through uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		unsure := through
		if !every && x.first != 0 {
			unsure = min(max(x.lastPrivate[id], //mutant:last-private
				x.first-1), through)
		}
		for ; after < unsure; after++ {
			if !yield(after + 1) {
				return
			}
		}
		i, _ := slices.BinarySearch(x.public, after+1)
		for _, position := range x.public[i:] {
			if position > through || !yield(position) {
				return
			}
		}
	}
}
