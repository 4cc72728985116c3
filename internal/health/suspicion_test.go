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
	suspectWith(2, func(*Observer, time.Time) {}, roundTrip, stall, each)
}

// suspectWith has only so many of the observers report, and begins with something else.
func suspectWith(reporting uint64, begin func(*Observer, time.Time), roundTrip, stall time.Duration, each func(since time.Duration, o Observation)) {
	const id, remembered = 1, 600 * time.Millisecond
	began := time.Unix(1e9, 0)
	w, beat := NewObserver(began.Add(-time.Minute)), &clusterpb.Heartbeat{Observers: 2, NextMs: 1100}
	w.Opened(began, &clusterpb.Hello{Worker: &logpb.Worker{Id: id}, UptimeMs: 3_600_000})
	w.Resolved(id, netip.MustParseAddrPort("127.0.0.1:1"))
	w.Tick(began)
	w.Heard(began, id, beat)
	w.Answered(id, began.Add(-roundTrip))
	begin(w, began)
	var probed []time.Time
	for since := time.Duration(0); since < time.Second; since += time.Millisecond {
		now, atWorker := began.Add(since), since-roundTrip/2
		if atWorker >= SuspectAfter && atWorker < min(stall, remembered) && (atWorker-SuspectAfter)%SilenceEvery == 0 {
			for observer := range reporting {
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

func TestAWorkerThatDiesWithItsObserversIsLostInTime(t *testing.T) {
	for name, c := range map[string]struct {
		reporting uint64
		begin     func(*Observer, time.Time)
	}{
		"one is left":                  {1, func(*Observer, time.Time) {}},
		"none is, and the term is new": {0, (*Observer).AskAll},
	} {
		t.Run(name, func(t *testing.T) {
			const roundTrip = 24 * time.Millisecond
			suspectWith(c.reporting, c.begin, roundTrip, time.Hour, func(since time.Duration, o Observation) {
				if since > FailAfter+2*roundTrip && !o.Lost() {
					t.Fatalf("after %v its silence is %v", since, o.Silence)
				}
			})
			suspectWith(c.reporting, c.begin, roundTrip, 200*time.Millisecond, func(since time.Duration, o Observation) {
				if o.Lost() {
					t.Fatalf("it has only stalled, and is lost after %v", since)
				}
			})
		})
	}
}

func TestADistantNewcomerHasTimeForItsFirstHeartbeat(t *testing.T) {
	opened := time.Unix(1e9, 0)
	w := NewObserver(opened.Add(-time.Minute))
	w.Tick(opened)
	w.Opened(opened, &clusterpb.Hello{Worker: &logpb.Worker{Id: 1}})
	since := time.Duration(0)
	for !w.Tick(opened.Add(since))[0].Lost() {
		since += time.Millisecond
	}
	// It sends none until its hello has been answered.
	if roundTrip := 400 * time.Millisecond; since < roundTrip+doubtAfter || since > time.Second {
		t.Errorf("it is lost after %v", since)
	}
}
