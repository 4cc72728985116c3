package owner

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestARecorderThatIsLostWithItsWorkerInAnOutageIsMissedFromThatOn(t *testing.T) {
	claim := &logpb.Claim{TimeUs: 30e6, SilenceUs: 2e6, OutageUs: 20e6}
	for taken, want := range map[int64]time.Duration{1e6: 10 * time.Second, 40e6: 40 * time.Second} {
		if got := lastKnownAlive(&logpb.Recording{ChangedUs: taken}, claim); got != want {
			t.Errorf("one that took its recording at %d us was last known to run at %v", taken, got)
		}
	}
}
