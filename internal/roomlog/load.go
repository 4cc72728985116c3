package roomlog

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/lanternwork/lantern/internal/prefetch"
)

// Applying a record mostly waits for memory, since each is for another room than the last. Rooms do not depend on each
// other, so a load divides them among several tables that work side by side, and joins those at the end. Each table takes
// a round of many batches room by room, so that a room is fetched from memory once for several records. See journal/store-load.md.

const (
	// A round has the bytes of this share of the rooms so far, and at least roundSize. It takes up to four times that in memory.
	roundShare = 8
	roundSize  = 8 << 20
	// readAhead is how many operations are on their way from memory.
	readAhead = 8
)

// Load returns what Apply would make of a new table, and the time of each batch, using some number of cores.
// next returns one batch after another, and then nil. Each must be good until the next call.
func Load(next func() ([]byte, error), cores int) (_ *Table, times []int64, _ error) {
	l := loader{whole: NewTable(), parts: make([]part, cores), seed: maphash.MakeSeed()}
	for i := range l.parts {
		l.parts[i].Table = NewTable()
	}
	var applying, reading round
	for {
		size := 0
		for _, p := range l.parts {
			size += p.size
		}
		var applied error
		var background sync.WaitGroup
		background.Go(func() { applied = l.apply(applying) })
		read := reading.fill(next, max(size/roundShare, roundSize))
		background.Wait()
		if applied != nil || read != nil {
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
	// gathered is the chunked write, whose bytes all parts share. A piece does not say which room it is for.
	gathered chunkedWrite
}

// part is the table of some of the rooms. The first also has the saved rooms.
type part struct {
	*Table
	// changed has those of the present round.
	changed []placedChange
	// sorted is space for its operations.
	sorted []placedOperation
}

// placedOperation is where an operation is in a round. All of one room's have the same group.
type placedOperation struct {
	offset       uint32
	batch, group uint16
}

const groups = 1 << 12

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
	// chunked says that some of them use the chunked write.
	chunked bool
	// pieces has the offsets of those that add to it, and gathered what it is after each.
	pieces   []uint32
	gathered []chunkedWrite
	// shares has each part's operations.
	shares [][]placedOperation
}

func (r *round) fill(next func() ([]byte, error), limit int) error {
	*r = (*r)[:0]
	for size := 0; size < limit && len(*r) <= math.MaxUint16; {
		batch, err := next()
		if batch == nil {
			return err
		}
		*r, size = slices.Grow(*r, 1)[:len(*r)+1], size+max(expandedSize(batch), minCompressed)
		last := &(*r)[len(*r)-1]
		last.stored = append(last.stored[:0], batch...)
	}
	return nil
}

func (l *loader) apply(batches round) error {
	err := l.onEachCore(func(core int) (err error) {
		for i := core; i < len(batches) && err == nil; i += len(l.parts) {
			err = l.divide(&batches[i], uint16(i))
		}
		return err
	})
	if err != nil {
		return err
	}
	for i := range batches {
		l.gather(&batches[i])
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
		clear(b.gathered)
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
func (l *loader) divide(b *loadedBatch, place uint16) error {
	expanded, err := expand(b.stored, &b.space)
	if err != nil {
		return err
	}
	r := &reader{data: expanded}
	if b.header, b.format, err = readHeader(r); err != nil {
		return err
	}
	b.operations, b.shares = expanded[r.at:], slices.Grow(b.shares[:0], len(l.parts))[:len(l.parts)]
	for i := range b.shares {
		b.shares[i] = b.shares[i][:0]
	}
	b.chunked, b.pieces = false, b.pieces[:0]
	for o := (operation{}); r.left() > 0; {
		offset := len(b.operations) - r.left()
		if err := o.read(r); err != nil {
			return err
		}
		b.chunked = b.chunked || o.kind == opPiece || o.kind&opChunked != 0
		hash, takers := maphash.Bytes(l.seed, o.name), b.shares
		switch o.kind {
		case opPage:
			takers = takers[:1]
		case opPiece:
			b.pieces = append(b.pieces, uint32(offset))
		default:
			takers = takers[uint32(hash>>32)%uint32(len(takers)):][:1]
		}
		for i := range takers {
			takers[i] = append(takers[i], placedOperation{uint32(offset), place, uint16(hash % groups)})
		}
	}
	return nil
}

// gather adds a batch's pieces to the chunked write.
func (l *loader) gather(b *loadedBatch) {
	b.gathered = b.gathered[:0]
	for _, offset := range b.pieces {
		var o operation
		_ = o.read(&reader{data: b.operations[offset:]}) // divide has read it before.
		l.gathered.add(o.from, o.payload, b.header.Time)
		b.gathered = append(b.gathered, l.gathered)
	}
}

func (p *part) applyShare(batches round, share int) error {
	p.changed = p.changed[:0]
	for rest := batches; len(rest) > 0; {
		run, order := rest.independent(), rest[0].shares[share]
		if run > 1 {
			order = p.sort(rest[:run], share)
		}
		p.begin(rest[0].header, rest[0].format)
		if err := p.applyInOrder(batches, order); err != nil {
			return err
		}
		rest = rest[run:]
	}
	return nil
}

// independent returns how many of the first batches may be applied room by room, or 1. Rooms share only the era and the chunked write.
func (r round) independent() int {
	for i := range r {
		if r[i].chunked || r[i].header.Era != r[0].header.Era {
			return max(i, 1)
		}
	}
	return len(r)
}

// sort is a counting sort by group, which keeps each room's operations in their order.
func (p *part) sort(batches round, share int) []placedOperation {
	var next [groups]int32
	for i := range batches {
		for _, at := range batches[i].shares[share] {
			next[at.group]++
		}
	}
	var total int32
	for group, count := range next {
		next[group], total = total, total+count
	}
	p.sorted = slices.Grow(p.sorted[:0], int(total))[:total]
	for i := range batches {
		for _, at := range batches[i].shares[share] {
			p.sorted[next[at.group]] = at
			next[at.group]++
		}
	}
	return p.sorted
}

func (p *part) applyInOrder(batches round, order []placedOperation) error {
	var o operation
	for i, at := range order {
		ahead := order[min(i+readAhead, len(order)-1)]
		soon := batches[ahead.batch].operations[ahead.offset:]
		prefetch.Slice(soon[:min(len(soon), 128)])

		b := &batches[at.batch]
		_ = o.read(&reader{data: b.operations[at.offset:]}) // divide has read it before.
		p.header.Time = b.header.Time
		if o.kind == opPiece {
			if p.chunkedWrite.takes(o.from) {
				p.chunkedWrite = b.gathered[slices.Index(b.pieces, at.offset)]
			}
			continue
		}
		change, err := p.apply(&o)
		if err != nil {
			return err
		}
		if change != nil {
			p.changed = append(p.changed, placedChange{change, int(at.batch), int(at.offset)})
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
		t.seconds.addAll(p.seconds)
	}
	return t
}
