//go:build !portable

package udp

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnUnboundSocketSendsFromTheAddressThatItIsGiven(t *testing.T) {
	for _, address := range []string{"0.0.0.0:0", "[::]:0"} {
		t.Run(address, func(t *testing.T) {
			sender, receiver := listen(t, address), listen(t, "127.0.0.1:0")
			source := netip.MustParseAddr("127.0.0.2")
			sender.SendFrom(source)
			send := func(want ...[]byte) {
				for _, data := range want {
					sender.Queue(receiver.Addr(), data)
				}
				sender.Flush()
				expect(t, receiver, netip.AddrPortFrom(source, sender.Addr().Port()), want...)
			}
			send([]byte("alone"))
			send([]byte("a train"), []byte("of two"))
			// Without checksums the kernel refuses GSO batches.
			if err := unix.SetsockoptInt(sender.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
				t.Fatal(err)
			}
			send([]byte("a train"), []byte("cut up"))
		})
	}
}
