package clustertest

import (
	"net/netip"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
)

// FreeAddress returns a loopback address that stays free, for TCP and UDP, until the test ends.
// A port that the kernel chose and that was then closed may go to any other socket.
func FreeAddress(t testing.TB) netip.AddrPort {
	t.Helper()
	ports, release, err := cluster.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return ports[0]
}
