package client

import (
	"net/netip"
	"time"

	"github.com/pion/stun/v4"
)

const (
	// Nothing answers a succession notice, so it goes out after 0, 100 and 300 ms.
	noticeSends  = 3
	noticeRepeat = 100 * time.Millisecond
	// successionAttribute is the STUN attribute that holds the proof.
	successionAttribute stun.AttrType = 0xc0e5
)

// notice shows a worker that may still be running the proof that it was replaced.
type notice struct {
	datagram []byte
	to       []netip.AddrPort
	sends    int
	sendAt   time.Duration
}

// newNotice addresses a proof to the worker of an ICE session that is ending.
func newNotice(old *ice, proof []byte, now time.Duration) notice {
	m, err := stun.Build(
		stun.NewType(stun.MethodBinding, stun.ClassIndication), stun.TransactionID, old.username(),
		stun.RawAttribute{Type: successionAttribute, Value: proof}, old.password, stun.Fingerprint,
	)
	if err != nil || len(proof) == 0 {
		return notice{}
	}
	n := notice{datagram: m.Raw, to: old.candidates, sendAt: now}
	if old.selected.IsValid() {
		n.to = []netip.AddrPort{old.selected}
	}
	return n
}

func (n *notice) tick(t *transport, now time.Duration) {
	if !t.c.alarm.due(&n.sendAt, now) {
		return
	}
	for _, to := range n.to {
		t.socket.Send([][]byte{n.datagram}, to)
	}
	if n.sends++; n.sends < noticeSends {
		t.c.alarm.set(&n.sendAt, now+time.Duration(n.sends)*noticeRepeat)
	}
}
