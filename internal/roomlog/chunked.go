package roomlog

import "slices"

// A Raft leader sends no heartbeats while it writes a commit to its disk, and
// every room waits for each commit. So a large snapshot, or a large room that is
// copied forward, goes into a chunked write, a piece with each batch. The operation comes
// with the last piece, and refers to the chunked write. Until then the room goes on as if
// nothing had been asked, so a chunked write that is abandoned leaves nothing to undo.

// maxPiece is the most of a snapshot, or of a room that is copied forward, that one batch takes.
const maxPiece = 256 << 10

// chunkedWrite is the pieces that a table has, and the time of the batch with the first.
type chunkedWrite struct {
	bytes []byte
	time  int64
}

// add ignores the pieces of a chunked write that began before the table did.
func (s *chunkedWrite) add(offset uint64, piece []byte, time int64) {
	if offset == 0 {
		*s = chunkedWrite{time: time}
	}
	if s.takes(offset) {
		s.bytes = append(s.bytes, piece...)
	}
}

func (s *chunkedWrite) takes(offset uint64) bool {
	return offset == 0 || offset == uint64(len(s.bytes))
}

// payload returns an operation's last string, and the time of the oldest batch that holds
// any of it. If the chunked write lacks it, it is from before the horizon, and later operations drop it.
func (t *Table) payload(o *operation) (payload []byte, time int64, ok bool) {
	if o.kind&opChunked == 0 {
		return o.payload, t.header.Time, true
	}
	if o.from > o.to || o.to > uint64(len(t.chunkedWrite.bytes)) {
		return nil, t.header.Time, false
	}
	return t.chunkedWrite.bytes[o.from:o.to], t.chunkedWrite.time, true
}

// job waits for the chunked write. It is a Snapshot if it has a state, and otherwise a Rewrite.
type job struct {
	Writer
	position, keepFrom uint64
	state              []byte

	// sent is how much is in the chunked write.
	sent int
	// A Rewrite is of this room with this snapshot. Its records can then only grow.
	room         *Room
	snapshotTime int64
}

// enqueue keeps one waiting job for a room: the newest snapshot, if there is one.
func (d *PendingBatch) enqueue(j job) {
	switch i := slices.IndexFunc(d.jobs, func(old job) bool { return old.Room == j.Room && (old.sent == 0 || j.state == nil) }); {
	case i < 0:
		d.jobs = append(d.jobs, j)
	case j.state != nil:
		d.jobs[i] = j
	}
}

// copying reports whether a room's Rewrite has begun, and has yet to end.
func (d *PendingBatch) copying(room string) bool {
	return d.Chunking() && d.jobs[0].Room == room && d.jobs[0].state == nil && d.jobs[0].sent > 0
}

// Chunking reports whether ChunkedWrite has work.
func (d *PendingBatch) Chunking() bool { return len(d.jobs) > 0 }

// Survey returns the horizon: the batches from that time on are enough to build
// the table again, and what the chunked write will add to it. It also lists what
// holds the horizon before a cutoff, oldest first. Rewrite frees them. Call it before ChunkedWrite.
func (d *PendingBatch) Survey(cutoff int64) (horizon int64, stale []Stale) {
	horizon, stale = d.table.survey(cutoff)
	if d.table.chunkedWrite.bytes != nil && (d.Chunking() && d.jobs[0].sent > 0 || d.pieceInFlight()) {
		horizon = min(horizon, d.table.chunkedWrite.time)
	}
	return horizon, stale
}

func (d *PendingBatch) pieceInFlight() bool {
	return slices.ContainsFunc(d.inFlight, func(b sealedBatch) bool { return b.hasPiece })
}

// ChunkedWrite adds the next piece, if the table has the last one. Call it at most once in a batch, after Begin.
func (d *PendingBatch) ChunkedWrite() {
	if len(d.jobs) == 0 || d.pieceInFlight() {
		return
	}
	j := &d.jobs[0]
	if j.sent != len(d.table.chunkedWrite.bytes) {
		j.sent = 0 // A batch was abandoned.
	}
	advance := d.chunkedRewrite
	if j.state != nil {
		advance = d.chunkedSnapshot
	}
	if over := advance(j); over {
		d.jobs = slices.Delete(d.jobs, 0, 1)
	}
}

func (d *PendingBatch) chunkedSnapshot(j *job) (over bool) {
	h, keepFrom, err := d.checkSnapshot(j.Writer, j.position, len(j.state), j.keepFrom)
	if err != nil {
		return true // The room has moved on.
	}
	if !d.putPiece(j, j.state, nil) {
		return false
	}
	d.putSnapshot(j.Room, h, j.position, keepFrom, inChunkedWrite(0, len(j.state)))
	return true
}

func (d *PendingBatch) chunkedRewrite(j *job) (over bool) {
	room := d.table.rooms[j.Room]
	if room != nil && j.sent == 0 {
		j.room, j.snapshotTime = room, room.snapshotTime
	}
	if room == nil || room != j.room || room.snapshotTime != j.snapshotTime {
		return true // The next survey tells whether it is still stale.
	}
	return d.putPiece(j, room.snapshot, room.records) &&
		d.putRoom(room, inChunkedWrite(0, len(room.snapshot)), inChunkedWrite(len(room.snapshot), room.Size()))
}

// putPiece goes on with two strings, and reports whether that is all of them.
func (d *PendingBatch) putPiece(j *job, first, second []byte) bool {
	rest := first[min(j.sent, len(first)):]
	if len(rest) == 0 {
		rest = second[j.sent-len(first):]
	}
	piece := rest[:min(len(rest), d.pieceSize)]
	d.ops, d.format = appendString(appendNumbers(d.ops, opPiece, uint64(j.sent)), piece), chunkedFormat
	j.sent += len(piece)
	return j.sent == len(first)+len(second)
}

// content is an operation's last string: bytes, or a range of the chunked write.
type content struct {
	bytes    []byte
	chunked  bool
	from, to int
}

func inChunkedWrite(from, to int) content { return content{chunked: true, from: from, to: to} }

func (c content) size() int { return len(c.bytes) + c.to - c.from }

// kind returns the variant of an operation that carries this content.
func (c content) kind(plain uint64) uint64 {
	if !c.chunked {
		return plain
	}
	return plain | opChunked
}

func (c content) appendTo(b []byte) []byte {
	if !c.chunked {
		return appendString(b, c.bytes)
	}
	return appendNumbers(b, uint64(c.from), uint64(c.to))
}
