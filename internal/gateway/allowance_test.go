package gateway_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const crowdSize = 1500

// crowd counts what a gateway's clients are told.
type crowd struct {
	callers               []*caller
	waitings, urged, gone atomic.Int32
}

// gather fills rooms of ten. Unless the clients' network is jammed, they hang up as soon as they are urged to go.
func gather(r *rig, jammed bool) *crowd {
	all := new(crowd)
	for i := range crowdSize {
		c, _ := r.enter(fmt.Sprint("room-", i/10), uint32(i%10+1))
		all.callers = append(all.callers, c)
	}
	for _, c := range all.callers {
		c.quiet()
		go all.listen(c, jammed)
	}
	time.Sleep(time.Second)
	return all
}

func (all *crowd) listen(c *caller, jammed bool) {
	for {
		_, data, err := c.ws.Read(c.t.Context())
		m := new(signalpb.ServerMessage)
		if err != nil || proto.Unmarshal(data, m) != nil {
			return
		}
		if m.GetWaiting().GetReason() != signalpb.Waiting_REASON_UNSPECIFIED {
			all.waitings.Add(1)
		}
		if m.GetTryElsewhere() == nil && m.GetClosed() == nil {
			continue
		}
		all.urged.Add(1)
		if jammed {
			time.Sleep(time.Second)
		}
		_ = c.ws.CloseNow()
		all.gone.Add(1)
		return
	}
}

func TestAStallSendsFewClientsAwayAndTellsFewToWait(t *testing.T) {
	inRig(t, 4, func(t *testing.T, r *rig) {
		all := gather(r, true)
		r.cutOff(0)
		time.Sleep(2 * time.Second)
		if waitings, urged := all.waitings.Load(), all.urged.Load(); waitings > crowdSize/4 || urged > crowdSize/8 {
			t.Errorf("of %d clients, %d were told to wait and %d to go", crowdSize, waitings, urged)
		}
	})
}

func TestAGatewayThatIsCutOffIsSoonEmptyIfItsClientsCanLeave(t *testing.T) {
	for _, workersHeard := range []int{0, 1} {
		t.Run(fmt.Sprint(workersHeard), func(t *testing.T) {
			inRig(t, 4, func(t *testing.T, r *rig) {
				all := gather(r, false)
				r.cutOff(workersHeard)
				time.Sleep(1600 * time.Millisecond)
				if gone := all.gone.Load(); gone < crowdSize {
					t.Errorf("only %d of %d clients have gone", gone, crowdSize)
				}
			})
		})
	}
}

func TestAGatewayThatStaysCutOffSendsEvenSlowClientsAway(t *testing.T) {
	inRig(t, 4, func(t *testing.T, r *rig) {
		all := gather(r, true)
		r.cutOff(0)
		time.Sleep(13 * time.Second) // Before the gateway would close them for their silence.
		if urged := all.urged.Load(); urged < crowdSize*4/5 {
			t.Errorf("only %d of %d clients were sent away", urged, crowdSize)
		}
	})
}

func TestInAnOutageWhoeverHasAskedIsToldAtOnceAndTheRestWithinTenSeconds(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		all := gather(r, true)
		c, _ := r.enter("room-0", 11)
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		r.setStore(false)
		within(t, 900*time.Millisecond, "the notice", func() { c.waiting(signalpb.Waiting_REASON_OUTAGE) })
		time.Sleep(10 * time.Second)
		if waitings := all.waitings.Load(); waitings < crowdSize {
			t.Errorf("only %d of %d clients were told", waitings, crowdSize)
		}
	})
}

func TestALinkOutlastsAStallInWhichNoOtherCanBeHad(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, before := r.enter("r", 1)
		r.workers[0].silent.Store(true)
		time.Sleep(3 * time.Second)
		r.workers[0].silent.Store(false)
		time.Sleep(time.Second)
		c.request(&signalpb.Request{Counter: 1, Attachment: 1})
		if got := r.workers[0].next(); got.GetRequest() == nil || got.conn != before.conn {
			t.Errorf("after the stall the worker got %v", got)
		}
	})
}
