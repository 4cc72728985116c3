package admin

import (
	"cmp"
	"crypto/rand"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/names"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// restore brings back some of a backup's rooms. It is safe to repeat.
func (c *call) restore() (*adminpb.Restored, error) {
	var m adminpb.Restore
	if err := c.readBody(); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(c.rawBody, &m); err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "the body is not what 'lantern restore' sends: %v", err)
	}
	offer, removals, err := readRestore(&m)
	if err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if offer.Lost, err = c.isLost(m.GetSource()); err != nil {
		return nil, err
	}
	counts := &adminpb.Restored{Lost: offer.GetLost()}
	err = c.restoreSaved(offer, counts)
	if err == nil && (offer.GetLost() || offer.GetMissing()) {
		err = c.restoreRemovals(removals, counts)
	}
	if err != nil {
		return nil, pending("some of these rooms may not have been restored", err)
	}
	return counts, nil
}

// roomRemovals are some of one room's.
type roomRemovals struct {
	room     string
	logID    int64
	removals []*logpb.Removal
}

func readRestore(m *adminpb.Restore) (offer *clusterpb.RestoreRooms, removals []roomRemovals, err error) {
	if m.GetSource().GetTaken() == nil {
		return nil, nil, errors.New("the backup does not say when it was taken")
	}
	taken := m.GetSource().GetTaken().AsTime()
	offer = &clusterpb.RestoreRooms{TakenUs: taken.UnixMicro(), Missing: m.GetMissing()}
	for _, r := range m.GetRooms() {
		saved := r.GetSaved()
		if room.CheckName(r.GetName()) != nil || room.CheckPolicy(saved.GetPolicy()) != nil || len(saved.GetMetadata()) > room.MaxMetadata {
			return nil, nil, errors.New("a room has a name or settings that no cluster can have stored")
		}
		if saved != nil {
			expires := taken.Add(roomlog.SavedFor) // It was in use.
			if saved.GetExpires() != nil {
				expires = saved.GetExpires().AsTime()
			}
			settings := &logpb.Saved{Metadata: saved.GetMetadata(), Policy: saved.GetPolicy(), ExpectedSize: saved.GetExpectedSize()}
			offer.Rooms = append(offer.Rooms, &clusterpb.SavedRoom{Room: r.GetName(), Saved: settings, ExpiresUs: expires.UnixMicro()})
		}
		held := roomRemovals{room: r.GetName(), logID: r.GetLogId()}
		for _, encoded := range r.GetRemovals() {
			removal := new(logpb.Removal)
			if err := cmp.Or(proto.Unmarshal(encoded, removal), names.CheckIdentity(removal.GetIdentity())); err != nil {
				return nil, nil, err
			}
			held.removals = append(held.removals, removal)
		}
		removals = append(removals, held)
	}
	return offer, removals, nil
}

// isLost reports whether a shard that was backed up has lately lost all its disks, or is no longer in the cluster.
// Otherwise whatever it lacks may have been deleted since.
func (c *call) isLost(source *adminpb.BackupSource) (bool, error) {
	lost := true
	for shard := range c.Store.Count() {
		leader := c.Store.LastHeartbeat(shard)
		switch {
		case leader == nil || !c.Store.Available(shard):
			return false, refusal(signalpb.Error_CODE_UNAVAILABLE, "shard %d cannot be reached now", shard)
		case c.Store.Version(shard) < version.Backups:
			return false, rejection(room.TooNew("a backup can be restored"))
		}
		keepsTombstones := leader.GetFounded() && leader.GetTimeUs() < roomlog.RestorableUntil(leader.GetEra()).UnixMicro()
		if leader.GetStore() == source.GetStore() {
			return leader.GetEra() != source.GetEra() && keepsTombstones, nil
		}
		lost = lost && keepsTombstones
	}
	return lost, nil
}

func (c *call) restoreSaved(offer *clusterpb.RestoreRooms, counts *adminpb.Restored) error {
	outcomes, err := c.Store.Restore(c.Context(), offer)
	if err != nil {
		return err
	}
	for _, r := range offer.GetRooms() {
		outcome := outcomes[r.GetRoom()]
		restored := outcome == clusterpb.RestoreRooms_OUTCOME_SAVED
		if outcome == clusterpb.RestoreRooms_OUTCOME_HAS_LOG {
			if restored, err = c.restoreInLog(r.GetRoom(), &clusterpb.RestoreLog{Saved: r.GetSaved(), TakenUs: offer.GetTakenUs()}); err != nil {
				return err
			}
		}
		switch {
		case restored:
			counts.Saved++
		case outcome == clusterpb.RestoreRooms_OUTCOME_LEFT_OUT:
			counts.LeftOut = append(counts.LeftOut, r.GetRoom())
		case outcome != clusterpb.RestoreRooms_OUTCOME_NOT_NEEDED:
			counts.Kept = append(counts.Kept, r.GetRoom())
		}
	}
	return nil
}

func (c *call) restoreRemovals(all []roomRemovals, counts *adminpb.Restored) error {
	last := ""
	for _, r := range all {
		m := &clusterpb.RestoreLog{LogId: r.logID}
		for _, removal := range r.removals {
			if joining.CarriesOver(removal, c.clock(r.room).Microseconds()) {
				m.Removals = append(m.Removals, removal)
			}
		}
		if len(m.GetRemovals()) == 0 {
			continue
		}
		restored, err := c.restoreInLog(r.room, m)
		if err != nil {
			return err
		}
		if restored && r.room != last {
			counts.WithRemovals, last = counts.GetWithRemovals()+1, r.room
		}
	}
	return nil
}

// restoreInLog has a room's owner decide, and reports whether that took anything.
func (c *call) restoreInLog(name string, m *clusterpb.RestoreLog) (bool, error) {
	reply, err := c.Command(c.Context(), &clusterpb.Command{Room: name, Id: hash(rand.Text()), Restore: m}, nil)
	switch refused := reply.GetOutcome().GetRejected(); {
	case err != nil:
		return false, err
	case refused == nil, refused.GetCode() == signalpb.Error_CODE_CONFLICT:
		return refused == nil, nil
	default:
		return false, rejection(refused)
	}
}
