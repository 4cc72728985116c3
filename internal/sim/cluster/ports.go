package cluster

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// Free ports come from below the range that the kernel hands to outgoing
// sockets, one of which could otherwise take the port of a node that is down.
const (
	lowestPort  = 10240
	highestPort = 32767
)

// blockSize is how many ports a server has. Every run of ports starts at a multiple of it.
const blockSize = 4

type purpose bool

const (
	// forServer ports take TCP, and all but the first may take UDP as well. forMedia ports take only UDP.
	forServer purpose = false
	forMedia  purpose = true
)

// ports hands out port numbers. A free port is one that both TCP and UDP can bind. To reserve a
// block we stay bound to its first port with the protocol that its process does not use there,
// so no other cluster finds the block free, even while that process is down.
type ports struct {
	first int
	used  map[netip.Addr]int
	held  []io.Closer
}

func newPorts(first int) *ports { return &ports{first: first, used: map[netip.Addr]int{}} }

// take returns n consecutive ports.
func (p *ports) take(ip netip.Addr, use purpose, n int) ([]netip.AddrPort, error) {
	if p.first != 0 {
		from := p.first + p.used[ip]
		if p.used[ip] += n; from+n-1 > math.MaxUint16 {
			return nil, fmt.Errorf("%s has too few ports from %d on", ip, p.first)
		}
		return consecutive(ip, from, n), nil
	}
	var err error
	for range 1000 {
		run := consecutive(ip, lowestPort+blockSize*rand.IntN((highestPort-lowestPort-n)/blockSize), n)
		if err = p.reserve(run, use); err == nil {
			return run, nil
		}
	}
	return nil, fmt.Errorf("found no free port: %w", err)
}

func consecutive(ip netip.Addr, from, n int) []netip.AddrPort {
	run := make([]netip.AddrPort, n)
	for i := range run {
		run[i] = netip.AddrPortFrom(ip, uint16(from+i))
	}
	return run
}

func (p *ports) reserve(run []netip.AddrPort, use purpose) error {
	var held []io.Closer
	for i, address := range run {
		hold, err := reserve(address, use)
		if err != nil {
			closeAll(held)
			return err
		}
		if i%blockSize == 0 {
			held = append(held, hold)
		} else {
			_ = hold.Close()
		}
	}
	p.held = append(p.held, held...)
	return nil
}

func reserve(address netip.AddrPort, use purpose) (io.Closer, error) {
	bindTCP := func() (io.Closer, error) { return net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address)) }
	bindUDP := func() (io.Closer, error) { return net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)) }
	bindOther, bindOwn := bindUDP, bindTCP
	if use == forMedia {
		bindOther, bindOwn = bindTCP, bindUDP
	}
	hold, err := bindOther()
	if err != nil {
		return nil, err
	}
	probe, err := bindOwn()
	if err != nil {
		_ = hold.Close()
		return nil, err
	}
	return hold, probe.Close()
}

// bindReserved binds a port that was found free a moment ago. A child that was
// forked just then shares the socket that found it so, until that child has started.
func bindReserved[S any](bind func() (S, error)) (S, error) {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if socket, err := bind(); !errors.Is(err, syscall.EADDRINUSE) || time.Since(began) > time.Second {
			return socket, err
		}
	}
}

func (p *ports) release() { closeAll(p.held) }

func closeAll(all []io.Closer) {
	for _, closer := range all {
		_ = closer.Close()
	}
}
