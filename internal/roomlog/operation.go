package roomlog

import "math"

// operation is one of a batch's operations, whose forms format.go lists. Its strings are parts of the batch.
type operation struct {
	kind uint64
	// name is the room's, or the key of a page.
	name   []byte
	end    uint64
	traits Traits

	count              uint64
	claim              []byte
	position, keepFrom uint64
	// payload is the last string, unless from and to give its place in the chunked write. A piece's offset is from.
	payload  []byte
	from, to uint64
	// copiedForward says that a deletion is followed at once by a copy of its room.
	copiedForward bool
}

// read sets only the fields that the next operation has.
func (o *operation) read(r *reader) error {
	o.kind = r.number()
	switch o.kind {
	case opPiece:
		o.from, o.payload = r.number(), r.bytes()
		return r.err
	case opPage:
		o.name, o.payload = r.bytes(), r.bytes()
		return r.err
	}
	o.name, o.end, o.traits = r.bytes(), r.number(), readTraits(r)
	if o.end > math.MaxInt64 {
		return errDamaged
	}
	switch o.kind {
	case opRecords, opRecords | opChunked:
		o.count = r.number()
	case opSnapshot, opSnapshot | opChunked:
		o.claim, o.position, o.keepFrom = r.bytes(), r.number(), r.number()
	case opClaim, opStandby:
	case opDelete:
		next := *r
		o.copiedForward = next.number()&^opChunked == opRecords && string(next.bytes()) == string(o.name)
		return r.err
	default:
		return errDamaged
	}
	if o.kind&opChunked != 0 {
		o.from, o.to = r.number(), r.number()
	} else {
		o.payload = r.bytes()
	}
	return r.err
}
