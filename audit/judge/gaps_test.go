package judge

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
)

// The faults last from 10 s to 15 s, and the room is on w0 until 13 s.
func TestANewcomerWaitsOnlyWhileHerKeysCannotCommit(t *testing.T) {
	const ms, store = time.Millisecond, "from [s1 s2 s3]"
	for name, c := range map[string]struct {
		from               string
		workers            []int
		joined, keyed, due moment
	}{
		"her owner is cut off with two others": {store, []int{0, 1, 2}, 9990 * ms, 13100 * ms, 13000 * ms},
		"her keys come much later":             {store, []int{0, 1, 2}, 9990 * ms, never, 13000 * ms},
		"she has her keys in time":             {store, []int{0, 1, 2}, 9990 * ms, 9995 * ms, 9990 * ms},
		"she joined long before":               {store, []int{0, 1, 2}, 9500 * ms, 13100 * ms, 9500 * ms},
		"it is cut off with one other":         {store, []int{0, 1}, 9990 * ms, 13100 * ms, 9990 * ms},
		"three others are cut off":             {store, []int{1, 2, 3}, 9990 * ms, 13100 * ms, 9990 * ms},
		"the three lose only their clients":    {"from [clients]", []int{0, 1, 2}, 9990 * ms, 13100 * ms, 9990 * ms},
	} {
		var faults []record.Fault
		owner := epochSpan{span: span{To: 13000 * ms}}
		for i, worker := range c.workers {
			from := 10000*ms + moment(i)*ms
			faults = append(faults, record.Fault{Span: span{From: from, To: 15000 * ms}, Struck: from, Action: record.Cut, Detail: c.from, Role: record.Worker, Node: fmt.Sprint("w", worker)})
			if worker == 0 {
				owner.faults = []int{i}
			}
		}
		judged := &trial{Verdict: newVerdict(&record.Record{Faults: faults})}
		if due := judged.mediaDue(&session{room: &room{epochSpans: []epochSpan{owner}}, joinedAt: c.joined, keyedAt: c.keyed}); due != c.due {
			t.Errorf("%s: her media is due from %v, want %v", name, due, c.due)
		}
	}
}
