package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/sim/check/tap"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// datagram is one that passed a client's socket.
type datagram []byte

func (d datagram) isDTLS() bool  { return d[0] >= 20 && d[0] < 64 }
func (d datagram) isAlert() bool { return d[0] == 21 }
func (d datagram) isRTCP() bool  { return d[0]>>6 == 2 && d[1] >= 192 && d[1] < 224 }
func (d datagram) isRTP() bool   { return d[0]>>6 == 2 && !d.isRTCP() }
func (d datagram) isVP8() bool   { return d.isRTP() && d[1]&0x7f == 96 }

func (d datagram) sequence() uint16 { return binary.BigEndian.Uint16(d[2:]) }
func (d datagram) ssrc() uint32     { return binary.BigEndian.Uint32(d[8:]) }

// A filter stands in the way of datagrams, and calls pass, now or later, for those that get through.
type filter func(d datagram, pass func())

func dropping(unwanted func(datagram) bool) filter {
	return func(d datagram, pass func()) {
		if !unwanted(d) {
			pass()
		}
	}
}

// wire is a client's network. It records every datagram, lost ones too.
type wire struct {
	mu      sync.Mutex
	in, out filter
	sockets []*socket
	// senders has the source of each datagram that has reached any socket.
	senders []string
	routes  [][]uint32 // The SSRCs of each.
	// route is the newest, and paired has the numbers of those of its standbys that have sent a check.
	route  *signalpb.Route
	paired []uint64
	// forgotten is an address from which nothing gets in, until the client sends there.
	forgotten string
}

type socket struct {
	client.Socket
	wire           *wire
	keys           client.Keys
	worker         netip.AddrPort // where it last sent anything but STUN
	received, sent []datagram
	// left is set once the client has closed it. It stays open as a tap, to see what a zombie still sends there.
	left bool
}

func (w *wire) filter(in, out filter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.in, w.out = in, out
}

func (w *wire) listen(receive client.Receiver) (_ client.Socket, err error) {
	s := &socket{wire: w}
	s.Socket, err = client.ListenUDP(func(d []byte, from netip.AddrPort) {
		kept, sender := datagram(slices.Clone(d)), netip.AddrPortFrom(from.Addr().Unmap(), from.Port()).String()
		w.mu.Lock()
		s.received, w.senders = append(s.received, kept), append(w.senders, sender)
		switch {
		case !kept.isCheck():
		case slices.Contains(w.route.GetStandbyAddresses(), sender):
			w.paired = append(w.paired, w.route.Standby)
		case slices.Contains(w.route.GetSecondStandbyAddresses(), sender):
			w.paired = append(w.paired, w.route.SecondStandby)
		}
		in, left := w.in, s.left || sender == w.forgotten
		w.mu.Unlock()
		if !left {
			in.apply(kept, func() { receive(slices.Clone(kept), from) })
		}
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sockets = append(w.sockets, s)
	return s, err
}

func (s *socket) Send(datagrams [][]byte, to netip.AddrPort) {
	for _, d := range datagrams {
		kept := datagram(slices.Clone(d))
		s.wire.mu.Lock()
		s.sent = append(s.sent, kept)
		if !kept.isSTUN() {
			s.worker = to
		}
		if to.String() == s.wire.forgotten {
			s.wire.forgotten = ""
		}
		out := s.wire.out
		s.wire.mu.Unlock()
		out.apply(kept, func() { s.Socket.Send([][]byte{kept}, to) })
	}
}

func (s *socket) Close() error {
	s.wire.mu.Lock()
	defer s.wire.mu.Unlock()
	s.left = true
	return nil
}

// close closes the sockets for good.
func (w *wire) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.sockets {
		_ = s.Socket.Close()
	}
}

func (f filter) apply(d datagram, pass func()) {
	if f == nil {
		pass()
	} else {
		f(d, pass)
	}
}

func (w *wire) setKeys(keys client.Keys) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s, overUDP := keys.Socket.(*socket); overUDP {
		s.keys = keys
	}
}

func (w *wire) addRoute(route *signalpb.Route) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if route != nil {
		w.paired = slices.DeleteFunc(w.paired, func(n uint64) bool { return n != route.Standby && n != route.SecondStandby })
		w.route, w.routes = route, append(w.routes, route.Ssrcs)
	}
}

// current returns a copy of the newest socket's record.
func (w *wire) current() socket {
	w.mu.Lock()
	defer w.mu.Unlock()
	return *w.sockets[len(w.sockets)-1]
}

// audit checks both directions of every socket.
func (w *wire) audit(t *testing.T, who string) {
	t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	in, out := tap.Tap{}, tap.Tap{Resends: true}
	for _, s := range w.sockets {
		if slices.ContainsFunc(slices.Concat(s.received, s.sent), datagram.isAlert) {
			t.Errorf("%s: a DTLS alert crossed the wire", who)
		}
		if s.keys.WorkerKey == nil {
			continue
		}
		if err := errors.Join(in.AddKey(s.keys.WorkerKey, s.keys.WorkerSalt), inspect(&in, s.received)); err != nil {
			t.Errorf("to %s: %v", who, err)
		}
		if err := errors.Join(out.AddKey(s.keys.ClientKey, s.keys.ClientSalt), inspect(&out, s.sent)); err != nil {
			t.Errorf("from %s: %v", who, err)
		}
	}
	for _, ssrcs := range w.routes {
		in.AddRoute(ssrcs)
	}
	for _, r := range in.Regressions() {
		t.Errorf("to %s: %s", who, r.What)
	}
}

// inspect fails at the first packet that fits no key and index, or whose index was used before.
func inspect(direction *tap.Tap, datagrams []datagram) error {
	scratch := new(tap.Scratch)
	for _, d := range datagrams {
		if !d.isRTP() && !d.isRTCP() {
			continue
		}
		if p, ok := direction.Inspect(d, 0, scratch); !ok {
			return fmt.Errorf("no key and index fit % x", d[:12])
		} else if p.Reused != nil {
			return p.Reused
		}
	}
	return nil
}
