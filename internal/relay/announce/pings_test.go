package announce

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
)

// Its worker is out of touch with the store.
func TestOnlyARelayOfTheSameMachineStandsInForASilentOne(t *testing.T) {
	own, sibling, distant := netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.1:2"), netip.MustParseAddrPort("10.0.0.2:1")
	a := New(Config{Pools: []Pool{{Public: []netip.AddrPort{netip.MustParseAddrPort("203.0.113.1:1")}, Relays: []string{"relays:1"}}}})
	a.names[0][0].addresses.Store(&[]netip.AddrPort{own, sibling, distant})
	f := a.NewFlow(ice.ID{1}, nil, 1, false, func() bool { return false })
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
		expect(standInAfter-pingAfter, own)
		expect(10, own, sibling)
	}
}

func TestAWorkerThatHearsTheStoreSearchesAtThePublicAddress(t *testing.T) {
	own, distant, public := netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:1"), netip.MustParseAddrPort("203.0.113.1:1")
	a := New(Config{Pools: []Pool{{Public: []netip.AddrPort{public, netip.MustParseAddrPort("[2001:db8::1]:1")}}}})
	f := a.NewFlow(ice.ID{1}, nil, 1, false, func() bool { return true })
	via := tunnel.Header{Flow: f.ID, Client: tunnel.Client{Address: netip.MustParseAddrPort("192.0.2.1:1")}}
	f.Start()
	f.Reached(own, via)
	for silence := 1; silence <= searchAfter; silence++ {
		pings := a.takePings()
		search, searches := tunnel.ParseSearch(pings[len(pings)-1].datagram)
		if searches != (silence == searchAfter) || f.Takes(distant, via) != searches {
			t.Fatalf("after %d intervals it sends %v, and takes a distant relay: %v", silence, pings, f.Takes(distant, via))
		}
		if searches && (len(pings) != 2 || pings[1].to != public || search != tunnel.NewSearch(ice.ID{1}, f.ID)) {
			t.Errorf("it sends %v", pings)
		}
	}
}
