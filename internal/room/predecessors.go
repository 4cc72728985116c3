package room

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// An owner that was replaced is remembered for predecessorMemory, among the last few.
const rememberedPredecessors, predecessorMemory = 8, time.Hour

// predecessors lists the earlier owners that the log does not show to have stopped, oldest
// first. The one that replaced such an owner may never have got to tell it. Each is replaced and never changed.
type predecessors []*logpb.Predecessor

// FailedOwners returns the earlier owners that may still forward, and have no handoff to make.
func (s *State) FailedOwners() []*logpb.Predecessor {
	return slices.DeleteFunc(slices.Clone(s.predecessors), (*logpb.Predecessor).GetHandingOver)
}

// CrashBefore returns when the owner before the present one took the room over from another that had crashed, or 0 if it did not.
func (s *State) CrashBefore() time.Duration {
	if n := len(s.predecessors); n >= 2 && !s.predecessors[n-2].HandingOver {
		return time.Duration(s.predecessors[n-2].ReplacedUs) * time.Microsecond
	}
	return 0
}

func (all predecessors) after(claim *logpb.Claim) (kept predecessors) {
	orderly := claim.Cause == logpb.Claim_CAUSE_DRAINED || claim.Previous.GetId() == claim.Owner.GetId()
	for _, p := range all {
		if claim.TimeUs-p.ReplacedUs < predecessorMemory.Microseconds() {
			p = proto.CloneOf(p)
			// A drain's successor that claims the room again has had no handoff.
			p.HandingOver = p.HandingOver && claim.Cause == logpb.Claim_CAUSE_DRAINED
			kept = append(kept, p)
		}
	}
	if claim.Previous == nil {
		return kept
	}
	if len(kept) == rememberedPredecessors {
		i := max(slices.IndexFunc(kept, (*logpb.Predecessor).GetHandingOver), 0)
		kept = slices.Delete(kept, i, i+1)
	}
	return append(kept, &logpb.Predecessor{Worker: claim.Previous, Epoch: uint64(epochs.Before(claim)), ReplacedUs: claim.TimeUs, HandingOver: orderly})
}

// note takes each entry. Any shows that its owner has started.
func (all *predecessors) note(event *signalpb.Event) {
	*all = slices.DeleteFunc(*all, (*logpb.Predecessor).GetHandingOver)
	// People time out, and guests give up, when no gateway can reach the owner.
	if event == nil || event.GetGuest() != nil || event.GetLeft().GetReason() == signalpb.Leave_REASON_TIMED_OUT {
		return
	}
	for i, p := range *all {
		if !p.Overruled {
			(*all)[i] = proto.CloneOf(p)
			(*all)[i].Overruled = true
		}
	}
}
