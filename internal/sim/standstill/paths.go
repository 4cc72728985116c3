package standstill

import (
	"encoding/binary"
	"encoding/gob"
	"io"
	"net"
	"net/netip"
	"time"
)

// A probe has its host's number, when its sender began, and the time since then.
const probeEvery, probeSize = 5 * time.Millisecond, 4 + 8 + 8

// Paths is a host's part in the controls of paths. Each of its peers must have it as a peer too.
type Paths struct {
	Host   int
	Listen netip.AddrPort
	Peers  map[int]netip.AddrPort
}

// Prober sends plain datagrams to a host's peers, and notes when theirs stay away or come late. A nil one measures nothing.
type Prober struct{ child *child }

// Start returns nil where there are no controls.
func (p Paths) Start() (*Prober, error) {
	c, err := startInRealTime(nil, prober, p)
	if c == nil {
		return nil, err
	}
	return &Prober{c}, nil
}

// Measured returns, by peer, each silence that has ended, and the delays. The silence of a host that never comes back is not among them.
func (p *Prober) Measured() (silences Spans, delays map[int][]Delay, err error) {
	if p == nil {
		return nil, nil, nil
	}
	all, err := p.child.ask()
	return all.Spans, all.Delays, err
}

// Close ends it.
func (p *Prober) Close() {
	if p != nil {
		p.child.stop()
	}
}

func probe(questions *gob.Decoder, out io.Writer) error {
	var paths Paths
	if err := questions.Decode(&paths); err != nil {
		return err
	}
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(paths.Listen))
	if err != nil {
		return err
	}
	began := time.Now()
	go func() {
		own := binary.BigEndian.AppendUint32(make([]byte, 0, probeSize), uint32(paths.Host))
		own = binary.BigEndian.AppendUint64(own, uint64(began.UnixNano()))
		for range time.Tick(probeEvery) {
			for _, peer := range paths.Peers {
				_, _ = socket.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(own, uint64(time.Since(began))), peer) // The peer measures the loss.
			}
		}
	}()
	measured := &record{measurements: measurements{Spans{}, map[int][]Delay{}}}
	go func() {
		heard, queues, throttled := map[int]time.Time{}, map[int]queue{}, throttling()
		for datagram := make([]byte, 2*probeSize); ; {
			n, err := socket.Read(datagram)
			host, now := int(binary.BigEndian.Uint32(datagram)), time.Now()
			if _, known := paths.Peers[host]; err != nil || n != probeSize || !known {
				continue
			}
			if last, before := heard[host]; before && now.Sub(last) >= probeEvery+least {
				counts := throttling()
				if counts == throttled {
					measured.add(host, Span{last.Add(probeEvery), now})
				}
				throttled = counts
			}
			heard[host] = now
			q := queues[host]
			if q.observe(binary.BigEndian.Uint64(datagram[4:]), time.Duration(binary.BigEndian.Uint64(datagram[12:])), now.Sub(began)) {
				measured.addDelay(host, Delay{now, q.delay})
			}
			queues[host] = q
		}
	}()
	return measured.serve(questions, out, func() {})
}
