package client

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const largeSpread = time.Second

// crashLargeGateway returns whether the client has dialled since.
func (r *rig) crashLargeGateway() (dialled func() bool) {
	r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Attached{Attached: &signalpb.Attached{
		Attachment: 2, Participant: self, RedialSpreadMs: uint32(largeSpread.Milliseconds()),
	}}})
	before := r.tally().dials
	_ = r.conn().Close()
	return func() bool { return r.tally().dials > before }
}

func TestTheClientsOfALargeGatewaySpreadOutWhenItCrashes(t *testing.T) {
	var waits []time.Duration
	for range 40 {
		inCall(t, func(r *rig) {
			r.nameStandby(1)
			waits = append(waits, r.until(r.crashLargeGateway()))
		})
	}
	if first, last := slices.Min(waits), slices.Max(waits); last-first < largeSpread/2 || last > largeSpread {
		t.Errorf("they dialled from %v to %v after the crash", first, last)
	}
}

func TestAClientWithNoStandbyDialsAtOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		if dialled := r.crashLargeGateway(); !dialled() {
			r.t.Error("it waits, and would miss a handoff")
		}
	})
}

func TestARequestEndsTheWaitToDial(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		dialled := r.crashLargeGateway()
		r.tally()
		r.SetAttributes(map[string]string{"a": "b"})
		if !dialled() {
			r.t.Error("the request waits")
		}
	})
}

func TestAStallOfMediaEndsTheWaitToDial(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		for index := range uint64(50) {
			time.Sleep(20 * time.Millisecond)
			r.arrive(r.audio(1, index+1))
		}
		if took := r.until(r.crashLargeGateway()); took > stall {
			r.t.Errorf("it dialled %v after its last packet", took)
		}
	})
}

func TestAClientThatNeedsNoGatewayDoesNotHurryOneThatIsSlow(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		r.set(true, 1000)
		before := r.tally().dials
		_ = r.conn().Close()
		time.Sleep(1700 * time.Millisecond)
		if dials := r.tally().dials - before; dials > 2 {
			r.t.Errorf("%d dials while none was answered", dials)
		}
	})
}

func TestAClientThatNeedsNoGatewayWaitsForOneThatHasJustAcceptedIt(t *testing.T) {
	inCall(t, func(r *rig) {
		r.nameStandby(1)
		r.set(true, 0)
		before := r.tally().dials
		_ = r.conn().Close()
		time.Sleep(idleInterval)
		if dials := r.tally().dials - before; dials != 1 {
			r.t.Errorf("%d dials while its resume was on the way", dials)
		}
	})
}

// reports returns what the present connection has been told of the checks.
func (r *rig) reports() []*signalpb.Checks {
	conn := r.conn()
	r.mu.Lock()
	defer r.mu.Unlock()
	return conn.checks
}

func (r *rig) hearWorkerFor(length time.Duration) {
	for range length / time.Second {
		r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
		time.Sleep(time.Second)
	}
}

func TestAResumeRepeatsOnlyWhatTheOwnerLacks(t *testing.T) {
	for knows, want := range map[bool]int{true: 0, false: 1} {
		inCall(t, func(r *rig) {
			r.step(func(time.Duration) { r.transport.ice.checkAt = 0 }) // This worker answers no routine checks.
			r.nameStandby(1)
			r.hearWorkerFor(beatInterval)
			told := r.reports()[0]
			_ = r.conn().Close()
			attached := &signalpb.Attached{Attachment: 1, Participant: self, Route: routeOf(1)}
			attached.Route.Standby, attached.Route.StandbyAddresses = 2, routeOf(2).Addresses
			if knows {
				attached.Checks, attached.ConfirmedStandby = told, 2
			}
			r.one()
			r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Attached{Attached: attached}})
			r.hearWorkerFor(beatInterval)
			if sent, reports := r.conn().take(), r.reports(); len(sent) != want || len(reports) != want {
				r.t.Errorf("an owner that knows (%v) was sent %v and %v", knows, sent, reports)
			}
		})
	}
}

func TestTheReportsAfterATakeoverAreSpreadOut(t *testing.T) {
	var waits []time.Duration
	for range 40 {
		inCall(t, func(r *rig) {
			r.attach(2, false)
			r.answerCheck(2)
			waits = append(waits, r.until(func() bool { return len(r.reports()) > 0 }))
		})
	}
	if first, last := slices.Min(waits), slices.Max(waits); last-first < beatInterval/3 {
		t.Errorf("they came from %v to %v after it", first, last)
	}
}
