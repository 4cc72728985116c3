package forward

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestSuccessorsKnowWhereARelaySawAStandardClient(t *testing.T) {
	b := newBench(t)
	b.members[0].transport.Unsignalled = true
	for _, address := range []string{"here", "there"} {
		b.members[0].NoteRelayedFrom([]byte(address))
		for range 2 {
			b.wait(time.Second / 2)
			b.handOff(logpb.Claim_CAUSE_FAILED)
			if got := string(b.members[0].RelayedFrom()); got != address {
				t.Errorf("the successor has %q, want %q", got, address)
			}
		}
	}
}
