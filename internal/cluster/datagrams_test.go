package cluster

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestAnIsolationCutsDatagramsToo(t *testing.T) {
	listen := func() (*net.UDPConn, netip.AddrPort) {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	c := &Cluster{network: newNetwork()}
	defer c.network.close()
	callee, caller := &Process{Role: Worker, cluster: c}, &Process{Role: Worker, cluster: c}
	c.processes = []*Process{callee, caller}
	var echo, worker *net.UDPConn
	echo, callee.Listen = listen()
	worker, caller.Listen = listen()
	store, _ := listen()
	go eachDatagram(echo, func(d []byte, from netip.AddrPort) { _, _ = echo.WriteToUDPAddrPort(d, from) })
	if err := c.network.proxyDatagrams(netip.AddrPortFrom(loopback, 0), callee); err != nil {
		t.Fatal(err)
	}
	advertised := c.network.listeners[0].(*net.UDPConn).LocalAddr()

	answered := func(from *net.UDPConn, expected bool) bool {
		wait := 50 * time.Millisecond
		if expected {
			wait = time.Minute
		}
		_ = from.SetReadDeadline(time.Now().Add(wait))
		_, _ = from.WriteTo([]byte("probe"), advertised)
		_, source, err := from.ReadFrom(make([]byte, 16))
		return err == nil && source.String() == advertised.String()
	}
	both := []*Process{callee, caller}
	for name, want := range map[string]struct {
		isolated      map[*Process]isolation
		worker, store bool
	}{
		"nobody":                       {nil, true, true},
		"the callee":                   {map[*Process]isolation{callee: {from: FromServers}}, false, false},
		"the caller":                   {map[*Process]isolation{caller: {from: FromServers}}, false, true},
		"the callee from the store":    {map[*Process]isolation{callee: {from: FromStore}}, true, false},
		"the callee from the gateways": {map[*Process]isolation{callee: {from: FromGateways}}, true, true},
		"both together":                {map[*Process]isolation{callee: {FromServers, both}, caller: {FromServers, both}}, true, false},
	} {
		c.network.set(func() { c.network.isolated = want.isolated })
		if answered(worker, want.worker) != want.worker || answered(store, want.store) != want.store {
			t.Errorf("with %s isolated, want answers for the worker: %v, and the store: %v", name, want.worker, want.store)
		}
	}
}
