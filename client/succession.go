package client

import (
	"net/netip"
	"time"

	"github.com/pion/stun/v4"
)

const (
	// Nothing answers a succession notice, so it goes out after 50, 150 and 350 ms.
	// Reaching the successor comes first.
	noticeSends = 3
	firstNotice = 50 * time.Millisecond
	// successionAttribute is the STUN attribute that holds the proof.
	successionAttribute stun.AttrType = 0xc0e5
)

// notice shows a worker that may still be running the proof that it was replaced.
type notice struct {
	proof    []byte
	username stun.Username
	password stun.MessageIntegrity
	to       []netip.AddrPort
	sends    int
	sendAt   time.Duration
	// held says that it has yet to be released.
	held bool
}

// plan addresses a proof, if there is one, to the worker of an ICE session that is ending.
func (n *notice) plan(old *ice, proof []byte) {
	*n = notice{held: len(proof) > 0, proof: proof, username: old.username(), password: old.password, to: old.candidates}
	if old.selected.IsValid() {
		n.to = []netip.AddrPort{old.selected}
	}
}

// release has the notice sent, once the worker shows that it still runs, or the client can no longer tell.
// A crowd's notices would only flood the machine of one that has died.
func (n *notice) release(t *transport, now time.Duration) {
	if n.held {
		n.held = false
		t.c.alarm.set(&n.sendAt, now+firstNotice)
	}
}

func (n *notice) tick(t *transport, now time.Duration) {
	if !t.c.alarm.due(&n.sendAt, now) {
		return
	}
	m, err := buildSTUN(
		stun.NewType(stun.MethodBinding, stun.ClassIndication), stun.TransactionID, n.username,
		stun.RawAttribute{Type: successionAttribute, Value: n.proof}, n.password, stun.Fingerprint,
	)
	if err != nil {
		return
	}
	for _, to := range n.to {
		t.socket.Send([][]byte{m.Raw}, to)
	}
	n.sends++
	if n.sends < noticeSends {
		t.c.alarm.set(&n.sendAt, now+firstNotice<<n.sends)
	}
}
