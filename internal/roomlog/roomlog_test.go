package roomlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// shard commits batches a second apart, and remembers the batches.
type shard struct {
	*testing.T
	*PendingBatch
	table     *Table
	batches   [][]byte
	times     []int64
	horizon   int64
	unapplied [][]byte
}

func newShard(t *testing.T) *shard {
	s := &shard{T: t, table: NewTable()}
	s.PendingBatch = NewPendingBatch(s.table)
	s.apply(FirstFence(s.table, 1, 1, 0, shardlist.Place{}, version.Current))
	return s
}

func (s *shard) apply(batch []byte) {
	s.Helper()
	if err := s.table.Apply(batch); err != nil {
		s.Fatal(err)
	}
	s.batches, s.times = append(s.batches, batch), append(s.times, s.table.Header().Time)
	s.Begin(s.table.Header().Time + 1_000_000)
}

func (s *shard) commit() { s.commitBehind(0) }

// commitBehind ends the batch, and applies all but the newest few.
func (s *shard) commitBehind(left int) {
	s.Helper()
	s.unapplied = append(s.unapplied, s.Batch())
	time := s.Header.Time
	for ; len(s.unapplied) > left; s.unapplied = s.unapplied[1:] {
		s.apply(s.unapplied[0])
	}
	s.Begin(time + 1_000_000)
}

// settle commits until nothing waits for the chunked write, and returns the largest batch's size.
func (s *shard) settle() (largest int) {
	for s.commit(); s.Chunking(); s.commit() {
		s.ChunkedWrite()
		largest = max(largest, s.Size())
	}
	return largest
}

func (s *shard) claim(room string, worker uint64) Writer {
	return Writer{room, s.Claim(room, &logpb.Worker{Id: worker}, logpb.Claim_CAUSE_FAILED).GetEpoch(), worker}
}

func (s *shard) add(w Writer, position uint64, entries ...string) error {
	var encoded [][]byte
	for _, entry := range entries {
		encoded = append(encoded, []byte(entry))
	}
	_, err := s.Append(w, position, encoded, Traits{Participants: 2, Version: 1})
	return err
}

func (s *shard) expect(got, want error) {
	s.Helper()
	if !errors.Is(got, want) {
		s.Fatalf("got %v, want %v", got, want)
	}
}

// sent returns a log as its receiver sees it.
func sent(t *testing.T, log *logpb.Log) *logpb.Log {
	t.Helper()
	encoded, err := proto.Marshal(log)
	received := &logpb.Log{}
	if err = errors.Join(err, proto.Unmarshal(encoded, received)); err != nil {
		t.Fatal(err)
	}
	return received
}

func (s *shard) expectLog(log *logpb.Log, want string) {
	s.Helper()
	log = sent(s.T, log)
	got := fmt.Sprintf("%s@%d from %d:", log.GetSnapshot(), log.GetSnapshotPosition(), log.GetFirst())
	for _, record := range log.GetRecords() {
		if claim := record.GetClaim(); claim != nil {
			got += fmt.Sprint(" claim", claim.GetOwner().GetId())
		} else {
			got += " " + string(record.GetEntry())
		}
	}
	if got != want {
		s.Fatalf("the log is %q, want %q", got, want)
	}
}

func TestAppendsAreOrderedAndRepeatable(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, "a", "b"), nil)
	s.expect(s.add(w, 5, "hole"), ErrPosition)
	s.expect(s.add(w, 0, "nowhere"), ErrPosition)
	s.commit()
	s.expect(s.add(w, 2, "a"), nil)
	s.expect(s.add(w, 3, "b", "c"), nil)
	s.commit()
	s.expectLog(s.table.Room("r").Log(0, true), "@0 from 1: claim7 a b c")
}

func TestClaimFencesEveryWriteEvenInItsOwnBatch(t *testing.T) {
	s := newShard(t)
	old := s.claim("r", 7)
	s.commit()
	s.expect(s.add(old, 2, "before"), nil)
	next := s.claim("r", 8)
	for _, w := range []Writer{old, {"r", next.Epoch, 7}, {"r", old.Epoch, 8}, {"other", next.Epoch, 8}} {
		s.expect(s.add(w, 4, "after"), ErrFenced)
		s.expect(s.Snapshot(w, 1, nil, 1), ErrFenced)
		s.expect(s.Delete(w), ErrFenced)
	}
	s.commit()
	room := s.table.Room("r")
	s.expectLog(room.Log(0, true), "@0 from 1: claim7 before claim8")
	if next.Epoch != old.Epoch+1 || room.Claim.GetPrevious().GetId() != 7 || !slices.Equal(slices.Collect(s.table.Owners()), []uint64{8}) {
		t.Errorf("after epoch %d came %v", old.Epoch, room.Claim)
	}
}

func TestAbandonedPendingBatchLeavesNoTrace(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.commit()
	s.claim("r", 8)
	s.Begin(0)
	s.expect(s.add(w, 2, "a"), nil)
	s.commit()
	s.expectLog(s.table.Room("r").Log(0, true), "@0 from 1: claim7 a")
	if !slices.IsSorted(s.times) {
		t.Errorf("the clock ran backward: %v", s.times)
	}
}

func TestSnapshotKeepsWhatItDoesNotCover(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, "a", "b", "c", "d"), nil)
	s.expect(s.Snapshot(w, 6, nil, 1), ErrPosition)
	s.expect(s.Snapshot(w, 4, []byte("S"), 3), nil)
	s.expect(s.Snapshot(w, 3, []byte("older"), 3), ErrPosition)
	s.commit()
	room := s.table.Room("r")
	s.expectLog(room.Log(0, true), "S@4 from 3: b c d")
	s.expectLog(room.Log(99, true), "S@4 from 5: d")
	s.expectLog(room.Log(99, false), "@0 from 6:")
	s.expect(s.Snapshot(w, 4, []byte("T"), 99), nil)
	s.commit()
	s.expectLog(room.Log(0, true), "T@4 from 5: d")
}

func TestEpochsNeverRepeat(t *testing.T) {
	s := newShard(t)
	s.claim("r", 7)
	last := s.claim("r", 8)
	s.expect(s.Delete(last), nil)
	again := s.claim("r", 7)
	s.commit()
	s.expectLog(s.table.Room("r").Log(0, true), "@0 from 1: claim7")

	s.apply(Fence(s.table, 2, 0))
	s.expectLog(s.table.Room("r").Log(0, true), "@0 from 1: claim7 claim7")
	if kept := s.table.Room("r"); kept.Claim.GetEpoch() != 2<<generationShift+1 || kept.Claim.GetPreviousEpoch() != again.Epoch {
		t.Errorf("the room went into the new era as %v, in version %d", kept.Claim, kept.Version)
	}
	s.expect(s.add(again, 3, "late"), ErrFenced)
	if later := s.claim("r", 7); again.Epoch <= last.Epoch || later.Epoch <= again.Epoch {
		t.Errorf("epochs went %d, %d, %d", last.Epoch, again.Epoch, later.Epoch)
	}
}

// Disks hold batches like this, in which a new era was the end of every room.
func TestStoredEraOfFormatOneDropsTheRooms(t *testing.T) {
	s := newShard(t)
	s.claim("r", 7)
	s.commit()
	s.apply([]byte("\x01\x02\xc1\x96\xb1\x02\x80\x80\x80\x80\x20\x00\x00\x00"))
	if s.table.Len() != 0 || s.table.Size() != 0 {
		t.Error("a room outlived its era")
	}
}

func TestChangesAreKeptByRevision(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.commit()
	created := s.table.Revision()
	s.Rewrite("r")
	s.expect(s.add(w, 2, "a"), nil)
	s.commit()
	if s.table.Revision() != created {
		t.Error("a room that was copied forward counts as changed")
	}
	s.expect(s.Delete(w), nil)
	again := s.claim("r", 8)
	s.commit()
	now := s.table.Revision()
	if got, ok := s.table.ChangesAfter(created); !ok || !slices.Equal(got, []Change{{now, "r", w.Epoch, 0}, {now, "r", again.Epoch, 8}}) {
		t.Errorf("the changes are %v", got)
	}
	for _, foreign := range []uint64{created + 1, now + 1} {
		if _, ok := s.table.ChangesAfter(foreign); ok {
			t.Errorf("revision %d is of another log", foreign)
		}
	}
	for i := range 2 * keptChanges {
		s.claim(fmt.Sprint(i), 7)
	}
	s.commit()
	if got, ok := s.table.ChangesAfter(now); !ok || len(got) != 2*keptChanges {
		t.Errorf("the last batch has %d changes", len(got))
	}
	s.commit()
	_, old := s.table.ChangesAfter(now)
	if _, current := s.table.ChangesAfter(s.table.Revision()); old || !current || len(s.table.changes.recent) > keptChanges {
		t.Errorf("%d changes are kept", len(s.table.changes.recent))
	}
}

func TestBatchesInFlightCountAndABusyRoomShrinksWithItsSnapshot(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	third := strings.Repeat("x", hardLimit/3)
	s.expect(s.add(w, 2, third), nil)
	s.commitBehind(2)
	s.expect(s.add(w, 3, third), nil)
	s.commitBehind(2)
	s.expect(s.add(w, 4, third), ErrTooLarge)
	s.expect(s.Snapshot(w, 3, nil, 4), nil)
	for position := uint64(4); position < 8; position++ {
		s.expect(s.add(w, position, "x"), nil)
		s.commitBehind(2)
	}
	s.expect(s.add(w, 8, third, third), nil)
}

func TestRoomIsCopiedForwardOnlyWithNothingInFlight(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.commit()
	s.expect(s.add(w, 2, "a"), nil)
	s.commitBehind(1)
	if s.Rewrite("r") || !s.Blocked() {
		t.Error("the copy would lack a record")
	}
	s.commit()
	if !s.Rewrite("r") || s.Blocked() {
		t.Error("it was not copied")
	}
	s.commit()
	s.expectLog(s.table.Room("r").Log(0, true), "@0 from 1: claim7 a")
}

func TestRoomSizeIsBounded(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	third := strings.Repeat("x", MaxRoomSize/3)
	s.expect(s.add(w, 2, third, third), nil)
	s.expect(s.add(w, 4, third, third), ErrTooLarge)
	s.expect(s.Snapshot(w, 3, []byte(third), 1), nil)
	s.settle()
	s.expect(s.add(w, 4, third, third), nil)
}

// Its owner snapshots only what has committed, so a full log must take a little more.
func TestFullLogTakesWhatItsOwnerNeedsToTrimIt(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, strings.Repeat("x", MaxRoomSize-100)), nil)
	s.commit()
	s.expect(s.add(w, 3, strings.Repeat("x", 1<<20)), nil)
	state := make([]byte, MaxRoomSize*2/3)
	s.expect(s.Snapshot(w, 3, state, 1), nil)
	s.expect(s.add(w, 4, "meanwhile"), nil)
	s.settle()
	if s.table.Size() > len(state)+100 {
		t.Errorf("the room takes %d bytes", s.table.Size())
	}
}

func TestExcerptOutlivesChanges(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, "a", "b", "c", "d"), nil)
	s.expect(s.Snapshot(w, 2, []byte("S"), 1), nil)
	s.commit()
	whole, records := s.table.Room("r").Excerpt(3, true), s.table.Room("r").Excerpt(2, false)
	s.expect(s.add(w, 6, "e"), nil)
	s.expect(s.Snapshot(w, 5, []byte("T"), 6), nil)
	s.expect(s.add(w, 7, "f"), nil)
	s.commit()
	s.expectLog(whole.Log(), "S@2 from 3: b c d")
	s.expectLog(records.Log(), "@0 from 2: a b c d")
}

// A room over the limit could not be sent to its next owner.
func TestSnapshotThatCoversLittleCannotOverfillARoom(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	most := strings.Repeat("x", MaxRoomSize*9/10)
	s.expect(s.add(w, 2, most), nil)
	s.commit()
	state := make([]byte, MaxRoomSize/2)
	s.expect(s.Snapshot(w, 1, state, 1), ErrTooLarge)
	s.expect(s.Snapshot(w, 2, state, 1), nil)
	s.settle()
	if s.table.Size() != len(state) {
		t.Errorf("the room takes %d bytes", s.table.Size())
	}
}

// Whatever happens, a node that starts from the horizon must end up with the same rooms.
func TestReplayFromTheHorizon(t *testing.T) {
	for seed := range uint64(80) {
		s, random := newShard(t), rand.New(rand.NewPCG(seed, 0))
		// Pieces go one at a time, so they are larger where more batches are in flight.
		inFlight := int(seed / 2 % 4)
		s.pieceSize = []int{maxPiece, 100 + 40*inFlight}[seed%2]
		writers := map[string]Writer{}
		for range 150 {
			if random.IntN(4) == 0 {
				_, stale := s.Survey(s.Header.Time - 20_000_000)
				for _, old := range stale {
					s.Rewrite(old.Name)
				}
			}
			for range random.IntN(2) {
				s.act(random, writers)
			}
			s.ChunkedWrite()
			for range random.IntN(5) {
				s.act(random, writers)
			}
			left := random.IntN(1 + inFlight)
			if s.Blocked() {
				left = 0
			}
			s.commitBehind(left)
			if random.IntN(50) == 0 {
				s.commit()
				s.apply(Fence(s.table, s.Header.Era+1, s.Header.Time))
				for name, w := range writers {
					writers[name] = Writer{name, s.Header.Floor + 1, w.Worker}
				}
			}
			s.checkReplay(random)
		}
		if horizon, _ := s.Survey(0); horizon < s.times[len(s.times)/2] {
			t.Errorf("seed %d: the horizon is stuck at %d", seed, horizon)
		}
	}
}

func (s *shard) act(random *rand.Rand, writers map[string]Writer) {
	name := fmt.Sprint(random.IntN(1 + random.IntN(12))) // Some rooms are mostly idle.
	w, exists := writers[name]
	h := s.head(name)
	switch n := random.IntN(20); {
	case !exists || n == 0:
		writers[name] = s.claim(name, 1+random.Uint64N(3))
	case n == 1:
		s.expect(s.Delete(w), nil)
		delete(writers, name)
	case n == 2:
		s.Expect(name, random.Uint32())
		s.SetStandbys(name, Standbys{})
	case n < 7:
		position := h.snapshotPosition + random.Uint64N(h.end-h.snapshotPosition+1)
		s.expect(s.Snapshot(w, position, fmt.Appendf(nil, "%*d", random.IntN(2)*random.IntN(300), position), random.Uint64N(h.end+2)), nil)
	default:
		s.expect(s.add(w, h.end+1, fmt.Sprint(random.Uint32()), ""), nil)
		if n < 10 {
			s.SetStandbys(name, Standbys{&logpb.Worker{Id: uint64(n)}, &logpb.StandbyDetails{Second: &logpb.Worker{Id: uint64(n - 5)}}})
		}
	}
}

func (s *shard) checkReplay(random *rand.Rand) {
	horizon, _ := s.Survey(0)
	if horizon < s.horizon {
		s.Fatal("the horizon went back, to batches that may be gone")
	}
	s.horizon = horizon
	first, _ := slices.BinarySearch(s.times, horizon)
	replayed := NewTable()
	batches := s.batches[max(first-random.IntN(3), 0):]
	for _, batch := range batches {
		if err := replayed.Apply(batch); err != nil {
			s.Fatal(err)
		}
	}
	s.checkLoad(batches, 1+len(batches)%4, replayed)
	if replayed.Len() != s.table.Len() || replayed.Size() != s.table.Size() || replayed.Header().Floor != s.table.Header().Floor {
		s.Fatalf("replayed %d rooms of %d bytes, not %d of %d", replayed.Len(), replayed.Size(), s.table.Len(), s.table.Size())
	}
	// Any revision that both know has the same changes after it.
	for _, at := range s.times {
		got, known := replayed.ChangesAfter(uint64(at))
		if want, alsoKnown := s.table.ChangesAfter(uint64(at)); known && alsoKnown && !slices.Equal(got, want) {
			s.Fatalf("replayed the changes %v, not %v", got, want)
		}
	}
	for id := range uint64(10) {
		if got, want := replayed.StandbyRoomsOf(id), s.table.StandbyRoomsOf(id); !slices.Equal(got, want) {
			s.Fatalf("worker %d stands by for %v, not %v", id, got, want)
		}
		if got, want := replayed.SecondRoomsOf(id), s.table.SecondRoomsOf(id); !slices.Equal(got, want) {
			s.Fatalf("worker %d is the second standby of %v, not %v", id, got, want)
		}
	}
	for want := range s.table.Rooms() {
		got := replayed.Room(want.Name)
		if got.Traits != want.Traits || got.IDs() != want.IDs() || !proto.Equal(sent(s.T, got.Log(0, true)), sent(s.T, want.Log(0, true))) {
			s.Fatalf("replayed %+v, not %+v", got, want)
		}
	}
}

func TestLargeRoomGoesInPiecesWhileItChanges(t *testing.T) {
	s := newShard(t)
	s.pieceSize = 4
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, "a", "b"), nil)
	s.expect(s.Snapshot(w, 2, []byte("replaced"), 2), nil)
	s.expect(s.Snapshot(w, 3, []byte("0123456789"), 3), nil)
	s.ChunkedWrite()
	s.expect(s.add(w, 4, "c"), nil)
	s.commit()
	s.expectLog(s.table.Room("r").Log(0, true), "@0 from 1: claim7 a b c")
	s.ChunkedWrite()
	s.Begin(0) // That piece is abandoned.
	s.settle()
	s.expectLog(s.table.Room("r").Log(0, true), "0123456789@3 from 3: b c")

	// A takeover does not wait for a copy, which includes it. It ends the old owner's snapshot.
	began := s.Header.Time
	s.Rewrite("r")
	s.ChunkedWrite()
	s.expect(s.Snapshot(w, 4, []byte("too late"), 5), nil)
	s.commit()
	s.expect(s.add(s.claim("r", 8), 6, "d"), nil)
	s.settle()
	s.expectLog(s.table.Room("r").Log(0, true), "0123456789@3 from 3: b c claim8 d")
	if horizon, _ := s.Survey(0); horizon != began || s.table.chunkedWrite.bytes != nil {
		t.Errorf("the horizon is %d, not %d, and the chunked write holds %q", horizon, began, s.table.chunkedWrite.bytes)
	}
}

func TestACopyEndsThoughItsRoomKeepsTakingSnapshots(t *testing.T) {
	s := newShard(t)
	s.pieceSize = 8
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, strings.Repeat("x", 40)), nil)
	s.commit()
	s.commit()
	began := s.Header.Time
	s.Rewrite("r")
	for range 30 {
		s.ChunkedWrite()
		s.commit()
		s.expect(s.Snapshot(w, 2, []byte("S"), 1), nil)
	}
	s.settle()
	if _, stale := s.Survey(began); len(stale) > 0 {
		t.Error("the room was never copied")
	}
	s.expectLog(s.table.Room("r").Log(0, true), "S@2 from 1: claim7 "+strings.Repeat("x", 40))
}

func TestLargestRoomMakesNoLargeBatch(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, strings.Repeat("x", MaxRoomSize/8)), nil)
	s.commit()
	s.expect(s.Snapshot(w, 1, make([]byte, MaxRoomSize/2), 1), nil)
	largest := max(s.Size(), s.settle())
	size := s.table.Size()
	s.Rewrite("r")
	largest = max(largest, s.Size(), s.settle())
	if largest > maxPiece+200 || size < MaxRoomSize*5/8 || s.table.Size() != size {
		t.Errorf("a batch took %d bytes, and the room went from %d to %d", largest, size, s.table.Size())
	}
}

// Disks hold batches like these, so they must never be regenerated.
func TestReadsAStoredChunkedWrite(t *testing.T) {
	s := newShard(t)
	for _, batch := range []string{
		"\x02\x01\xc1\x96\xb1\x02\x80\x80\x80\x80\x10\x00\x00\x00\x05\x00\x18abcdefghijklmnopqrstuvwx",
		"\x02\x01\x81\x9b\xee\x02\x80\x80\x80\x80\x10\x00\x00\x00\x05\x18\x02yz",
		"\x02\x01\xc1\x9f\xab\x03\x80\x80\x80\x80\x10\x00\x00\x00\x05\x1a\n2\x03\n\x01a2\x03\n\x01b" +
			"\x04\x01r\x03\x02\x01\x00\t\x01r\x01\x02\x01\x00\x02\x1a$\v\x01r\x03\x02\x01\x00" +
			"\x17\b\x81\x80\x80\x80\x10\x10\x02\x1a\t\t\a\x00\x00\x00\x00\x00\x00\x00(\xc1\x84=\x02\x02\x00\x1a",
	} {
		s.apply([]byte(batch))
	}
	s.expectLog(s.table.Room("r").Log(0, true), "abcdefghijklmnopqrstuvwxyz@2 from 2: a b")
}

func TestUnknownFormatIsNamed(t *testing.T) {
	if err := NewTable().Apply([]byte{compressedFormat + 1}); err == nil || !strings.Contains(err.Error(), "format 5") {
		t.Error(err)
	}
}

func TestALargeBatchIsCompressedAndReadsBack(t *testing.T) {
	table := NewTable()
	d := NewPendingBatch(table)
	d.Begin(1)
	w := Writer{"r", d.Claim("r", &logpb.Worker{Id: 7}, logpb.Claim_CAUSE_CREATED).GetEpoch(), 7}
	for position, letter := range []byte("ab") {
		if _, err := d.Append(w, uint64(2+position), [][]byte{bytes.Repeat([]byte{letter}, 4*minCompressed)}, Traits{Participants: 1, Version: 1}); err != nil {
			t.Fatal(err)
		}
		batch := d.Batch()
		if len(batch) > minCompressed || NewTable().Apply(batch[:len(batch)-1]) == nil {
			t.Errorf("the batch has %d bytes, or applies without its last", len(batch))
		}
		if err := table.Apply(batch); err != nil {
			t.Fatal(err)
		}
		d.Begin(2)
	}
	// The second batch used the first one's space.
	if records := table.Room("r").records; bytes.Count(records, []byte("aaaa")) != minCompressed || bytes.Count(records, []byte("bbbb")) != minCompressed {
		t.Errorf("the records are %q", records)
	}
}

func FuzzApply(f *testing.F) {
	table := NewTable()
	d := NewPendingBatch(table)
	d.Begin(1)
	w := Writer{"r", d.Claim("r", &logpb.Worker{Id: 7}, logpb.Claim_CAUSE_CREATED).GetEpoch(), 7}
	_, _ = d.Append(w, 2, [][]byte{[]byte("a"), []byte("b")}, Traits{Participants: 1, Version: 1})
	_ = d.Snapshot(w, 2, []byte("state"), 2)
	f.Add(d.Batch())
	_, _ = d.Append(w, 4, [][]byte{make([]byte, minCompressed)}, Traits{Participants: 1, Version: 1})
	f.Add(d.Batch())
	d.pieceSize = 1
	_ = d.Snapshot(w, 3, []byte("state"), 2)
	d.pieceSize = maxPiece
	d.ChunkedWrite()
	f.Add(d.Batch())
	f.Add(bytes.Repeat([]byte{1}, 40))
	f.Fuzz(func(_ *testing.T, batch []byte) {
		if table := NewTable(); table.Apply(batch) == nil {
			table.survey(math.MaxInt64)
			for room := range table.Rooms() {
				room.Log(room.End, true)
			}
		}
	})
}

// A new owner trims nothing until it has fetched the history, which somebody may be waiting for.
func TestOnlyTheOldestHistoryGivesWay(t *testing.T) {
	s := newShard(t)
	w := s.claim("r", 7)
	s.expect(s.add(w, 2, slices.Repeat([]string{strings.Repeat("x", 1<<20-10)}, 40)...), nil)
	s.commit()
	s.expect(s.Snapshot(w, 41, []byte("S"), 1), nil)
	s.settle()
	if s.table.Room("r").First() != 42-KeptSize>>20 {
		t.Errorf("the log has %d KiB, from position %d", s.table.Size()>>10, s.table.Room("r").First())
	}
}

func TestWhichEpochsAreFollowedByClaimsAlone(t *testing.T) {
	s := newShard(t)
	first, second := s.claim("r", 1), s.claim("r", 2)
	s.expect(s.add(second, 3, "removal"), nil)
	s.claim("r", 3)
	last := s.claim("r", 4)
	s.commit()
	for epoch, want := range map[uint64]bool{first.Epoch: false, second.Epoch: true, last.Epoch: false, 0: false} {
		if got := s.table.Room("r").UnwrittenAfter(epoch); got != want {
			t.Errorf("after epoch %d: %v", epoch, got)
		}
	}
}
