package feedback

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"pgregory.net/rapid"
)

// drain returns all pending feedback, after checking that pion reads the same times from it.
func drain(t *testing.T, a *Arrivals) (all []Status) {
	for a.Pending() {
		data := a.AppendFeedback(nil, 1, 2)
		if len(data) > 1024 {
			t.Fatalf("feedback of %d bytes", len(data))
		}
		next := len(all)
		for p := range Packets(data) {
			all = slices.AppendSeq(all, p.Statuses())
		}
		for _, p := range unmarshal(t, data) {
			message := p.(*rtcp.TransportLayerCC)
			at := time.Duration(message.ReferenceTime) * referenceUnit
			for _, delta := range message.RecvDeltas {
				at += time.Duration(delta.Delta) * time.Microsecond
				equal(t, "arrival time", all[next].At, at)
				next++
			}
		}
		equal(t, "statuses", len(all), next)
	}
	return all
}

func TestEveryArrivalIsReportedOnceWithItsTime(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var a Arrivals
		sequence, now := rapid.Uint16().Draw(r, "first"), start
		seen := map[uint16]bool{}
		for range 3 {
			want := map[uint16]time.Duration{}
			for range rapid.IntRange(1, 400).Draw(r, "packets") {
				sequence += uint16(rapid.SampledFrom([]int{1, 1, 1, 1, 2, 9, -3, 40}).Draw(r, "step"))
				now += rapid.SampledFrom([]time.Duration{0, ms / 4, 3 * ms, 70 * ms, 9 * time.Second}).Draw(r, "wait")
				if !seen[sequence] {
					a.Record(sequence, now)
					seen[sequence], want[sequence] = true, now%(referenceUnit<<24)
				}
			}
			for _, s := range drain(t, &a) {
				if at, ok := want[s.Sequence]; !ok || at != s.At {
					r.Fatalf("reported %+v, want %v (pending: %v)", s, at, ok)
				}
				delete(want, s.Sequence)
				for i := range uint16(s.Missing) {
					if seen[s.Sequence-1-i] {
						r.Fatalf("%d arrived, but is reported missing", s.Sequence-1-i)
					}
				}
			}
			if len(want) > 0 {
				r.Fatalf("never reported: %v", want)
			}
		}
	})
}

func TestGapsAreLossAndJumpsAreNot(t *testing.T) {
	var a Arrivals
	var missing []int
	for _, batch := range [][]uint16{{65534, 1}, {4}, {3}, {5000, 5002}, {50000}, {100}} {
		for _, sequence := range batch {
			a.Record(sequence, start)
		}
		for _, s := range drain(t, &a) {
			missing = append(missing, s.Missing)
		}
	}
	equal(t, "missing", missing, []int{0, 2, 2, 0, 0, 1, 0, 0})
}

func TestLossesAreAskedForUntilRepairedOrASecondOld(t *testing.T) {
	var l Losses
	for _, index := range []uint64{65534, 65538, 65535} {
		l.Observe(index, start)
	}
	asked := map[uint16][]time.Duration{}
	for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += ms {
		for _, sequence := range l.Due(start+elapsed, 200*ms, nil) {
			asked[sequence] = append(asked[sequence], elapsed)
		}
		if elapsed == 205*ms {
			l.Observe(65536, start+elapsed)
		}
	}
	equal(t, "requests", asked, map[uint16][]time.Duration{0: {5 * ms}, 1: {5 * ms, 215 * ms, 435 * ms, 665 * ms, 905 * ms}})
	equal(t, "Missing", l.Missing(), 0)
}

func TestAJumpClearsLossesAndABackfillIsDueAtOnce(t *testing.T) {
	var l Losses
	for _, index := range []uint64{1, 5, 3000} {
		l.Observe(index, start)
	}
	equal(t, "Missing after a jump", l.Missing(), 0)
	l.Expect(2997, 3000, start)
	l.Expect(2998, 3000, start)
	equal(t, "backfill", l.Due(start, 0, nil), []uint16{2997, 2998, 2999})
	l.Expect(0, 1<<40, start)
	equal(t, "Missing after a huge backfill", l.Missing(), maxGap)
	equal(t, "asked at once", len(l.Due(start, 0, nil)), maxDue)
}

func TestReportBlocks(t *testing.T) {
	var r Reception
	report := func(now time.Duration) []byte { return AppendReceiverReport(nil, 1, r.AppendBlock(nil, 7, now)) }
	// One packet in four is lost, and the others come 0, 10 and 10 ms late.
	for i := range 401 {
		if i%4 != 3 {
			r.Observe(uint64(65500+i), uint32(i*960), 48000, start+time.Duration(20*i+10*min(i%4, 1))*ms)
		}
	}
	r.SenderReport(NTP(start+8*time.Second), start+8040*ms)
	equal(t, "Fresh", r.Fresh(), true)
	data := report(start + 8540*ms)
	equal(t, "Fresh after a block", r.Fresh(), false)
	got := unmarshal(t, data)[0].(*rtcp.ReceiverReport).Reports[0]
	equal(t, "losses and highest", []uint32{uint32(got.FractionLost), got.TotalLost, got.LastSequenceNumber}, []uint32{63, 100, 65900})
	if got.Jitter < 300 || got.Jitter > 340 {
		t.Errorf("jitter %d, want about two thirds of 480", got.Jitter)
	}
	rtt, _ := slices.Collect(slices.Collect(Packets(data))[0].Blocks())[0].RoundTrip(start + 8580*ms)
	equal(t, "round trip", rtt.Round(ms), 80*ms)

	r.Observe(70000, 0, 48000, start+9*time.Second)
	got = unmarshal(t, report(start+9*time.Second))[0].(*rtcp.ReceiverReport).Reports[0]
	equal(t, "after a jump", []uint32{uint32(got.FractionLost), got.TotalLost, got.LastSequenceNumber}, []uint32{0, 100, 70000})
}
