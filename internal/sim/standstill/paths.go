package standstill

import (
	"encoding/binary"
	"encoding/gob"
	"io"
	"net"
	"net/netip"
	"time"
)

const probeEvery = 5 * time.Millisecond

// Paths is a host's part in the controls of paths. Each of its peers must have it as a peer too.
type Paths struct {
	Host   int
	Listen netip.AddrPort
	Peers  map[int]netip.AddrPort
}

// Prober sends plain datagrams to a host's peers, and notes when theirs stay away. A nil one measures nothing.
type Prober struct{ child *child }

// Start returns nil where there are no controls.
func (p Paths) Start() (*Prober, error) {
	c, err := startInRealTime(nil, prober, p)
	if c == nil {
		return nil, err
	}
	return &Prober{c}, nil
}

// Silences returns, by peer, each silence that has ended. That of a host which never comes back is not among them.
func (p *Prober) Silences() (Spans, error) {
	if p == nil {
		return nil, nil
	}
	return p.child.spans()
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
	go func() {
		own := binary.BigEndian.AppendUint32(nil, uint32(paths.Host))
		for range time.Tick(probeEvery) {
			for _, peer := range paths.Peers {
				_, _ = socket.WriteToUDPAddrPort(own, peer) // The peer measures the loss.
			}
		}
	}()
	measured := &record{spans: Spans{}}
	go func() {
		heard, throttled := map[int]time.Time{}, throttling()
		for datagram := make([]byte, 8); ; {
			n, err := socket.Read(datagram)
			host, now := int(binary.BigEndian.Uint32(datagram)), time.Now()
			if _, known := paths.Peers[host]; err != nil || n != 4 || !known {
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
		}
	}()
	return measured.serve(questions, out, func() {})
}
