package cluster

import (
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	sockets "github.com/shirou/gopsutil/v4/net"
)

func TestALinkThatOneLookSkipsIsStillCut(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	n := newNetwork()
	defer n.close()
	var looks atomic.Int32
	n.sockets = func(kind string, pid int32) ([]sockets.ConnectionStat, error) {
		if looks.Add(1) == 1 {
			return nil, nil
		}
		return sockets.ConnectionsPidWithoutUids(kind, pid)
	}
	self := &Process{Role: Gateway, run: &run{os: &os.Process{Pid: os.Getpid()}}}
	n.isolated[self] = isolation{FromStore, []*Process{self}}
	store, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer func() { _ = store.Close() }()
	address, err := n.proxy(netip.AddrPortFrom(loopback, 0), &Process{Role: Store}, store.Addr().(*net.TCPAddr).AddrPort())
	check(err)
	conn, err := net.Dial("tcp", address.String())
	check(err)
	defer func() { _ = conn.Close() }()

	for cut, deadline := false, time.Now().Add(20*time.Second); !cut; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the link is not cut")
		}
		n.set(func() {
			for _, link := range n.links {
				cut = n.cut(link)
			}
		})
	}
}
