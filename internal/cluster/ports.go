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
)

// Free ports come in blocks from below the range that the kernel hands to outgoing sockets, one of
// which could otherwise take the port of a node that is down. Each block has a lock: a port of
// another range, which its cluster stays bound to. So no cluster touches another's ports, even to try them.
const (
	blockSize = 8
	blocks    = 2496
	firstLock = 10240
	firstFree = 32768 - blocks*blockSize
)

// ports hands out port numbers, each for both TCP and UDP.
type ports struct {
	first int
	used  map[netip.Addr]int
	locks []io.Closer
}

func newPorts(first int) *ports { return &ports{first: first, used: map[netip.Addr]int{}} }

// ReservePorts returns n ports on loopback, which no cluster or other caller gets until release is called.
func ReservePorts(n int) (run []netip.AddrPort, release func(), err error) {
	p := newPorts(0)
	run, err = p.take(loopback, n)
	return run, p.release, err
}

// take returns n consecutive ports.
func (p *ports) take(ip netip.Addr, n int) ([]netip.AddrPort, error) {
	if p.first != 0 {
		from := p.first + p.used[ip]
		p.used[ip] += n
		if from+n-1 > math.MaxUint16 {
			return nil, fmt.Errorf("%s has too few ports from %d on", ip, p.first)
		}
		return consecutive(ip, from, n), nil
	}
	var err error
	for range 1000 {
		run := consecutive(ip, firstFree+blockSize*rand.IntN(blocks-n/blockSize), n)
		if err = p.reserve(run); err == nil {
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

// reserve locks the blocks of a run that starts one, and checks that no other program has its ports.
func (p *ports) reserve(run []netip.AddrPort) error {
	var locks []io.Closer
	for i, address := range run {
		var err error
		if i%blockSize == 0 {
			// One lock serves all of a host's addresses, since a server may bind them all.
			var lock *net.UDPConn
			if lock, err = net.ListenUDP("udp4", &net.UDPAddr{IP: loopback.AsSlice(), Port: firstLock + (int(address.Port())-firstFree)/blockSize}); err == nil {
				locks = append(locks, lock)
			}
		}
		if err == nil {
			err = errors.Join(tryBind(address, syscall.SOCK_STREAM), tryBind(address, syscall.SOCK_DGRAM))
		}
		if err != nil {
			closeAll(locks)
			return err
		}
	}
	p.locks = append(p.locks, locks...)
	return nil
}

// tryBind binds a port and lets it go. Meanwhile nothing may fork, or the child would keep the port for a moment more.
func tryBind(address netip.AddrPort, kind int) error {
	ip, port := address.Addr(), int(address.Port())
	family, name := syscall.AF_INET6, syscall.Sockaddr(&syscall.SockaddrInet6{Addr: ip.As16(), Port: port})
	if ip.Is4() {
		family, name = syscall.AF_INET, &syscall.SockaddrInet4{Addr: ip.As4(), Port: port}
	}
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(family, kind, 0)
	if err != nil {
		return err
	}
	return errors.Join(syscall.Bind(fd, name), syscall.Close(fd))
}

func (p *ports) release() { closeAll(p.locks) }

func closeAll(all []io.Closer) {
	for _, closer := range all {
		_ = closer.Close()
	}
}
