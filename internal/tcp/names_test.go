package tcp

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowNames answers as a resolver does whose first server is down.
func slowNames(answer *atomic.Value) *names {
	return newNames(func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		select {
		case <-time.After(5 * time.Second):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if ip, ok := (*answer.Load().(*any)).(string); ok {
			return []netip.Addr{netip.MustParseAddr(ip)}, nil
		}
		return nil, (*answer.Load().(*any)).(error)
	})
}

func TestImpatientDialsGetPastASlowNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Value
		n := slowNames(&answer)
		// try makes attempts of 2 s each for half a minute, and returns what the last one found.
		try := func(next any) (ips []netip.Addr) {
			answer.Store(&next)
			for range 15 {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				ips, _ = n.resolve(ctx, "store")
				<-ctx.Done()
				cancel()
			}
			return ips
		}
		first, moved := []netip.Addr{netip.MustParseAddr("127.0.0.1")}, []netip.Addr{netip.MustParseAddr("127.0.0.2")}
		for _, step := range []struct {
			what   string
			answer any
			want   []netip.Addr
		}{
			{"the first answer", "127.0.0.1", first},
			{"a move", "127.0.0.2", moved},
			{"no server answers", &net.DNSError{IsTimeout: true}, moved},
			{"the name is gone", &net.DNSError{IsNotFound: true}, nil},
		} {
			if got := try(step.answer); !slices.Equal(got, step.want) {
				t.Errorf("%s: got %v, want %v", step.what, got, step.want)
			}
		}
		time.Sleep(lookupLimit)
	})
}

func TestDialTriesEveryAddressOfAName(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	n := newNames(func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("::ffff:127.0.0.1")}, nil
	})
	conn, err := n.dial(t.Context(), "tcp", "store:"+port)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = conn.Close(), listener.Close()
	if _, err := n.dial(t.Context(), "tcp", "store:"+port); err == nil {
		t.Error("nothing listens, and yet there is no error")
	}
}
