package owner

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// SnapshotInterval is the longest time between two snapshots of a log that changes.
	SnapshotInterval = 30 * time.Second
	// SnapshotGrowth is how many bytes of records bring a snapshot sooner.
	SnapshotGrowth = 4 << 20
	// A successor loads the snapshot and the records after it while everybody waits. So one is also
	// written when that would spare it over worthSparing bytes, if the last is MinSnapshotInterval old.
	worthSparing = 256 << 10
	// MinSnapshotInterval is the least time between two snapshots that only spare a successor work.
	MinSnapshotInterval = 2 * time.Second
	// Few bytes can take long to apply, so one is written too when it would spare slowReplay.
	slowReplay = 100 * time.Millisecond
	// worthMeasuring is how many bytes of records may lie between two measurements of a state that seems full.
	worthMeasuring = 256 << 10
	// feedLag is how far a client may be behind its gateway, which takes a while to notice that it has gone.
	feedLag = 20 * time.Second
	// RetentionWindow is how far back the log reaches for clients that resume.
	RetentionWindow = ResumeWindow + feedLag
	// maxKept bounds a snapshot and the older records that are kept with it. The log then grows by up to
	// SnapshotGrowth and maxUncommittedSize, which keeps it under the size at which the store trims it.
	maxKept = roomlog.KeptSize

	// A request for older records is repeated after fetchTimeout.
	fetchTimeout = 500 * time.Millisecond
)

// retention decides when a room's log gets a snapshot, and how much of its past is kept.
// A room starts from its snapshot and the records after it, and retention fetches the older ones.
type retention struct {
	*ownership
	journal *journal

	// marks are the snapshots and claims that are still in the log, oldest first.
	// At each, every feed that had a connection was brought up to date.
	marks []mark
	// position, size and people are the last snapshot's. The times are on the awake clock.
	position                  uint64
	size, people              int
	lastSnapshot, snapshotDue time.Duration
	// measured is the size of the state at a position, which is the last snapshot's or a later one.
	measured   int
	measuredAt uint64
	// proposed is the journal's proposing at the last snapshot, and writing how long that snapshot took.
	proposed, writing time.Duration

	// missingFrom is the store's oldest position, or 0 once the journal reaches as far back.
	missingFrom uint64
	// pages holds what has been fetched and is not yet in the journal, newest first. The next ends before fetchBefore.
	pages       [][]*logpb.Record
	fetchBefore uint64
	fetchDue    time.Duration
	// awaited says that somebody is waiting for a page.
	awaited bool
	// sparing says that no more pages are asked for, since the worker is short of memory. That ends for good once any is wanted.
	sparing, wanted bool
}

type mark struct {
	position uint64
	at       time.Duration
}

// need is how far back the log must reach: to a time, and to just after a position.
type need struct {
	since time.Duration
	after uint64
}

// start takes the log that the room was loaded from.
func (h *retention) start(loaded *loadedRoom) {
	h.position, h.size, h.snapshotDue = loaded.snapshotPosition, loaded.snapshotSize, firstSnapshotDue(h.name, h.claim)
	h.people = h.state.Size()
	h.missingFrom, h.fetchBefore = loaded.oldestStored, h.journal.First()
	h.markClaims(h.journal.First(), h.journal.Records(h.journal.Last()))
}

// firstSnapshotDue keeps a room's snapshots to their own phase of the shard's clock. So rooms
// that moved together do not write together, and moving often does not put them off.
func firstSnapshotDue(room string, claim *logpb.Claim) time.Duration {
	phase := SnapshotInterval * time.Duration(crc32.ChecksumIEEE([]byte(room))%64) / 64
	return SnapshotInterval - (claimedAt(claim)+phase)%SnapshotInterval
}

// markClaims takes records that are older than every mark.
func (h *retention) markClaims(first uint64, records []*logpb.Record) {
	var older []mark
	for i, r := range records {
		if r.GetClaim() != nil {
			older = append(older, mark{first + uint64(i), claimedAt(r.Claim)})
		}
	}
	h.marks = append(older, h.marks...)
}

func claimedAt(claim *logpb.Claim) time.Duration {
	return time.Duration(claim.GetTimeUs()) * time.Microsecond
}

// whole reports that the journal has all that the store does.
func (h *retention) whole() bool { return h.missingFrom == 0 }

func (h *retention) oldestStored() uint64 { return cmp.Or(h.missingFrom, h.journal.First()) }

// holds reports whether the journal has every record after a position.
func (h *retention) holds(after uint64) bool { return after+1 >= h.journal.First() }

// awaits reports whether some of the records after a position are still at the store, and hurries them if so.
func (h *retention) awaits(after uint64) bool {
	if h.holds(after) || h.whole() || after+1 < h.missingFrom {
		return false
	}
	h.awaited, h.wanted, h.sparing = true, true, false
	h.fetch(h.clock())
	return true
}

// tick has the records that nobody is waiting for come once the takeover is over, if the worker has the memory.
// Webhooks wait only in a severe shortage, and only for as long as other rooms take to shrink.
func (h *retention) tick(now time.Duration, webhooksWait bool) {
	short := h.host.Memory.Short()
	if webhooksWait {
		short = h.host.Memory.severe() && h.awake < RetentionWindow
	}
	h.sparing = short && !h.wanted
	h.fetch(now)
}

func (h *retention) fetch(now time.Duration) {
	if !h.whole() && now >= h.fetchDue {
		h.ask()
	}
}

func (h *retention) ask() {
	if h.sparing {
		return
	}
	h.fetchDue = h.clock() + fetchTimeout
	h.toStore(&clusterpb.ToStore{Kind: &clusterpb.ToStore_ReadHistory{ReadHistory: &clusterpb.ReadHistory{
		Room: h.name, Epoch: h.epoch, Before: h.fetchBefore,
	}}})
}

func (h *retention) takePage(page *clusterpb.History) error {
	// With no records, the store has dropped all that was asked for. Any other misfit answers a repeated request.
	if h.whole() || len(page.Records) > 0 && page.First+uint64(len(page.Records)) != h.fetchBefore { //mutant:page-once
		return nil
	}
	h.pages, h.fetchBefore = append(h.pages, page.Records), h.fetchBefore-uint64(len(page.Records))
	if page.Oldest {
		h.missingFrom = 0
	} else {
		h.ask()
		if !h.awaited {
			return nil // Each backfill copies the journal.
		}
	}
	slices.Reverse(h.pages)
	records := slices.Concat(h.pages...)
	h.pages, h.awaited = nil, false
	h.markClaims(h.fetchBefore, records)
	return h.journal.Backfill(h.fetchBefore, records)
}

func (h *retention) wantsSnapshot() bool {
	j := h.journal
	// An ended meeting's log no longer grows, and its older records must go all the same.
	due := h.awake >= h.snapshotDue && (j.Last() != h.position || j.SizeAfter(0) > 0)
	wanted := due || h.slowToLoad()
	return wanted && (h.whole() || h.sparing) || h.overgrown()
}

// slowToLoad reports that a new snapshot would spare a successor at least half as much as it costs
// to write. It would spare the records since the last, and the share of that one's people who have left.
func (h *retention) slowToLoad() bool {
	left := h.size * max(h.people-h.state.Size(), 0) / max(h.people, 1)
	spared := h.journal.SizeAfter(h.position) + left
	slow := spared > max(worthSparing, (h.size-left)/2) || h.journal.proposing-h.proposed > max(slowReplay, h.writing)
	return slow && h.awake >= h.lastSnapshot+MinSnapshotInterval
}

// overgrown reports that a snapshot cannot wait for its time.
func (h *retention) overgrown() bool {
	j := h.journal
	// An earlier owner may have let the log grow further than this one would.
	overfull := h.whole() && j.SizeAfter(0) > max(maxKept-h.size, 0)+SnapshotGrowth+maxUncommittedSize && h.position < j.Committed()
	return overfull || j.SizeAfter(h.position) >= SnapshotGrowth
}

// takeSnapshot returns a snapshot of all that has been proposed, to be sent once that has committed.
func (h *retention) takeSnapshot() *clusterpb.Snapshot {
	began := h.clock()
	state := mustMarshal(h.state.Snapshot())
	h.proposed, h.writing = h.journal.proposing, h.clock()-began
	h.position, h.size, h.lastSnapshot, h.snapshotDue = h.state.Position(), len(state), h.awake, h.awake+SnapshotInterval
	h.people = h.state.Size()
	return &clusterpb.Snapshot{Room: h.name, Epoch: h.epoch, Position: h.position, State: state}
}

// space takes it that the state cannot have grown by more than the log has since it was measured.
// Near its limit it is measured more often than at each snapshot, since a join can free more than it takes.
func (h *retention) space() room.Space {
	if h.measuredAt < h.position {
		h.measuredAt, h.measured = h.position, h.size
	}
	growth := h.journal.SizeAfter(h.measuredAt)
	if h.measured+growth+h.state.ReservedSize() >= room.MaxState && growth >= worthMeasuring {
		h.measuredAt, h.measured, growth = h.state.Position(), proto.Size(h.state.Snapshot()), 0
	}
	return room.Space{Size: h.measured + growth, Now: h.clock(), Store: h.shortage(), Refused: countLackOfSpace}
}

// trim drops the records that nobody needs, and then the oldest of those that do not fit. Only
// those that a committed snapshot covers can go. It returns the oldest position that the store must keep.
func (h *retention) trim(snapshot uint64, n need) (keepFrom uint64) {
	j := h.journal
	h.marks = append(h.marks, mark{snapshot, h.clock()})
	isUnneeded := func(m mark) bool { return m.at < n.since && m.position <= n.after }
	// What is still at the store is older than every mark.
	if !h.whole() && h.sparing && isUnneeded(h.marks[0]) {
		h.missingFrom, h.pages = 0, nil
	}
	if !h.whole() {
		return h.missingFrom //mutant:keep-missing
	}
	for ; len(h.marks) > 0 && isUnneeded(h.marks[0]); h.marks = h.marks[1:] {
		j.DropThrough(h.marks[0].position)
	}
	excess := sort.Search(int(snapshot+1-j.First()), func(i int) bool { return h.size+j.SizeAfter(j.First()+uint64(i)-1) <= maxKept })
	j.DropThrough(j.First() + uint64(excess) - 1)
	return j.First() //mutant:keep-history
}
