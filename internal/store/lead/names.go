package lead

import (
	"slices"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A name stays with a shard for as long as that has its log or its saved room. Otherwise only the last shard of its
// chain can take it, and only once all the earlier ones have passed it on. See journal/shard-growth.md.

// checkName reports whether this shard answers a call about a name. If it does not, it gives the call its failure.
func (t *Term) checkName(c *call, name string) bool {
	h, cleared := &t.pendingBatch.Header, c.request.GetClearance()
	switch first, last, listed := t.placeInChain(name); {
	case !listed:
		c.failure = clusterpb.Reply_FAILURE_WRONG_SHARD
	case t.outdated(): //mutant:list-behind
		c.failure = clusterpb.Reply_FAILURE_WRONG_SHARD
	case t.has(name):
	case !last:
		c.failure, c.clearance = clusterpb.Reply_FAILURE_PASSED_ON, &clusterpb.Clearance{ListVersion: h.ListVersion, Floor: h.Floor}
		if refused := t.refusals.latest(name); refused != 0 {
			c.clearance.RefusedAgoUs = max(h.Time-refused, 1)
		}
	case first:
	case cleared.GetListVersion() != h.ListVersion: //mutant:needs-clearance
		c.failure = clusterpb.Reply_FAILURE_NOT_CLEARED
	default:
		h.Floor = max(h.Floor, cleared.GetFloor()) //mutant:cleared-floor
		if ago := cleared.GetRefusedAgoUs(); ago != 0 {
			t.noteRefusalAt(name, h.Time-ago)
		}
	}
	return c.failure == clusterpb.Reply_FAILURE_UNSPECIFIED
}

// placeInChain says whether this shard is the first of a name's chain, the last, and in it at all.
func (t *Term) placeInChain(name string) (first, last, listed bool) {
	h := &t.pendingBatch.Header
	if h.Shards == 0 { // It is pending or has been taken out, unless an earlier release founded it and it has no place yet.
		return true, true, h.ListVersion == 0
	}
	chain := h.Layout().Chain(name)
	i := slices.Index(chain, int(h.Shard))
	return i == 0, i == len(chain)-1, i >= 0
}

func (t *Term) has(name string) bool {
	if t.placed(name) {
		return true
	}
	_, saved := t.pendingBatch.Saved(name)
	return saved //mutant:saved-stays
}

// latestList returns the highest version of the list that a live worker has named. If that is above
// the shard's own, its disks may have been restored, and the worker is about to give it the list.
func latestList(view []health.Observation) (version uint64) {
	for i := range view {
		if o := &view[i]; !o.Lost() {
			version = max(version, o.Hello.GetListVersion())
		}
	}
	return version
}

// followers leaves out the workers that have a later list than the shard. They send it heartbeats, but no Sync until it has that list.
func (t *Term) followers(view []health.Observation) []health.Observation {
	return slices.DeleteFunc(slices.Clone(view), func(o health.Observation) bool {
		return o.Hello.GetListVersion() > t.pendingBatch.Header.ListVersion //mutant:roll-awaits-list
	})
}

// yield forgets a name that a later shard has taken.
func (t *Term) yield(name string) {
	if _, last, listed := t.placeInChain(name); !listed || last || !t.has(name) {
		return
	}
	if claim := t.pendingBatch.Holder(name); claim != nil {
		t.delete(roomlog.Writer{Room: name, Epoch: claim.GetEpoch(), Worker: claim.GetOwner().GetId()})
		if owner := t.workers[claim.GetOwner().GetId()]; owner != nil {
			t.round.revokes = append(t.round.revokes, revoke{to: owner, room: name, epoch: claim.GetEpoch()})
		}
	}
	t.pendingBatch.Unsave(name)
}
