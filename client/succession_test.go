package client

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

func TestANominatedClientShowsTheProofOnlyToAnOldOwnerThatStillSends(t *testing.T) {
	inCall(t, func(r *rig) {
		notices := func() int {
			time.Sleep(time.Second)
			return len(slices.DeleteFunc(r.takeDatagrams(stun.IsMessage), func(d sentDatagram) bool { return d.to != workerOf(1) }))
		}
		r.nameStandby(1)
		r.nominate(2, workerOf(2))
		if sent := notices(); sent != 0 {
			r.t.Errorf("a silent old owner got %d datagrams", sent)
		}
		for sequence := range uint64(5) {
			r.receiver(r.protect(1, audioSSRC, 1000+sequence, false, []byte("\x00old")), workerOf(1))
		}
		if sent := notices(); sent != noticeSends {
			r.t.Errorf("an old owner that sends got %d datagrams", sent)
		}
	})
}
