package lead

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/bulk"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A new owner needs only the snapshot and the records after it to run a room. The older
// records serve clients that were away, so it fetches those afterwards, as bulk.

const (
	// smallHistory costs less to send along than to ask for.
	smallHistory = 32 << 10
	historyPage  = 256 << 10
	// historyTopic, with a name added, is a room's. It is apart from the reads of tools.
	historyTopic = "history "
)

// logToLoad returns what a worker is sent to run a room, and where the history that it leaves out begins.
func logToLoad(room *roomlog.Room) (_ *logpb.Log, historyFrom uint64) {
	if room.HistorySize() <= smallHistory {
		return room.Log(0, true), 0
	}
	return room.Log(room.SnapshotPosition()+1, true), room.First()
}

// readHistory repeats only what is committed, so it waits for no commit.
func (t *Term) readHistory(worker *Peer, m *clusterpb.ReadHistory) {
	room, topic := t.owned(worker, m.GetRoom(), m.GetEpoch()), historyTopic+m.GetRoom()
	if room == nil || m.GetBefore() > room.End+1 {
		return
	}
	if t.Bulk.Busy(topic) {
		t.round.ReadsRefused++
		return
	}
	excerpt, oldest := room.Excerpt(0, false), room.First()
	// An owner wants one page at a time, and repeats its request until that comes. If each
	// copy were answered, every page would wait behind more copies than the last.
	t.Bulk.Replace(bulk.Transfer{To: worker.Link, Topic: topic, Size: historyPage, Next: func() (proto.Message, bool) {
		first, records := excerpt.Before(m.GetBefore(), historyPage)
		page := &clusterpb.History{Room: m.GetRoom(), Epoch: m.GetEpoch(), First: first, Oldest: first <= oldest}
		page.ProtoReflect().SetUnknown(records)
		return &clusterpb.FromStore{Kind: &clusterpb.FromStore_History{History: page}}, true
	}})
}
