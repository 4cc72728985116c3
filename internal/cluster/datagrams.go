package cluster

import (
	"errors"
	"net"
	"net/netip"

	sockets "github.com/shirou/gopsutil/v4/net"
)

// someStoreNode stands for the sender of a datagram until it is known which node that is.
var someStoreNode = &Process{Role: Store}

// proxyDatagrams relays the UDP between other servers and a worker, and drops it where a link would be cut.
func (n *network) proxyDatagrams(address netip.AddrPort, to *Process) error {
	near, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	n.set(func() { n.listeners = append(n.listeners, near) })
	go func() {
		// Each sender has a socket of its own toward the worker, so that answers find their way back.
		inward := newDelayLine(n.oneWay)
		defer inward.close()
		flows := map[netip.AddrPort]*net.UDPConn{}
		eachDatagram(near, func(datagram []byte, from netip.AddrPort) {
			if flows[from] == nil {
				far, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to.Listen))
				if err != nil {
					return
				}
				flows[from] = far
				n.identify(to.cluster, from)
				go n.relayAnswers(near, far, from, to)
			}
			if far := flows[from]; n.passes(from, to) {
				inward.pass(datagram, func(data []byte) { _, _ = far.Write(data) }) // It is lost, as on any network.
			}
		})
		for _, far := range flows {
			_ = far.Close()
		}
	}()
	return nil
}

// relayAnswers passes on what a worker sends back to one sender.
func (n *network) relayAnswers(near, far *net.UDPConn, sender netip.AddrPort, worker *Process) {
	outward := newDelayLine(n.oneWay)
	defer outward.close()
	eachDatagram(far, func(answer []byte, _ netip.AddrPort) {
		if n.passes(sender, worker) {
			outward.pass(answer, func(data []byte) { _, _ = near.WriteToUDPAddrPort(data, sender) }) // It is lost, as on any network.
		}
	})
}

// eachDatagram reads until the socket is closed.
func eachDatagram(conn *net.UDPConn, handle func(datagram []byte, from netip.AddrPort)) {
	for buffer := make([]byte, 2048); ; {
		size, from, err := conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil { // Otherwise the worker is down.
			handle(buffer[:size], netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
		}
	}
}

func (n *network) passes(from netip.AddrPort, to *Process) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.cut(&relay{from: n.senders[from], to: to})
}

// identify finds out whose socket an address is. A worker sends from the port of its
// links. A store node sends from any, which takes a look-up that the datagrams do not wait for.
func (n *network) identify(c *Cluster, from netip.AddrPort) {
	sender, known := someStoreNode, false
	if workers := c.find(func(p *Process) bool { return p.Listen == from }); len(workers) > 0 {
		sender = workers[0]
	}
	n.set(func() {
		_, known = n.senders[from]
		if !known {
			n.senders[from] = sender
		}
	})
	if known || sender != someStoreNode {
		return
	}
	go func() {
		for _, node := range c.Processes(Store) {
			if pid, running := node.PID(); running {
				open, _ := sockets.ConnectionsPidWithoutUids("udp", int32(pid)) // It fails for a node that has just exited.
				for _, socket := range open {
					if socket.Laddr.Port == uint32(from.Port()) {
						n.set(func() { n.senders[from] = node })
					}
				}
			}
		}
	}()
}
