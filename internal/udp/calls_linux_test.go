//go:build !portable

package udp

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestABatchThatIsCutUpKeepsItsSource(t *testing.T) {
	for _, address := range []string{"0.0.0.0:0", "[::]:0"} {
		t.Run(address, func(t *testing.T) {
			sender, receiver := listen(t, address), listen(t, "127.0.0.1:0")
			// Without checksums the kernel refuses GSO batches.
			if err := unix.SetsockoptInt(sender.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
				t.Fatal(err)
			}
			path, want := Path{receiver.Addr(), netip.MustParseAddr("127.0.0.2")}, [][]byte{[]byte("a batch"), []byte("cut up")}
			for _, data := range want {
				sender.Queue(path, data)
			}
			sender.Flush()
			expect(t, receiver, netip.AddrPortFrom(path.Local, sender.Addr().Port()), want...)
		})
	}
}
