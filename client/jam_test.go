package client

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// beginCheck has an idle client, which has a standby, send its routine check now.
func (r *rig) beginCheck() {
	r.step(func(time.Duration) { r.transport.ice.checkAt = 0 }) // nameStandby would swallow an earlier one.
	r.nameStandby(1)
	r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
	r.step(func(now time.Duration) { r.transport.ice.check(now) })
}

func (r *rig) saidLost() bool {
	return slices.ContainsFunc(r.conn().take(), func(m *signalpb.ClientMessage) bool { return m.GetReach().GetLost() })
}

func TestAStallOfItsOwnNetworkHasAnIdleClientSendAlmostNothing(t *testing.T) {
	inCall(t, func(r *rig) {
		r.beginCheck()
		r.set(true, 1000)
		r.SetAttributes(map[string]string{"a": "b"})
		before := r.tally()
		time.Sleep(1400 * time.Millisecond)
		checks, sent := len(r.takeDatagrams(stun.IsMessage)), r.tally()
		if checks > 2 || sent.pings > before.pings+1 || sent.dials > before.dials {
			t.Errorf("%d checks, %d pings and %d dials", checks, sent.pings-before.pings, sent.dials-before.dials)
		}
		time.Sleep(3600 * time.Millisecond)
		checks += len(r.takeDatagrams(stun.IsMessage))
		if dials := r.tally().dials - before.dials; checks > 4 || dials > 4 || r.saidLost() {
			t.Errorf("in 5 s: %d checks and %d dials, or it blamed its worker", checks, dials)
		}
	})
}

func TestAnIdleClientWhoseGatewayAnswersSoonSaysThatItsWorkerIsLost(t *testing.T) {
	inCall(t, func(r *rig) {
		r.beginCheck()
		if took := r.until(r.saidLost); took > lostAfter+100*time.Millisecond {
			t.Errorf("it took %v", took)
		}
		if checks := len(r.takeDatagrams(stun.IsMessage)); checks < 4 {
			t.Errorf("%d checks may all have been lost by chance", checks)
		}
	})
}

func TestTwoChecksCloseTogetherDoNotPutOffTheWordThatTheWorkerIsLost(t *testing.T) {
	inCall(t, func(r *rig) {
		r.beginCheck()
		time.Sleep(silence / 3)
		r.step(r.transport.ice.check)
		if took := r.until(r.saidLost); took > lostAfter+100*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestALatePongIsNoEvidenceAgainstTheWorker(t *testing.T) {
	inCall(t, func(r *rig) {
		r.beginCheck()
		r.set(true, 1000)
		time.Sleep(time.Second)
		var nonce uint64
		r.step(func(time.Duration) { nonce = uint64(r.signal.conn.pingSent) })
		r.say(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Pong{Pong: &signalpb.Ping{Nonce: nonce}}})
		time.Sleep(time.Second)
		if r.saidLost() {
			t.Error("it blamed its worker for a queue that had dropped its checks")
		}
	})
}

func TestAClientWithNoStandbyLeavesAGatewayThatFailedWithItsWorkerAtOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		first := r.conn()
		r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
		r.set(true, 0)
		if took := r.until(func() bool { return r.conn() != first }); took > idleInterval+silence+20*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestALeapOfTheRoundTripIsReportedOnlyIfItLasts(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		answerAfter := func(delay time.Duration) (reports int) {
			r.step(func(now time.Duration) { r.transport.ice.check(now) })
			time.Sleep(delay)
			r.answerCheck(1)
			r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
			conn := r.conn()
			r.mu.Lock()
			defer r.mu.Unlock()
			reports, conn.checks = len(conn.checks), nil
			return reports
		}
		r.step(func(time.Duration) { r.transport.ice.checkAt, r.transport.ice.rtt = 0, time.Second }) // No check is repeated.
		time.Sleep(checksSettle)
		answerAfter(10 * time.Millisecond)
		for beat, want := range []int{0, 0, 1} {
			if reports := answerAfter(800 * time.Millisecond); reports != want {
				t.Errorf("slow answer %d brought %d reports", beat+1, reports)
			}
			for range 4 {
				r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
				time.Sleep(time.Second)
			}
		}
	})
}

func TestAStandbyThatHasTakenOverNoLongerExcusesASilentGateway(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		r.nominate(2, workerOf(2))
		r.attach(2, true)
		first := r.conn()
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
		r.set(true, 0)
		if took := r.until(func() bool { return r.conn() != first }); took > idleInterval+silence+20*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

// padding returns the probe that a successor sends on a silent slot.
func (r *rig) padding(index uint64) []byte {
	p := rtp.Packet{Header: rtp.Header{Version: 2, Padding: true, PaddingSize: 1, SSRC: audioSSRC, SequenceNumber: uint16(index), CSRC: []uint32{1, 0}}}
	return must(r.toClient.EncryptRTP(nil, must(p.Marshal()), nil))
}

func TestTheEndOfABurstOfProbesAlarmsNoIdleClient(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		r.step(func(now time.Duration) { r.transport.ice.checkAt = now + beatInterval })
		before := r.tally()
		r.arrive(r.padding(1), r.padding(2), r.padding(3))
		time.Sleep(time.Second)
		if checks, pings := len(r.takeDatagrams(stun.IsMessage)), r.tally().pings-before.pings; checks > 0 || pings > 0 {
			t.Errorf("%d checks and %d pings", checks, pings)
		}
	})
}

func TestAnIdleClientWaitsAMomentForItsNomination(t *testing.T) {
	inCall(t, func(r *rig) {
		toSuccessor := func(d sentDatagram) bool { return d.to == workerOf(2) }
		r.nameStandby(1)
		r.attach(2, false)
		time.Sleep(stall - time.Millisecond)
		if slices.ContainsFunc(r.takeDatagrams(stun.IsMessage), toSuccessor) {
			t.Error("it checked while the nomination may have been on its way")
		}
		time.Sleep(2 * time.Millisecond)
		if !slices.ContainsFunc(r.takeDatagrams(stun.IsMessage), toSuccessor) {
			t.Error("it did not check, though no nomination came")
		}
	})
}
