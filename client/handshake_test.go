package client

import (
	"bytes"
	"testing"
	"time"
)

func isDTLS(d []byte) bool { return d[0] >= 20 && d[0] < 64 }

func TestTheHelloFollowsTheFirstCheckWithoutWaiting(t *testing.T) {
	inRig(t, func(r *rig) {
		r.attach(1, false)
		if sent := r.takeDatagrams(func([]byte) bool { return true }); len(sent) < 3 || isDTLS(sent[0].data) || !bytes.Equal(sent[0].data, sent[1].data) || !isDTLS(sent[2].data) {
			r.t.Errorf("the client sent %v, want a check twice and then a hello", sent)
		}
	})
}

func TestAHandshakeWaitsOutAFirewall(t *testing.T) {
	inRig(t, func(r *rig) {
		r.attach(1, false)
		time.Sleep(3 * handshakeTimeout)
		r.takeDatagrams(isDTLS)
		if r.answerCheck(1); len(r.takeDatagrams(isDTLS)) == 0 || r.Stats().Reconnects > 0 {
			r.t.Errorf("the hello was not repeated at the first answer: %+v", r.Stats())
		}
		if time.Sleep(handshakeTimeout + 2*failedHandshakePause); r.Stats().Reconnects != 1 {
			r.t.Errorf("a handshake that got no answer was not given up: %+v", r.Stats())
		}
	})
}
