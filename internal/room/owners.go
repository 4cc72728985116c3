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
		return all
	}
	if len(all) == 0 {
		all = tenures{{Epoch: uint64(Before(claim)), Worker: claim.Previous.Id}}
	}
	return newest(append(all, &logpb.Tenure{Epoch: claim.Epoch, Worker: claim.Owner.GetId()}), 1+rememberedTenures)
}

// later leaves out the oldest, which may be the log's first claim. A client of another history's first claim was in no meeting of this log.
func (all tenures) later() tenures { return all[min(1, len(all)):] }

// deny reports that the log gave an epoch to another worker than this one, which is 0 if it is not known.
func (all tenures) deny(epoch, worker uint64) bool {
	return worker != 0 && slices.ContainsFunc(all, func(t *logpb.Tenure) bool { return t.Epoch == epoch && t.Worker != worker })
}

// lack is deny, and also true of an epoch that the log has passed over, as it does at a new era.
func (all tenures) lack(epoch, worker uint64) bool {
	return all.deny(epoch, worker) || len(all) > 0 && all[0].Epoch < epoch && !all.has(Epoch(epoch))
}

func (all tenures) has(epoch Epoch) bool {
	return slices.ContainsFunc(all, func(t *logpb.Tenure) bool { return Epoch(t.Epoch) == epoch })
}
