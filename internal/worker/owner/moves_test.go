package owner

import (
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// halfDown is a store of two shards. The room named "far" is on the second, which is down.
type halfDown struct{ Store }

func (halfDown) Available(shard int) bool { return shard == 0 }
func (halfDown) Chain(room string) []int  { return []int{map[string]int{"far": 1}[room]} }

func TestAMoveToARoomWhoseShardIsDownIsRefused(t *testing.T) {
	r := &requests{ownership: &ownership{host: &Host{Store: halfDown{}}}}
	for to, want := range map[string]signalpb.Error_Code{"near": 0, "far": signalpb.Error_CODE_UNAVAILABLE} {
		entry := &logpb.Entry{Detail: &logpb.Entry_Moving{Moving: &logpb.Moving{To: to}}}
		r.checkDestination(entry)
		if entry.Event.GetRejected().GetCode() != want || (entry.Detail == nil) != (want != 0) {
			t.Errorf("a move to %s comes to %v", to, entry)
		}
	}
}
