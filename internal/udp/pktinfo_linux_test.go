package udp

import (
	"net/netip"
	"testing"
	"time"
)

// Linux answers at every address of 127.0.0.0/8.
func TestAnUnboundSocketAnswersFromTheAddressThatWasAsked(t *testing.T) {
	for _, c := range []struct{ bind, client, asked string }{
		{"0.0.0.0:0", "127.0.0.1:0", "127.0.0.2"},
		{"[::]:0", "127.0.0.1:0", "127.0.0.2"},
		{"[::]:0", "[::1]:0", "::1"},
	} {
		t.Run(c.bind+" at "+c.asked, func(t *testing.T) {
			server, client := listen(t, c.bind), listen(t, c.client)
			asked := netip.AddrPortFrom(netip.MustParseAddr(c.asked), server.Addr().Port())
			client.Queue(Path{Remote: asked}, []byte("ping"))
			client.Flush()
			var got []Datagram
			for deadline := time.Now().Add(5 * time.Second); len(got) == 0 && time.Now().Before(deadline); {
				got = server.Receive()
			}
			if len(got) != 1 || got[0].To != asked.Addr() {
				t.Fatalf("received %v", got)
			}
			back := got[0].Path()
			for _, want := range [][][]byte{{[]byte("alone")}, {[]byte("a batch"), []byte("of two")}} {
				for _, data := range want {
					server.Queue(back, data)
				}
				server.Flush()
				expect(t, client, asked, want...)
			}
		})
	}
}
