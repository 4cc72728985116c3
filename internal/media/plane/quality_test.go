package plane

import (
	"testing"

	"github.com/lanternwork/lantern/internal/media/forward"
)

func TestOnlyRecentLossMakesATransportLossy(t *testing.T) {
	before := forward.Quality{Sent: 1000, Nacked: 500, Received: 1000, Repaired: 500}
	for total, want := range map[forward.Quality]bool{
		before: false,
		{Sent: 1020, Nacked: 505, Received: 1020, Repaired: 505}: false,
		{Sent: 3000, Nacked: 530, Received: 3000, Repaired: 530}: false,
		{Sent: 3000, Nacked: 540, Received: 3000, Repaired: 500}: true,
		{Sent: 3000, Nacked: 500, Received: 3000, Repaired: 540}: true,
	} {
		if got := lossy(since(before, total)); got != want {
			t.Errorf("%+v: lossy is %t", total, got)
		}
	}
}
