package judge

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// In each story, r is a restart of most store nodes, c a crash and d a drain. The last claim is the one in question.
func TestAnEpochLeapsOnlyOnceAfterMostStoreNodesRestart(t *testing.T) {
	const leap, generation = 1 << 16, 1 << 32
	for _, c := range []struct {
		story string
		step  int64
		want  bool
	}{
		{"c", 1, true}, {"c", 0, false}, {"c", 2, false}, {"c", generation + 1, false},
		{"rc", 1, true}, {"rc", generation + leap, true}, {"rc", generation, false}, {"rc", generation - 1, false}, {"rc", 1 - generation, false},
		{"rd", leap, true}, {"rd", generation + leap, false},
		{"rdc", generation + 1, true}, {"rdc", leap, false},
		{"rcc", generation + 1, false}, {"rcc", leap, false},
	} {
		var faults []record.Fault
		r := &room{epochSpans: []epochSpan{{epoch: 7*generation + 100}}}
		for i, step := range c.story {
			at := moment(i+1) * time.Minute
			if step == 'r' {
				for _, node := range []string{"s1", "s2"} {
					faults = append(faults, record.Fault{Span: span{From: at, To: at + time.Second}, Action: record.Kill, Role: record.Store, Node: node})
				}
				continue
			}
			cause := map[rune]string{'c': "failed", 'd': "drained"}[step]
			r.epochSpans = append(r.epochSpans, epochSpan{epoch: r.epochSpans[len(r.epochSpans)-1].epoch + 1, cause: cause, claimed: at})
		}
		last := len(r.epochSpans) - 1
		claim := r.epochSpans[last]
		r.epochSpans, claim.epoch = r.epochSpans[:last], claim.epoch-1+uint64(c.step)
		judged := &trial{Verdict: newVerdict(&record.Record{Faults: faults})}
		if got := judged.follows(r, claim); got != c.want {
			t.Errorf("at the end of %s a step of %#x is accepted: %v", c.story, c.step, got)
		}
	}
}

func TestOnlyAClaimThatNobodyHeardOfMayBeMadeAgainAfterAComparison(t *testing.T) {
	for _, c := range []struct {
		ran     moment
		step    uint64
		cause   string
		allowed bool
	}{{0, 1 << 16, "released", true}, {time.Second, 1 << 16, "released", false}, {0, 1, "released", false}, {0, 1 << 16, "failed", false}} {
		judged := &trial{Verdict: newVerdict(&record.Record{})}
		judged.checkTakeover(&room{epochSpans: []epochSpan{
			{span: span{From: time.Minute - c.ran, To: time.Minute}, epoch: 100},
			{span: span{From: time.Minute}, epoch: 100 + c.step, cause: c.cause},
		}}, 1)
		if (len(judged.Findings) == 0) != c.allowed {
			t.Errorf("%+v gave %v", c, judged.Findings)
		}
	}
}
