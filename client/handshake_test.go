package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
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
		r.answerCheck(1)
		if len(r.takeDatagrams(isDTLS)) == 0 || r.Stats().Reconnects > 0 {
			r.t.Errorf("the hello was not repeated at the first answer: %+v", r.Stats())
		}
		time.Sleep(handshakeTimeout + 2*failedHandshakePause)
		if r.Stats().Reconnects != 1 {
			r.t.Errorf("a handshake that got no answer was not given up: %+v", r.Stats())
		}
	})
}

// A worker whose keys have waited out a store outage sends nothing under them until it hears from the client again.
func TestTheEndOfAHandshakeIsShownToTheWorker(t *testing.T) {
	inRig(t, func(r *rig) {
		r.step(func(time.Duration) { r.transport.certificate = nil })
		r.attach(1, false)
		r.answerCheck(1)
		isSTUN := func(d []byte) bool { return d[0] < 4 }
		r.takeDatagrams(isSTUN)
		r.transport.finishHandshake(testKeys)
		if len(r.takeDatagrams(isSTUN)) == 0 {
			r.t.Error("the client waits for its next routine check")
		}
	})
}

// A drain's old owner has sent the last flight by the time that its successor has the keys, but the successor's route may be read first.
func TestAHandshakeThatADrainOvertakesIsFinished(t *testing.T) {
	inRig(t, func(r *rig) {
		r.attach(1, false)
		r.answerCheck(1)
		first := r.transport
		r.arrive(r.audio(1, 1000))
		r.attach(2, true)
		r.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Route{Route: routeOf(2)}})
		r.arrive(r.audio(2, 1001))
		first.finishHandshake(testKeys)
		r.wantGiven("epoch 2 frame 1001")
		if r.Stats().Reconnects > 0 {
			r.t.Fatal("the handshake was given up")
		}
		r.answerCheck(2)
		time.Sleep(2 * silence)
		r.wantSendingTo(2)
	})
}

func TestAHandshakeThatCannotFinishAfterAMoveIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		seamless, keyed bool
		after           time.Duration
	}{
		"a crash":                    {false, true, 0},
		"a drain before the keys":    {true, false, 0},
		"a drain and no last flight": {true, true, silence},
	} {
		inRig(t, func(r *rig) {
			r.attach(1, false)
			r.answerCheck(1)
			route := routeOf(2)
			route.Keyed = c.keyed
			r.attachWith(2, route, c.seamless)
			time.Sleep(c.after + time.Millisecond)
			if r.Stats().Reconnects != 1 {
				r.t.Errorf("after %s there were %d new transports", name, r.Stats().Reconnects)
			}
		})
	}
}
