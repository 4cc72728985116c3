package poll_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

func TestDatagramsComeInOrderWithTheirArrival(t *testing.T) {
	const sockets, burst = 150, 40 // Each is more than one system call takes.
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	loopback, origin := netip.MustParseAddr("127.0.0.1"), time.Now()
	server, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	must(err)
	defer server.Close()
	must(server.SetReadDeadline(origin.Add(time.Minute)))
	address := server.LocalAddr().(*net.UDPAddr).AddrPort()
	poller, err := poll.New(origin)
	must(err)
	defer poller.Close()

	missing := sockets * burst
	for i := range sockets {
		next, opened := 0, time.Since(origin)
		socket, err := poller.Open(loopback, time.Duration(i%5)*10*time.Millisecond, func(d []byte, from netip.AddrPort, at time.Duration) {
			if len(d) != 2 || d[0] != byte(i) || d[1] != byte(next) || from != address || at < opened-time.Millisecond || at > time.Since(origin)+time.Millisecond {
				t.Errorf("socket %d got %v from %v at %v", i, d, from, at)
			}
			next, missing = next+1, missing-1
		})
		must(err)
		defer socket.Close()
		must(socket.Bind())
		socket.Send([]byte{0}, address)
		_, client, err := server.ReadFromUDPAddrPort(make([]byte, 1))
		must(err)
		for n := range burst {
			_, err := server.WriteToUDPAddrPort([]byte{byte(i), byte(n)}, client)
			must(err)
		}
	}
	for missing > 0 && time.Since(origin) < time.Minute {
		if !poller.Poll() {
			time.Sleep(time.Millisecond)
		}
	}
	if missing != 0 {
		t.Errorf("%d datagrams are missing", missing)
	}
}
