package owner

import (
	"testing"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// halfDown is a store of two shards. The room named "far" is on the second, which is down.
type halfDown struct{ Store }

func (halfDown) Available(shard int) bool { return shard == 0 }
func (halfDown) Linked(int) bool          { return true }
func (halfDown) Chain(room string) []int  { return []int{map[string]int{"far": 1}[room]} }

func TestAMoveIsRefusedWhileTheOtherShardIsDown(t *testing.T) {
	for _, c := range []struct {
		to      string
		refused bool
	}{{"near", false}, {"far", true}} {
		state := room.Restore(&logpb.State{Settings: &logpb.Settings{Version: room.Version}})
		m := &movers{ownership: &ownership{host: &Host{Store: halfDown{}}, state: state}, flushes: &flushes{}}
		entry := &logpb.Entry{Event: &signalpb.Event{}, Detail: &logpb.Entry_Moving{Moving: &logpb.Moving{To: c.to, Participants: []uint32{1}}}}
		m.keepInvited(&Session{move: &move{Moving: entry.GetMoving(), invited: map[uint32]bool{1: true}}}, entry)
		if forRetry := entry.Event.GetRejected().GetRetryAfterMs() > 0; forRetry != c.refused || (entry.Detail == nil) != c.refused {
			t.Errorf("a move to %s comes to %v", c.to, entry)
		}
	}
}
