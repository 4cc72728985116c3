package shardlist

import (
	"cmp"
	"slices"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Search puts a question about a name to the shard that answers for it, and returns the answer and that shard. An error comes with
// the shard that gave it. The chain is the name's in the list of a version, and ask puts the question to one shard.
// The answer is FAILURE_WRONG_SHARD if some shard has another list.
//
// It asks the later shards first, since an earlier one whose disks were restored may have a name again that it had passed on.
// One that does not answer keeps nobody from a room that another has.
func Search(chain []int, version uint64, ask func(shard int, c *clusterpb.Clearance) (*clusterpb.Reply, error)) (*clusterpb.Reply, int, error) {
	cleared, last := &clusterpb.Clearance{ListVersion: version}, chain[len(chain)-1]
	var failure error
	failed := last
	for _, shard := range slices.Backward(chain) {
		reply, err := ask(shard, nil)
		switch passed := reply.GetClearance(); {
		case err != nil:
			failure, failed = err, shard
		case reply.GetFailure() == clusterpb.Reply_FAILURE_NOT_CLEARED && shard == last:
		case passed != nil && passed.GetListVersion() == version:
			cleared.Floor = max(cleared.GetFloor(), passed.GetFloor())
			if ago := passed.GetRefusedAgoUs(); ago != 0 {
				cleared.RefusedAgoUs = min(cmp.Or(cleared.GetRefusedAgoUs(), ago), ago)
			}
		case passed != nil, reply.GetFailure() == clusterpb.Reply_FAILURE_NOT_CLEARED:
			return &clusterpb.Reply{Failure: clusterpb.Reply_FAILURE_WRONG_SHARD}, shard, nil //mutant:same-list
		default:
			return reply, shard, nil
		}
	}
	if failure != nil { //mutant:every-shard-clears
		return nil, failed, failure
	}
	reply, err := ask(last, cleared)
	if reply.GetClearance() != nil || reply.GetFailure() == clusterpb.Reply_FAILURE_NOT_CLEARED {
		reply = &clusterpb.Reply{Failure: clusterpb.Reply_FAILURE_WRONG_SHARD}
	}
	return reply, last, err
}
