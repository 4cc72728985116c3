package roomlog

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
)

// Applying a record mostly waits for memory, since each is for another room than the last. Rooms do not depend on each
// other, so a load divides them among several tables that work side by side, and joins those at the end. See journal/store-load.md.

// roundSize is how many bytes of stored batches are applied together.
const roundSize = 4 << 20

// Load returns what Apply would make of a new table, and the time of each batch, using some number of cores.
// next returns one batch after another, and then nil. Each must be good until the next call.
func Load(next func() ([]byte, error), cores int) (_ *Table, times []int64, _ error) {
	l := loader{whole: NewTable(), parts: make([]part, cores), seed: maphash.MakeSeed()}
	for i := range l.parts {
		l.parts[i].Table = NewTable()
	}
	var applying, reading round
	for {
		var applied error
		var background sync.WaitGroup
		background.Go(func() { applied = l.apply(applying) })
		read := reading.fill(next)
		if background.Wait(); applied != nil || read != nil {
			return nil, nil, cmp.Or(applied, read)
		}
		if len(reading) == 0 {
			return l.join(), l.times, nil
		}
		applying, reading = reading, applying
	}
}

type loader struct {
	// whole has only the header and the changes of owner, until the parts are joined into it.
	whole *Table
	times []int64
	parts []part
	seed  maphash.Seed
}

// part is the table of some of the rooms. The first also has the saved rooms.
type part struct {
	*Table
	// changed has those of the present round.
	changed []placedChange
}

// placedChange is a change with its batch's place in the round, and its operation's in that batch.
type placedChange struct {
	*Change
	batch, offset int
}

// round is a run of batches. Each keeps its space for the next round.
type round []loadedBatch

type loadedBatch struct {
	stored, space []byte
	header        Header
	format        uint64
	operations    []byte
	// offsets has the places of each part's operations.
	offsets [][]int
}

func (r *round) fill(next func() ([]byte, error)) error {
	*r = (*r)[:0]
	for size := 0; size < roundSize; {
		batch, err := next()
		if batch == nil {
			return err
		}
		*r, size = slices.Grow(*r, 1)[:len(*r)+1], size+max(len(batch), minCompressed)
		last := &(*r)[len(*r)-1]
		last.stored = append(last.stored[:0], batch...)
	}
	return nil
}

func (l *loader) apply(batches round) error {
	err := l.onEachCore(func(core int) (err error) {
		for i := core; i < len(batches) && err == nil; i += len(l.parts) {
			err = l.divide(&batches[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := l.onEachCore(func(core int) error { return l.parts[core].applyShare(batches, core) }); err != nil {
		return err
	}
	var changed []placedChange
	for _, p := range l.parts {
		changed = append(changed, p.changed...)
	}
	slices.SortFunc(changed, func(a, b placedChange) int { return cmp.Or(a.batch-b.batch, a.offset-b.offset) })
	for i, b := range batches {
		l.whole.begin(b.header, b.format)
		for l.times = append(l.times, b.header.Time); len(changed) > 0 && changed[0].batch == i; changed = changed[1:] {
			l.whole.changes.note(changed[0].Change)
		}
	}
	return nil
}

func (l *loader) onEachCore(work func(core int) error) error {
	failures := make([]error, len(l.parts))
	var working sync.WaitGroup
	for core := range l.parts {
		working.Go(func() { failures[core] = work(core) })
	}
	working.Wait()
	return cmp.Or(failures...)
}

// divide expands a batch, and finds each part's operations in it.
func (l *loader) divide(b *loadedBatch) error {
	expanded, err := expand(b.stored, &b.space)
	if err != nil {
		return err
	}
	r := &reader{rest: expanded}
	if b.header, b.format, err = readHeader(r); err != nil {
		return err
	}
	b.operations, b.offsets = r.rest, slices.Grow(b.offsets[:0], len(l.parts))[:len(l.parts)]
	for i := range b.offsets {
		b.offsets[i] = b.offsets[i][:0]
	}
	for o := (operation{}); len(r.rest) > 0; {
		offset, takers := len(b.operations)-len(r.rest), b.offsets
		switch err := o.read(r); {
		case err != nil:
			return err
		case o.kind == opPage:
			takers = takers[:1]
		case o.kind != opPiece: // A piece does not say which room it is for.
			takers = takers[maphash.Bytes(l.seed, o.name)%uint64(len(takers)):][:1]
		}
		for i := range takers {
			takers[i] = append(takers[i], offset)
		}
	}
	return nil
}

func (p *part) applyShare(batches round, share int) error {
	p.changed = p.changed[:0]
	var o operation
	for i, b := range batches {
		p.begin(b.header, b.format)
		for _, offset := range b.offsets[share] {
			_ = o.read(&reader{rest: b.operations[offset:]}) // divide has read it before.
			change, err := p.apply(&o)
			if err != nil {
				return err
			}
			if change != nil {
				p.changed = append(p.changed, placedChange{change, i, offset})
			}
		}
	}
	return nil
}

func (l *loader) join() *Table {
	t := l.whole
	t.saved, t.chunkedWrite = l.parts[0].saved, l.parts[0].chunkedWrite
	for _, p := range l.parts {
		if len(p.chunkedWrite.bytes) == 0 { // Only its room's part knows that it has been used.
			t.chunkedWrite = p.chunkedWrite
		}
		t.size, t.memory = t.size+p.size, t.memory+p.memory
		maps.Copy(t.rooms, p.rooms)
		t.owners.addAll(p.owners)
		t.standbys.addAll(p.standbys)
	}
	return t
}
