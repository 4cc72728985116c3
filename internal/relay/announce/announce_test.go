package announce

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

var key = tunnel.NewKey([]byte("secret"))

// threePools has one relay in each pool, whose port is the pool's number.
func threePools() *Announcer {
	a := New(Config{Pools: slices.Repeat([]Pool{{Relays: []string{"relay:1"}}}, 3), Key: key})
	for pool, names := range a.names {
		names[0].addresses.Store(&[]netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), uint16(pool))})
	}
	return a
}

// round returns what each pool is told, and the size of the largest datagram.
func round(a *Announcer, all bool) (told [3][]*clusterpb.Flow, largest int) {
	due, sequence, _ := a.take(all)
	for pool := range told {
		a.tell(pool, due, sequence, func(to netip.AddrPort, datagram []byte) {
			told[to.Port()], largest = append(told[to.Port()], key.Open(datagram).Flows...), max(largest, len(datagram))
		})
	}
	return told, largest
}

func counts(told [3][]*clusterpb.Flow, _ int) [3]int {
	return [3]int{len(told[0]), len(told[1]), len(told[2])}
}

func TestAFlowIsAnnouncedOnlyWhereItsClientMayBe(t *testing.T) {
	a := threePools()
	expect := func(when string, all bool, want [3]int) {
		t.Helper()
		if got := counts(round(a, all)); got != want {
			t.Errorf("%s, the pools were told of %v flows, want %v", when, got, want)
		}
	}
	f := a.NewFlow(ice.ID{15: 1}, nil, 2, true, func() bool { return false })
	expect("before it starts", true, [3]int{})
	f.Start()
	for range retries + 1 {
		expect("while the client is sought", false, [3]int{1, 1, 1})
	}
	expect("after its tries", false, [3]int{})
	f.Reached(netip.MustParseAddrPort("[::1]:60000"), tunnel.Header{Flow: f.ID + 2})
	expect("once it is found in the pool of an earlier configuration", false, [3]int{0, 1, 1})
	f.Reached(netip.MustParseAddrPort("[::1]:60000"), tunnel.Header{Flow: f.ID + 1})
	expect("once it is in its own", true, [3]int{0, 1, 0})
	f.Close()
	f.Reached(netip.MustParseAddrPort("[::1]:60000"), tunnel.Header{Flow: f.ID})
	expect("after it has closed", false, [3]int{})
	expect("after it has closed", true, [3]int{})
}

func TestAnAnnouncementFitsTheSmallestMTU(t *testing.T) {
	const flows = 33
	for keys := 1; keys <= 60; keys++ {
		a := threePools()
		a.sequence = 1 << 40
		passwords := append(slices.Repeat([]string{strings.Repeat("p", 24)}, keys-1), strings.Repeat("n", 24))
		for range flows {
			f := a.NewFlow(ice.ID{}, passwords, math.MaxUint64, false, nil)
			f.Start()
			f.Reached(netip.MustParseAddrPort("[::1]:60000"), tunnel.Header{Flow: f.ID})
		}
		told, largest := round(a, true)
		if len(told[0]) != flows || largest > 1280-48 {
			t.Fatalf("with %d keys, %d of %d flows were announced, and the largest datagram had %d bytes", keys, len(told[0]), flows, largest)
		}
		if got := told[0][0].Passwords; len(got) < min(keys, 40) || !slices.Contains(got, passwords[keys-1]) {
			t.Fatalf("with %d keys, a flow has the passwords %q", keys, got)
		}
	}
}

func TestAPoolIsParsed(t *testing.T) {
	var p Pool
	if err := p.UnmarshalText([]byte("203.0.113.5:443,[2001:db8::5]:443=relays:7891, 10.0.0.2:7891")); err != nil || len(p.Public) != 2 || p.Relays[1] != "10.0.0.2:7891" {
		t.Errorf("got %v, %v", p, err)
	}
	for _, bad := range []string{"", "203.0.113.5:443", "relay.example.com:443=a:1", "203.0.113.5:0=a:1", "203.0.113.5:443=", "203.0.113.5:443=a", "203.0.113.5:443=:1", "203.0.113.5:443=a:70000"} {
		if p.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}

func TestRelaysOutlastTheNameServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, answers := newName("relays:7891"), []int{1, 0, 2}
		go n.follow(t.Context(), func(context.Context, string, string) (ips []netip.Addr, err error) {
			ips, answers = slices.Repeat([]netip.Addr{netip.IPv6Loopback()}, answers[0]), answers[1:]
			if len(ips) == 0 {
				err = errors.New("no answer")
			}
			return ips, err
		})
		for i, want := range []int{1, 1, 2} {
			synctest.Wait()
			if len(*n.addresses.Load()) != want {
				t.Errorf("after look-up %d there are %v, want %d", i+1, *n.addresses.Load(), want)
			}
			if i < 2 {
				time.Sleep(resolveInterval)
			}
		}
	})
}

func TestARelayNeedsTheIPVersionOfTheMediaPort(t *testing.T) {
	for _, c := range []struct {
		media, relay string
		reached      bool
	}{
		{"::1", "127.0.0.1:1", false}, {"0.0.0.0", "[::1]:1", false},
		{"::", "127.0.0.1:1", true}, {"::1", "[::1]:1", true}, {"127.0.0.1", "127.0.0.1:1", true}, {"::1", "relays:1", true},
	} {
		pool := Pool{Relays: []string{c.relay}}
		if err := pool.CheckReach(netip.MustParseAddr(c.media)); (err == nil) != c.reached {
			t.Errorf("%s from %s: %v", c.relay, c.media, err)
		}
	}
}
