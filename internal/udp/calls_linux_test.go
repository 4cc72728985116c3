//go:build !portable

package udp

import (
	"net/netip"
	"testing"
	"time"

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

func TestSegmentationRestsAfterRefusalsAndComesBack(t *testing.T) {
	sender, receiver := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	// segmented sends two datagrams, and reports whether they were offered as one batch.
	segmented := func(refuse int) bool {
		if err := unix.SetsockoptInt(sender.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, refuse); err != nil {
			t.Fatal(err)
		}
		want := [][]byte{[]byte("one"), []byte("two")}
		for _, data := range want {
			sender.Queue(Path{Remote: receiver.Addr()}, data)
		}
		sender.Flush()
		expect(t, receiver, sender.Addr(), want...)
		return sender.calls.gsoBatches.list[0].count == 2
	}
	for i := range gsoTimeout + gsoRest {
		if got := segmented(1); got != (i < gsoTimeout) {
			t.Fatalf("send %d was segmented: %v", i, got)
		}
	}
	if first, second := segmented(0), segmented(0); !first || !second {
		t.Error("segmentation did not come back")
	}
}

func TestASmallBufferAndItsOverflowsAreReported(t *testing.T) {
	sender, receiver := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	if err := unix.SetsockoptInt(receiver.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 4096); err != nil || receiver.CheckBuffers() == nil {
		t.Fatalf("a small buffer passed the check: %v", err)
	}
	const sent = 50
	for range sent {
		sender.Queue(Path{Remote: receiver.Addr()}, make([]byte, 1000))
		sender.Flush()
	}
	var received, overflows int
	for deadline := time.Now().Add(10 * time.Second); received+overflows < sent && time.Now().Before(deadline); {
		received, overflows = received+len(receiver.Receive()), overflows+int(receiver.TakeOverflows())
	}
	if overflows == 0 || received+overflows != sent {
		t.Errorf("of %d, %d were received and %d counted as dropped", sent, received, overflows)
	}
}

func TestADatedArrivalKeepsItsLocalAddress(t *testing.T) {
	for address, local := range map[string]netip.Addr{"127.0.0.1:0": {}, "0.0.0.0:0": netip.MustParseAddr("127.0.0.1")} {
		server, client := listen(t, address), listen(t, "127.0.0.1:0")
		if err := server.DateArrivals(); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			client.Queue(Path{Remote: netip.AddrPortFrom(client.Addr().Addr(), server.Addr().Port())}, []byte("beat"))
			client.Flush()
			var got []Datagram
			for deadline := time.Now().Add(5 * time.Second); len(got) == 0 && time.Now().Before(deadline); {
				got = server.Receive()
			}
			if len(got) != 1 || got[0].To != local || time.Since(time.Unix(0, got[0].Arrived)).Abs() > time.Hour {
				t.Fatalf("a socket on %s received %v", address, got)
			}
		}
	}
}
