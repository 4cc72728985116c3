package lead

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// preloadLifetime is how long after a Prepare an Assign may build on it, unless it went to the room's standby. Workers keep one for longer.
	preloadLifetime = 3 * time.Second
	// preloadFresh is how long a Prepare serves for further suspicions too.
	preloadFresh = 2 * time.Second

	// Most suspicions are wrong, so their logs get a budget: a few workers' rooms at
	// once, and then a small share of the leader's network.
	preloadBurst = 16 << 20
	preloadRate  = 2 << 20

	// Each standby's copy is looked at every refreshEvery. It is sent the newer records if
	// there are refreshRecords of them, which take some 100 µs to apply, or else after refreshLatest.
	refreshEvery, refreshLatest = 500 * time.Millisecond, 5 * time.Second
	refreshRecords              = 16
	// A round looks at refreshRooms at most, and their bytes have a budget too, so that no commit waits for them.
	refreshRooms              = 256
	refreshBurst, refreshRate = 1 << 20, 16 << 20
)

// preloads sends rooms to their likely successors, so that a claim has only the newest records
// to bring. A room's standby is kept up to date all along. Any other worker is sent the room for a drain, or during the
// wait for a verdict. All of that is committed already and changes nothing, so it waits for no commit and needs no undoing.
type preloads struct {
	suspicionBudget, refreshBudget *rate.Limiter
	sent                           map[string]preload
	// unreported counts those sent for a suspicion since the last Report. Their own round may need no commit.
	unreported int

	// The present pass over the standbys began at began. It has these workers left, and these rooms of the one before them.
	began   time.Time
	workers []uint64
	rooms   []string
}

// preload is what a worker has been sent of a room.
type preload struct {
	to *subscriber
	// The log was under an epoch, began at first, and ended at a position.
	epoch, first, position uint64
	// at is when the last Prepare was sent, and suspected when the last one for a suspicion was.
	at, suspected time.Time
}

func newPreloads() preloads {
	return preloads{
		suspicionBudget: rate.NewLimiter(preloadRate, preloadBurst), refreshBudget: rate.NewLimiter(refreshRate, refreshBurst),
		sent: map[string]preload{},
	}
}

// loaded returns what a worker has of a room's log, if newer records can build on that.
func (t *Term) loaded(worker *subscriber, room *roomlog.Room) preload {
	if worker == nil || room == nil {
		return preload{}
	}
	p := t.preloads.sent[room.Name]
	kept := worker == t.workers[room.Standby.GetId()] || t.now.Sub(p.at) < preloadLifetime
	if p.to != worker || !kept || p.epoch != t.pendingBatch.Holder(room.Name).GetEpoch() || p.position+1 < room.First() {
		return preload{}
	}
	return p
}

// unloadedSize estimates the bytes of the Prepare that follows a preload.
func unloadedSize(room *roomlog.Room, p preload) int {
	if p.position == 0 {
		return room.Size() - room.HistorySize()
	}
	return room.Excerpt(p.position+1, false).Size()
}

// sendLog fills in a Prepare with what a worker lacks of a room, and sends it.
func (t *Term) sendLog(to *subscriber, room *roomlog.Room, m *clusterpb.Prepare) {
	p := t.loaded(to, room)
	m.Prepared, m.Kept = p.position, t.kept(room)
	if p.position > 0 {
		m.Log = room.Log(p.position+1, false)
	} else {
		m.Log, m.HistoryFrom = logToLoad(room)
	}
	p.to, p.epoch, p.first, p.position, p.at = to, room.Claim.GetEpoch(), room.First(), room.End, t.now
	if m.Standby {
		p.suspected = t.now
	}
	t.preloads.sent[room.Name] = p
	to.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Prepare{Prepare: m}})
}

func (t *Term) kept(room *roomlog.Room) *clusterpb.Kept {
	return &clusterpb.Kept{First: room.First(), SnapshotPosition: room.SnapshotPosition(), SnapshotSize: uint64(len(room.Snapshot())), Lineage: t.cfg.Lineage}
}

// settled returns a room unless it is gone or moving. An Assign builds on the position that its claim was planned with.
func (t *Term) settled(name string) *roomlog.Room {
	room := t.table.Room(name)
	if room == nil || t.preparing[name] != nil || t.pendingBatch.Holder(name).GetEpoch() != room.Claim.GetEpoch() {
		return nil
	}
	return room
}

// sendPreloads sends the rooms of suspects.
func (t *Term) sendPreloads(plan []placement.Successor) {
	for _, s := range plan {
		to, room := t.workers[s.Worker.GetId()], t.settled(s.Room)
		if to == nil || room == nil || to.backedUp() || t.now.Sub(t.loaded(to, room).suspected) < preloadFresh {
			continue
		}
		if t.preloads.suspicionBudget.AllowN(t.now, unloadedSize(room, t.loaded(to, room))) {
			t.sendLog(to, room, &clusterpb.Prepare{TimeUs: t.pendingBatch.Header.Time, Standby: true})
			t.preloads.unreported++
		}
	}
}

// refreshStandbys goes on with the pass that brings the standbys' copies up to date.
func (t *Term) refreshStandbys() {
	s := &t.preloads
	if len(s.workers)+len(s.rooms) == 0 && t.now.Sub(s.began) >= refreshEvery {
		s.began, s.workers = t.now, slices.Sorted(maps.Keys(t.workers))
	}
	for looked := 0; len(s.workers)+len(s.rooms) > 0 && looked < refreshRooms && s.refreshBudget.TokensAt(t.now) > 0; looked++ {
		if len(s.rooms) == 0 {
			s.rooms, s.workers = t.table.StandbyRoomsOf(s.workers[0]), s.workers[1:]
			continue
		}
		if room := t.settled(s.rooms[0]); room != nil && !t.yieldsToTakeover(room) {
			t.refresh(room, refreshRecords)
		}
		s.rooms = s.rooms[1:]
	}
}

// yieldsToTakeover holds for a standby that has only moved up at a crash. The copies of a lost zone's rooms would all go
// to workers that are busy with the takeover, so each waits until the placer, which keeps a pace, has named the next standby.
func (t *Term) yieldsToTakeover(room *roomlog.Room) bool {
	claimed := room.Claim.GetTimeUs()
	movedUp := room.Claim.GetCause() == logpb.Claim_CAUSE_FAILED && room.StandbyDetails.GetChangedUs() == claimed
	return movedUp && t.pendingBatch.Header.Time-claimed < refreshLatest.Microseconds()
}

// refreshAtOnce sends some rooms' standbys all that has committed. Those that the budget does not cover wait for the pass.
func (t *Term) refreshAtOnce(names []string) {
	for _, name := range names {
		if room := t.settled(name); room != nil && t.preloads.refreshBudget.TokensAt(t.now) > 0 {
			t.refresh(room, 1)
		}
	}
}

// refresh sends a standby what it lacks, if that is enough records or has waited for long.
func (t *Term) refresh(room *roomlog.Room, enough uint64) {
	to := t.workers[room.Standby.GetId()]
	p := t.loaded(to, room)
	// An ended meeting's log may get no further record with which to tell of its trims.
	current := p.position == room.End && (!room.Ended || p.first == room.First())
	if to == nil || to.backedUp() || current || room.End-p.position < enough && t.now.Sub(p.at) < refreshLatest {
		return
	}
	t.preloads.refreshBudget.ReserveN(t.now, min(unloadedSize(room, p), refreshBurst))
	t.sendLog(to, room, &clusterpb.Prepare{Routine: true})
}

// adoptPreloads takes a worker's word on what it has of the rooms that it stands by for.
// The worker itself refuses newer records if its copy is from another lineage.
func (t *Term) adoptPreloads(worker uint64, copies []*clusterpb.Prepared) {
	for _, c := range copies {
		if room := t.table.Room(c.GetRoom()); room != nil && room.Standby.GetId() == worker && c.GetPosition() <= room.End {
			t.preloads.sent[room.Name] = preload{to: t.workers[worker], epoch: c.GetEpoch(), first: room.First(), position: c.GetPosition()}
		}
	}
}

// lostPreload takes a worker's word that it lacks what it was sent of a room. A drain that waits for it is sent the whole log.
func (t *Term) lostPreload(worker uint64, name string) {
	if t.preloads.sent[name].to != t.workers[worker] {
		return
	}
	delete(t.preloads.sent, name)
	if p := t.preparing[name]; p != nil {
		t.sendPrepare(p, t.pendingBatch.Header.Time)
	}
}
