package standstill

import (
	"encoding/binary"
	"encoding/gob"
	"io"
	"net/netip"
	"runtime"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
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
	socket, err := listen(paths.Listen)
	if err != nil {
		return err
	}
	measured := &record{measurements: measurements{Spans{}, map[int][]Delay{}}}
	began := time.Now()
	e := &ear{measured: measured, began: began, heard: map[int]time.Time{}, queues: map[int]queue{}, throttled: throttling()}
	go func() {
		own := binary.BigEndian.AppendUint32(make([]byte, 0, probeSize), uint32(paths.Host))
		own = binary.BigEndian.AppendUint64(own, uint64(began.UnixNano()))
		for {
			for _, peer := range paths.Peers {
				socket.send(binary.BigEndian.AppendUint64(own, uint64(time.Since(began))), peer)
			}
			for datagram, came := range socket.waiting {
				if len(datagram) == probeSize && paths.Peers[senderOf(datagram)].IsValid() {
					e.hear(datagram, came)
				}
			}
			// After any other sleep, Go's monitor thread wakes a dozen times.
			runtime.Gosched()
			actor.Rest(probeEvery - time.Since(began)%probeEvery)
		}
	}()
	return measured.serve(questions, out, func() {})
}

func senderOf(datagram []byte) (host int) { return int(binary.BigEndian.Uint32(datagram)) }

// ear turns the arrivals of probes into silences and delays.
type ear struct {
	measured  *record
	began     time.Time
	heard     map[int]time.Time
	queues    map[int]queue
	throttled string
}

func (e *ear) hear(datagram []byte, came time.Time) {
	host := senderOf(datagram)
	if last, before := e.heard[host]; before && came.Sub(last) >= probeEvery+least {
		counts := throttling()
		if counts == e.throttled {
			e.measured.add(host, Span{last.Add(probeEvery), came})
		}
		e.throttled = counts
	}
	e.heard[host] = came
	q := e.queues[host]
	if q.observe(binary.BigEndian.Uint64(datagram[4:]), time.Duration(binary.BigEndian.Uint64(datagram[12:])), came.Sub(e.began)) {
		e.measured.addDelay(host, Delay{came, q.delay})
	}
	e.queues[host] = q
}
