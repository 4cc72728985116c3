package e2e

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/pion/srtp/v3"

	"github.com/lanternwork/lantern/client"
)

// datagram is one that passed a client's socket.
type datagram []byte

func (d datagram) isDTLS() bool { return d[0] >= 20 && d[0] < 64 }
func (d datagram) isRTCP() bool { return d[0]>>6 == 2 && d[1] >= 192 && d[1] < 224 }
func (d datagram) isRTP() bool  { return d[0]>>6 == 2 && !d.isRTCP() }
func (d datagram) isVP8() bool  { return d.isRTP() && d[1]&0x7f == 96 }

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
	slots   map[uint32]int // by SSRC
}

type socket struct {
	client.Socket
	wire           *wire
	keys           client.Keys
	worker         netip.AddrPort // where it sent last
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
		kept := datagram(slices.Clone(d))
		w.mu.Lock()
		s.received = append(s.received, kept)
		in, left := w.in, s.left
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
		s.sent, s.worker = append(s.sent, kept), to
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
	keys.Socket.(*socket).keys = keys
}

func (w *wire) setSlots(ssrcs []uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for slot, ssrc := range ssrcs {
		w.slots[ssrc] = slot
	}
}

// current returns a copy of the newest socket's record.
func (w *wire) current() socket {
	w.mu.Lock()
	defer w.mu.Unlock()
	return *w.sockets[len(w.sockets)-1]
}

// audit checks both directions under each set of keys.
func (w *wire) audit(t *testing.T, who string) {
	t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	transports := map[string]*socket{}
	for _, s := range w.sockets {
		for _, d := range slices.Concat(s.received, s.sent) {
			if d[0] == 21 {
				t.Errorf("%s: a DTLS alert crossed the wire", who)
			}
		}
		if all := transports[string(s.keys.WorkerKey)]; all != nil {
			all.received, all.sent = append(all.received, s.received...), append(all.sent, s.sent...)
		} else if s.keys.WorkerKey != nil {
			transports[string(s.keys.WorkerKey)] = &socket{keys: s.keys, received: slices.Clone(s.received), sent: slices.Clone(s.sent)}
		}
	}
	for _, s := range transports {
		if _, err := indexes(s.sent, s.keys.ClientKey, s.keys.ClientSalt); err != nil {
			t.Errorf("from %s: %v", who, err)
		}
		uses, err := indexes(s.received, s.keys.WorkerKey, s.keys.WorkerSalt)
		if err = cmp.Or(err, rising(uses, w.slots)); err != nil {
			t.Errorf("to %s: %v", who, err)
		}
	}
}

// use is an SRTP or SRTCP index that protected a packet.
type use struct {
	ssrc    uint32
	index   uint64
	control bool
}

// indexes finds each datagram's index by trial, and fails if one comes twice.
// It maps each to the datagram's first CSRC, which from a worker is the epoch.
func indexes(datagrams []datagram, key, salt []byte) (map[use]uint32, error) {
	context, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
	if err != nil {
		return nil, err
	}
	uses := map[use]uint32{}
	for _, d := range datagrams {
		var u use
		switch {
		case d.isRTCP():
			u = use{binary.BigEndian.Uint32(d[4:]), uint64(binary.BigEndian.Uint32(d[len(d)-4:]) &^ (1 << 31)), true}
			_, err = context.DecryptRTCP(nil, d, nil)
		case d.isRTP():
			for rollovers := range uint32(8) {
				u = use{ssrc: d.ssrc(), index: uint64(rollovers)<<16 | uint64(d.sequence())}
				context.SetROC(u.ssrc, rollovers)
				if _, err = context.DecryptRTP(nil, d, nil); err == nil {
					break
				}
			}
		default:
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("%+v: %w", u, err)
		}
		if _, twice := uses[u]; twice {
			return nil, fmt.Errorf("%+v protected two packets", u)
		}
		uses[u] = binary.BigEndian.Uint32(d[12:])
	}
	return uses, nil
}

// rising checks that in each slot, and each RTX stream, a higher (SSRC, index) never has a lower epoch.
func rising(uses map[use]uint32, slots map[uint32]int) error {
	epochs := map[int]uint32{}
	for _, u := range slices.SortedFunc(maps.Keys(uses), func(a, b use) int {
		return cmp.Or(cmp.Compare(a.ssrc, b.ssrc), cmp.Compare(a.index, b.index))
	}) {
		stream, isSlot := slots[u.ssrc]
		if !isSlot {
			stream = -int(u.ssrc)
		}
		if u.control {
			continue
		}
		if uses[u] < epochs[stream] {
			return fmt.Errorf("%+v of epoch %d is above an index of epoch %d", u, uses[u], epochs[stream])
		}
		epochs[stream] = uses[u]
	}
	return nil
}

func TestTheAuditCatchesARepeatAndARegression(t *testing.T) {
	key, salt := make([]byte, 16), make([]byte, 12)
	sealer, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
	if err != nil {
		t.Fatal(err)
	}
	packet := func(epoch, ssrc, sequence byte) datagram {
		sealed, err := sealer.EncryptRTP(nil, []byte{0x81, 96, 0, sequence, 0, 0, 0, 0, 0, 0, 0, ssrc, 0, 0, 0, epoch}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return sealed
	}
	for name, second := range map[string]datagram{"": packet(2, 4, 6), "repeat": packet(2, 4, 5), "lower index": packet(2, 4, 4), "lower SSRC": packet(2, 2, 9)} {
		uses, err := indexes([]datagram{packet(1, 4, 5), second}, key, salt)
		if err = cmp.Or(err, rising(uses, map[uint32]int{2: 0, 4: 0})); (err == nil) != (name == "") {
			t.Errorf("%q: got %v", name, err)
		}
	}
}
