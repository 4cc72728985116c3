package lead

import (
	"testing"

	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	own, other = 1, 2
	done       = "tool: reply nobody"
	refused    = "tool: FAILURE_REFUSED"
)

// listedService is the only shard of a list of version 1, with a worker.
type listedService struct {
	*service
	w, g, tool *Peer
}

func newListedService(t *testing.T) *listedService {
	s := &listedService{service: newService(t)}
	s.term.cfg.Store, s.term.cfg.Describe = own, func() *clusterpb.Shard { return &clusterpb.Shard{} }
	s.term.pendingBatch.Header.Upgrade()
	s.tool = &Peer{Link: recorder{s.service, "tool"}, Hello: &clusterpb.Hello{}}
	s.start(listOf(1, own), 0, done)
	s.w, s.g = s.worker(), s.gateway("g")
	return s
}

// listOf returns a list that begins a series.
func listOf(version uint64, stores ...uint64) *logpb.ShardList {
	list := &logpb.ShardList{Version: version, Series: version}
	for _, store := range stores {
		list.Shards = append(list.Shards, &logpb.ShardList_Shard{Store: store})
	}
	return list
}

// twoShards returns a list in which the tests' room is this shard's, or the other's.
func twoShards(keepsRoom bool) *logpb.ShardList {
	if (shardlist.Position("r", 2) == 0) == keepsRoom {
		return listOf(2, own, other)
	}
	return listOf(2, other, own)
}

func (s *listedService) start(list *logpb.ShardList, seal uint64, want string) {
	s.Helper()
	s.term.Handle(s.tool, &clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: list, Seal: seal}}})
	s.commit(want)
}

func (s *listedService) sealShard(m *clusterpb.SealShard, want string) (seal uint64) {
	s.Helper()
	s.term.Handle(s.tool, &clusterpb.ToStore{Kind: &clusterpb.ToStore_SealShard{SealShard: m}})
	s.commit(want)
	return s.table.Header().Seal
}

func (s *listedService) create(want string) {
	s.Helper()
	s.locate(s.g, true)
	s.commit(want)
}

func TestAShardWithALogTakesNoListThatWouldMoveIt(t *testing.T) {
	s := newListedService(t)
	s.create("g: reply w1/1")
	s.sealShard(&clusterpb.SealShard{}, refused)
	s.start(twoShards(true), 0, refused)
	s.start(listOf(2, other), 0, refused)
	s.start(listOf(2, own), 0, done) // As when only addresses change.
}

// As when the shard was founded again, and a gateway has slept through the change that undid its list.
func TestAGatewaysListMovesOnlyAShardThatIsSealed(t *testing.T) {
	s := newListedService(t)
	pass := func(list *logpb.ShardList, want string) {
		t.Helper()
		s.term.Handle(s.g, &clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: list}}})
		s.commit(want)
	}
	pass(listOf(2, own, other), "g: FAILURE_REFUSED")
	pass(listOf(3, own), "g: reply nobody")
	s.sealShard(&clusterpb.SealShard{}, done)
	pass(listOf(4, own, other), "g: reply nobody")
}

// However many workers and gateways have missed the change, and whatever they say of their own lists.
func TestAShardAnswersOnlyForTheNamesThatItsListGivesIt(t *testing.T) {
	for name, list := range map[string]*logpb.ShardList{"the name has moved": twoShards(false), "the shard was taken out": listOf(2, other)} {
		t.Run(name, func(t *testing.T) {
			s := newListedService(t)
			s.start(list, 0, done)
			s.w.Hello.Shards, s.g.Hello.Shards = 1, 1
			s.sync(s.w)
			s.commit("w1: all standbys", "w1: synced")
			s.create("g: FAILURE_WRONG_SHARD")
			s.locate(s.g, false)
			s.commit("g: FAILURE_WRONG_SHARD")
		})
	}
}

func TestASealedShardMakesNoRoomAndEpochsRiseAfterTheChange(t *testing.T) {
	s := newListedService(t)
	seal := s.sealShard(&clusterpb.SealShard{}, done)
	s.create("g: FAILURE_FULL")
	list := twoShards(true)
	list.Floor = 700
	s.start(list, seal, done)
	s.start(list, seal, done)
	s.start(listOf(1, own), 0, done) // A late copy changes nothing.
	s.create("g: reply w1/701")
}

func TestAChangeThatWasUndoneOrOvertakenCannotBeDecided(t *testing.T) {
	s := newListedService(t)
	first := s.sealShard(&clusterpb.SealShard{}, done)
	second := s.sealShard(&clusterpb.SealShard{}, done)
	s.sealShard(&clusterpb.SealShard{Seal: first}, refused)
	s.start(twoShards(false), first, refused)
	s.sealShard(&clusterpb.SealShard{Seal: first, Undo: true}, done)
	s.create("g: FAILURE_FULL")

	s.sealShard(&clusterpb.SealShard{Seal: second, Undo: true}, done)
	s.start(twoShards(false), second, refused)
	s.create("g: reply w1/1")
}

// The shard's disks were restored from before the list changed, and some servers have restarted with the earlier one.
func TestAShardThatCannotTakeALaterListAnswersForNoName(t *testing.T) {
	for name, series := range map[string]uint64{"a later series": 2, "a list that names the same series": 1} {
		t.Run(name, func(t *testing.T) {
			s, later := newListedService(t), twoShards(false)
			s.create("g: reply w1/1")
			later.Series = series // An early release stored none.
			s.term.Handle(s.g, &clusterpb.ToStore{Kind: &clusterpb.ToStore_StartList{StartList: &clusterpb.StartList{List: later}}})
			s.commit("g: FAILURE_REFUSED")
			s.create("g: FAILURE_WRONG_SHARD")
		})
	}
}

// The shard was restored, and a third was then added in the place of the one that now speaks.
