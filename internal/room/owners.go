package room

import (
	"slices"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
)

// rememberedTenures is more claims than a client stays away for.
const rememberedTenures = 16

// tenures says who had the last epochs. It shows up a client that was served under a claim which the store has lost.
type tenures []*logpb.Tenure

func (all tenures) after(claim *logpb.Claim) tenures {
	if claim.Previous == nil {
		return all
	}
	if len(all) == 0 {
		all = tenures{{Epoch: uint64(epochs.Before(claim)), Worker: claim.Previous.Id}}
	}
	return slice.Newest(append(all, &logpb.Tenure{Epoch: claim.Epoch, Worker: claim.Owner.GetId()}), 1+rememberedTenures)
}

// lack reports that the log has leapt over an epoch, or gave it to another worker than this one, which is 0 if it is not known.
func (all tenures) lack(epoch, worker uint64) bool {
	if i := slices.IndexFunc(all, func(t *logpb.Tenure) bool { return t.Epoch == epoch }); i >= 0 {
		return worker != 0 && all[i].Worker != worker
	}
	return len(all) > 0 && all[0].Epoch < epoch
}
