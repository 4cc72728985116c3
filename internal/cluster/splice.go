package cluster

import (
	"net"
	"net/netip"
)

// accept serves each connection in a goroutine, until the listener is closed.
func accept(listener net.Listener, serve func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go serve(conn)
	}
}

// splice joins a connection to a new one to an address. It calls wait before it
// passes on any bytes or a close, so a wait that blocks acts like lost packets.
func splice(near net.Conn, to netip.AddrPort, wait func()) {
	far, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(to))
	if err != nil {
		_ = near.Close()
		return
	}
	go pump(near, far, wait)
	pump(far, near, wait)
}

// pump copies one way, and then closes the side that it wrote to.
func pump(to, from net.Conn, wait func()) {
	defer func() { _ = to.Close() }()
	buffer := make([]byte, 16<<10)
	for {
		size, err := from.Read(buffer)
		wait()
		if err != nil {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			return
		}
	}
}

func portOf(address net.Addr) uint16 { return address.(*net.TCPAddr).AddrPort().Port() }
