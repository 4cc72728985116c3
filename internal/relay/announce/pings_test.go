package announce

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
)

func TestOnlyARelayOfTheSameMachineStandsInForASilentOne(t *testing.T) {
	own, sibling, distant := netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.1:2"), netip.MustParseAddrPort("10.0.0.2:1")
	a := New(Config{Pools: []Pool{{Relays: []string{"relays:1"}}}})
	a.names[0][0].addresses.Store(&[]netip.AddrPort{own, sibling, distant})
	f := a.NewFlow(ice.ID{1}, nil, 1, false)
	via := tunnel.Header{Flow: f.ID, Client: tunnel.Client{Address: netip.MustParseAddrPort("192.0.2.1:1")}}
	f.Start()
	f.Reached(own, via)
	expect := func(intervals int, want ...netip.AddrPort) {
		t.Helper()
		for range intervals {
			var got []netip.AddrPort
			for _, p := range a.takePings() {
				got = append(got, p.to)
			}
			if !slices.Equal(got, want) || f.Takes(sibling, via) != slices.Contains(want, sibling) || f.Takes(distant, via) {
				t.Fatalf("it pings %v and takes the sibling: %v; want %v", got, f.Takes(sibling, via), want)
			}
		}
	}
	for range 2 {
		f.Heard()
		expect(pingAfter)
		expect(searchAfter-pingAfter, own)
		expect(10, own, sibling)
	}
}
