package lead

import (
	"errors"
	"time"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Rooms are hashed to shards, so two lists of shards at once would let one room exist twice. Each shard
// therefore commits the list, and answers only for the names that it gives to this shard.

var (
	errHoldsRooms  = errors.New("it is not empty: end its meetings, delete those in 'lantern rooms saved', and wait for the logs of ended meetings to go, which takes up to a day after a removal")
	errNotSealed   = errors.New("only 'lantern shards set' gives it another place in the list")
	errOtherChange = errors.New("another command has begun or undone a change of the list meanwhile")
)

// offerLasts covers many heartbeats, at each of which a server offers its list again.
const offerLasts = 5 * time.Second

// offer is a server's word that a list has been committed somewhere.
type offer struct {
	list    *logpb.ShardList
	untilUs int64
}

// outdated reports whether some server has a later list than the shard. The shard's disks may then have been restored.
func (t *Term) outdated() bool {
	return t.workersList > t.pendingBatch.Header.ListVersion || t.offeredList() != nil
}

// offeredList returns one that is later than the shard's, and that a server has just offered, or nil.
func (t *Term) offeredList() *logpb.ShardList {
	if h := &t.pendingBatch.Header; t.offered.list.GetVersion() > h.ListVersion && h.Time < t.offered.untilUs {
		return t.offered.list
	}
	return nil
}

// seal keeps the shard empty while a new series is begun, or undoes that.
func (t *Term) seal(m *clusterpb.SealShard) error {
	switch h := &t.pendingBatch.Header; {
	case m.GetUndo():
		if h.Seal <= m.GetSeal() {
			h.Seal = 0
		}
	case !t.empty():
		return errHoldsRooms
	case m.GetSeal() == 0:
		h.Seal = max(uint64(h.Time), h.Seal+1)
	case m.GetSeal() < h.Seal:
		return errOtherChange
	default:
		h.Seal = m.GetSeal()
	}
	return nil
}

// startList commits a list that is newer than the shard's. No room may be left in a shard that is not in its chain, and within
// a series none is. A worker or gateway may have missed a change of series, so its list moves the shard only if a command has sealed it for that.
func (t *Term) startList(m *clusterpb.StartList, from *clusterpb.Hello) error {
	h, list := &t.pendingBatch.Header, m.GetList()
	place := shardlist.PlaceOf(t.cfg.Store, shardlist.Stores(shardlist.Serving(list)))
	passedOn := from.GetWorker() != nil || from.GetGateway() != ""
	if passedOn && list.GetVersion() > h.ListVersion {
		t.offered = offer{list, h.Time + offerLasts.Microseconds()}
	}
	switch {
	case list.GetVersion() <= h.ListVersion:
		return nil
	// A shard that is being added must not become another cluster's first.
	case m.GetSeal() != h.Seal && (m.GetSeal() != 0 || list.GetVersion() == 1):
		return errOtherChange
	case h.ListVersion != 0 && shardlist.SameSeries(h.List(), list):
	case place == h.Place() && shardlist.LayoutOf(list) == h.Layout():
	case place != h.Place() && h.Seal == 0 && passedOn:
		return errNotSealed
	case !t.empty():
		return errHoldsRooms
	}
	h.SetList(list)
	if place == (shardlist.Place{}) {
		t.notice = lossNotice{} // A store that has no names has lost nothing that an app could know of.
	}
	// A name's epochs must rise when it moves to another shard, since its webhooks' ids do.
	h.Shard, h.Shards, h.Seal, h.Floor = place.Shard, place.Shards, 0, max(h.Floor, list.GetFloor())
	return nil
}

// Activate has the next round give the pending shards of a list their names, unless a command has replaced that list.
func (t *Term) Activate(listVersion uint64) { t.activates, t.round.news = listVersion, true }

func (t *Term) activate() {
	h := &t.pendingBatch.Header
	if t.activates != 0 && t.activates == h.ListVersion && h.Seal == 0 {
		_ = t.startList(&clusterpb.StartList{List: shardlist.Activate(h.List())}, nil) // A shard takes any later list of its series.
		t.round.changesHeader = true
	}
	t.activates = 0
}

func (t *Term) empty() bool {
	return t.table.Len()+t.table.SavedCount() == 0 && !t.pendingBatch.ChangesRooms()
}
