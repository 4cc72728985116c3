package roomlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A batch is a Header followed by operations. Numbers are unsigned varints,
// and strings are a length and bytes. Operations are facts that a PendingBatch has
// checked, and each names the position that it follows, so a replay may start
// at any batch.
const (
	plainFormat = 1
	// chunkedFormat marks the batches that use the chunked write.
	chunkedFormat = 2
	// newEraFormat marks a batch that takes rooms into a new era. In the other formats a new era drops them.
	newEraFormat = 3
	// compressedFormat is followed by an S2 block, which holds a batch in one of the others.
	compressedFormat = 4
	// versionedFormat is followed by the cluster version, the seal and the list of shards, and then by a batch in one of the first three
	// formats. Every batch is written in it.
	versionedFormat = 5
)

// Every operation starts with its kind, the room, the room's last position
// before it, and the room's Traits.
const (
	opRecords  = 1 // count, records
	opClaim    = 2 // claim
	opSnapshot = 3 // newest claim, position, keep-from, state
	opDelete   = 4
	opStandby  = 7 // worker and any second standby, or nothing

	// opChunked, added to opRecords or opSnapshot, replaces the last string with its start and end in the chunked write.
	opChunked = 8
)

// opPiece belongs to no room. It has an offset in the chunked write, and the bytes that go there.
const opPiece = 5

// opPage belongs to no room either. It has the key of a page of saved rooms, and all of that page.
const opPage = 6

// endedBit is Traits.Ended. It lies above the 32 bits of Participants.
const endedBit = 1 << 32

func (t Traits) appendTo(b []byte) []byte {
	participants := uint64(t.Participants)
	if t.Ended {
		participants |= endedBit
	}
	return appendNumbers(b, participants, uint64(t.Version), uint64(t.Expected))
}

func readTraits(r *reader) Traits {
	participants := r.number()
	return Traits{Participants: uint32(participants), Ended: participants&endedBit != 0, Version: uint32(r.number()), Expected: uint32(r.number())}
}

var errDamaged = errors.New("the stored log is damaged")

// Header is the state of a shard as a whole. Every batch repeats it, so that
// the newest batch alone is enough to know it.
type Header struct {
	// version is the committed cluster version, or 0 if the batch was read from before there was one.
	version uint32
	Era     uint32
	// Time is the shard's clock in microseconds. It rises with every batch.
	Time int64
	// Floor is the epoch above which new rooms start. It rises when a room is deleted, and in each new lineage.
	Floor uint64
	// Founded says that the era began on empty disks.
	Founded bool
	// Shard is the shard's position among Shards. Both are 0 until that is known, while it is pending, and once it has been taken out of the list.
	Shard, Shards uint32
	// ListVersion is that of the list of shards, or 0 if the shard has none. The list itself is kept encoded.
	ListVersion uint64
	list        string
	// Seal is set while a new series of lists is begun, when the shard makes no rooms. It names the attempt.
	Seal uint64
	// Draining lists the workers that an operator is draining.
	Draining []Drain
	// Refused is when a room last could not be made. A batch has it for refusalMemory, and otherwise 0.
	Refused int64
	// NoticeOwed says that the app must be told to read its rooms again. It is set from the start of a lineage until workers have had time to do that.
	NoticeOwed bool
	// RollCallOwed is set from the start of a lineage until its leader has heard what the workers run.
	RollCallOwed bool
	// KeptGeneration is meanwhile that of the log which last served. A server that knows only an earlier one has missed a roll call already.
	KeptGeneration uint32
	// Reserve is empty before version.Reserve.
	Reserve Reserve
	// Silent has the owners that were not known to run at Time. It is stored from version.RunningTotals on.
	Silent []LastRan
	// EraBegan and GenerationBegan are the Time of each one's first batch. They are stored from version.RestoreDates on, and are 0 for earlier ones.
	EraBegan, GenerationBegan int64
}

// Drain is an operator's drain of a worker.
type Drain struct {
	ID uint64
	// Name is a hash of the worker's name, or 0 if that is not known.
	Name uint64
}

// Version returns the cluster version that the shard has committed.
func (h Header) Version() uint32 { return max(h.version, version.Previous) }

// Upgraded reports whether the shard has committed this build's version. A feature compares
// Version with the version that brought it instead.
func (h Header) Upgraded() bool { return h.Version() >= version.Current }

// Upgrade commits the shard to this build's version, for good.
func (h *Header) Upgrade() { h.version = version.Current }

// Generation returns the upper half of the epoch at which new rooms start. It rises with each lineage.
func (h Header) Generation() uint32 { return uint32(h.Floor >> generationShift) }

// Place returns the shard's place among the cluster's shards, which is zero if it has none.
func (h Header) Place() shardlist.Place { return shardlist.Place{Shard: h.Shard, Shards: h.Shards} }

// Layout returns how the names are divided among the shards.
func (h Header) Layout() shardlist.Layout {
	if h.ListVersion == 0 {
		return shardlist.Even(int(h.Shards))
	}
	return shardlist.LayoutOf(h.List())
}

// List returns the list of shards, or nil.
func (h Header) List() *logpb.ShardList {
	list := &logpb.ShardList{}
	if h.ListVersion == 0 || proto.Unmarshal([]byte(h.list), list) != nil {
		return nil
	}
	return list
}

// SetList replaces the list of shards.
func (h *Header) SetList(list *logpb.ShardList) {
	h.ListVersion, h.list = list.GetVersion(), string(encode(list))
}

// Header.NoticeOwed is a 1 in the bits above a refusal's age. Earlier builds wrote other values there too.
const noticeShift = 60

// While a roll call is owed, 1 plus KeptGeneration lies above the 32 bits of Shard.
const rollCallShift = 32

// refusalMemory is in microseconds. The age of a refusal lies above the 32 bits of Shards.
const refusalMemory, refusalShift = 60_000_000, 32

func (h *Header) appendTo(b []byte, format uint64) []byte {
	b = appendString(appendNumbers(b, versionedFormat, uint64(h.Version()), flag(h.Founded), h.Seal, h.ListVersion), h.list)
	shards := flag(h.NoticeOwed)<<noticeShift | uint64(h.Shards)
	if age := h.Time - h.Refused; h.Refused != 0 && age < refusalMemory {
		shards |= uint64(age+1) << refusalShift
	}
	shard := flag(h.RollCallOwed)*(1+uint64(h.KeptGeneration))<<rollCallShift | uint64(h.Shard)
	b = appendNumbers(b, format, uint64(h.Era), uint64(h.Time), h.Floor, shard, shards, uint64(len(h.Draining)))
	for _, drain := range h.Draining {
		b = appendNumbers(b, drain.ID, drain.Name)
	}
	b = h.Reserve.appendTo(b, h.Time)
	if h.Version() >= version.RunningTotals {
		b = appendLastRan(b, h.Silent)
	}
	if h.Version() >= version.RestoreDates {
		b = appendNumbers(b, uint64(h.EraBegan), uint64(h.GenerationBegan))
	}
	return b
}

func readHeader(r *reader) (_ Header, format uint64, _ error) {
	var h Header
	format = r.number()
	if format == versionedFormat {
		committed := r.number()
		if committed > version.Current {
			return Header{}, 0, fmt.Errorf("the stored log has cluster version %d, and this build reads only up to version %d: run the newer build", committed, version.Current)
		}
		h.version, h.Founded, h.Seal, h.ListVersion, h.list = uint32(committed), r.number() != 0, r.number(), r.number(), string(r.bytes())
		format = r.number()
	}
	if format < plainFormat || format > newEraFormat {
		return Header{}, 0, fmt.Errorf("the stored log has format %d, and this build reads only up to format %d", format, versionedFormat)
	}
	// Earlier builds kept something in the upper halves of the era and the shard, which is no longer needed.
	era, time, floor, shard, shards := r.number(), r.number(), r.number(), r.number(), r.number()
	h.Era, h.Time, h.Floor, h.Shard = uint32(era), int64(time), floor, uint32(shard)
	h.NoticeOwed, shards = shards>>noticeShift == 1, shards&(1<<noticeShift-1)
	h.Shards = uint32(shards)
	if owed := uint32(shard >> rollCallShift); owed != 0 && h.version != 0 {
		h.RollCallOwed, h.KeptGeneration = true, owed-1
	}
	if shards>>refusalShift != 0 {
		h.Refused = h.Time + 1 - int64(shards>>refusalShift)
	}
	for n := r.number(); n > 0 && r.err == nil; n-- {
		drain := Drain{ID: r.number()}
		if h.version != 0 {
			drain.Name = r.number()
		}
		h.Draining = append(h.Draining, drain)
	}
	if h.version >= version.Reserve {
		h.Reserve = readReserve(r, h.Time)
	}
	if h.version >= version.RunningTotals {
		h.Silent = readLastRan(r)
	}
	if h.version >= version.RestoreDates {
		h.EraBegan, h.GenerationBegan = int64(r.number()), int64(r.number())
	}
	return h, format, r.err
}

func flag(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendString[S string | []byte](b []byte, s S) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// reader takes a batch apart. After its first error it returns zeros.
type reader struct {
	data []byte
	// at is an index, since moving a slice on would cost a write barrier for each number.
	at  int
	err error
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.data[r.at:])
	if size <= 0 {
		r.fail()
		return 0
	}
	r.at += size
	return n
}

// bytes returns a part of the batch, not a copy.
func (r *reader) bytes() []byte {
	size := r.number()
	if size > uint64(r.left()) {
		r.fail()
		return nil
	}
	r.at += int(size)
	return r.data[r.at-int(size) : r.at]
}

func (r *reader) left() int { return len(r.data) - r.at }

func (r *reader) fail() { r.at, r.err = len(r.data), errDamaged }
