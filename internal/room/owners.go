package room

import (
	"slices"

	"github.com/lanternwork/lantern/proto/logpb"
)

// rememberedTenures is more claims than a client stays away for.
const rememberedTenures = 16

// tenures says who had the last epochs. A store that has gone back gives them out again, but to
// other workers: one that outlived the loss would have started an era.
type tenures []*logpb.Tenure

func (all tenures) after(claim *logpb.Claim) tenures {
	if claim.Previous == nil {
		return all // A client of another history's first claim was in no meeting of this log.
	}
	return newest(append(all, &logpb.Tenure{Epoch: claim.Epoch, Worker: claim.Owner.GetId()}), rememberedTenures)
}

// deny reports that the log gave an epoch to another worker than this one, which is 0 if it is not known.
func (all tenures) deny(epoch, worker uint64) bool {
	return worker != 0 && slices.ContainsFunc(all, func(t *logpb.Tenure) bool { return t.Epoch == epoch && t.Worker != worker })
}

func (all tenures) has(epoch Epoch) bool {
	return slices.ContainsFunc(all, func(t *logpb.Tenure) bool { return Epoch(t.Epoch) == epoch })
}
