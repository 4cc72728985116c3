package judge

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// In each story, r is a restart of most store nodes, m a move, and k a handshake. The last move is the one in question.
func TestKeysWearOutOnlyAtTheDocumentedLimits(t *testing.T) {
	moves := func(n int) string { return strings.Repeat("m", n) }
	for story, want := range map[string]bool{
		moves(20):                         false,
		"rrrm":                            false,
		"rrrrm":                           true,
		"rkrrrm":                          false,
		"rrrmr":                           false,
		"r" + moves(15):                   false,
		"r" + moves(16):                   true,
		"mmr" + moves(15):                 false,
		"rk" + moves(16):                  false,
		"r" + moves(10) + "r" + moves(15): false,
		"r" + moves(10) + "r" + moves(16): true,
	} {
		var faults []record.Fault
		var keyed moment
		r := &room{epochSpans: []epochSpan{{epoch: 100}}}
		for i, step := range story {
			switch at := moment(i+1) * 2 * time.Second; step {
			case 'r':
				for _, node := range []string{"s1", "s2"} {
					faults = append(faults, record.Fault{Span: span{From: at, To: at + time.Second}, Action: record.Kill, Role: record.Store, Node: node})
				}
			case 'm':
				r.epochSpans = append(r.epochSpans, epochSpan{epoch: 100 + uint64(len(r.epochSpans)), claimed: at})
			case 'k':
				keyed = at
			}
		}
		judged := &trial{Verdict: newVerdict(&record.Record{Faults: faults})}
		if got := judged.wornOut(r, keyed, r.epochSpans[len(r.epochSpans)-1]); got != want {
			t.Errorf("after %s the keys are worn out: %v", story, got)
		}
	}
}
