package health

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// suspect plays a follower's observer, and a worker that sends it a heartbeat each second. The worker stalls, and answers
// what it was asked once it runs again. Its two observers report the silence for as long as they remember it.
func suspect(roundTrip, stall time.Duration, each func(since time.Duration, o Observation)) {
	const id, remembered = 1, 600 * time.Millisecond
	began := time.Unix(1e9, 0)
	w, beat := NewObserver(began.Add(-time.Minute)), &clusterpb.Heartbeat{Observers: 2, NextMs: 1100}
	w.Opened(began, &clusterpb.Hello{Worker: &logpb.Worker{Id: id}, UptimeMs: 3_600_000})
	w.Resolved(id, netip.MustParseAddrPort("127.0.0.1:1"))
	w.Tick(began)
	w.Heard(began, id, beat)
	w.Answered(id, began.Add(-roundTrip))
	var probed []time.Time
	for since := time.Duration(0); since < time.Second; since += time.Millisecond {
		now, atWorker := began.Add(since), since-roundTrip/2
		if atWorker >= SuspectAfter && atWorker < min(stall, remembered) && (atWorker-SuspectAfter)%SilenceEvery == 0 {
			for observer := range uint64(2) {
				w.Reported(now, 2+observer, &clusterpb.Silence{Worker: id, SilentMs: uint32(atWorker.Milliseconds())})
			}
		}
		for ; len(probed) > 0 && atWorker >= stall && now.Sub(probed[0]) >= roundTrip; probed = probed[1:] {
			w.Answered(id, probed[0])
			w.Heard(now, id, beat)
		}
		if len(w.Probe(now).UDP) > 0 {
			probed = append(probed, now)
		}
		each(since, w.Tick(now)[0])
	}
}

func TestADistantWorkerHasTimeToAnswerAfterAShortStall(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 70 * time.Millisecond, 270 * time.Millisecond} {
		suspect(roundTrip, 55*time.Millisecond, func(since time.Duration, o Observation) {
			if o.Overdue || o.Lost() {
				t.Fatalf("with a round trip of %v, it is given up after %v", roundTrip, since)
			}
		})
	}
}

func TestADeadWorkerStaysLostOnceItsObserversHaveForgottenIt(t *testing.T) {
	suspect(70*time.Millisecond, time.Hour, func(since time.Duration, o Observation) {
		if since > 450*time.Millisecond && !o.Lost() {
			t.Fatalf("after %v its silence is %v", since, o.Silence)
		}
	})
}
