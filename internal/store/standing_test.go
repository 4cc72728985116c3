package store

import (
	"testing"
	"time"
)

func TestQuorumOutlastsAnElectionAndSlowCommitsButNotAStall(t *testing.T) {
	const ms = time.Millisecond
	var q quorumWatch
	began := time.Now()
	for _, step := range []struct {
		at        time.Duration
		hasLeader bool
		committed int64
		want      bool
	}{
		{0, true, 0, false}, // Still loading.
		{50 * ms, true, 1, true},
		{250 * ms, false, 1, true},
		{350 * ms, false, 1, false},
		{3000 * ms, true, 1, true},
		{6000 * ms, true, 1, false},
		{6050 * ms, true, 2, true},
	} {
		if got := q.observe(began.Add(step.at), step.hasLeader, step.committed); got != step.want {
			t.Errorf("at %v: %v", step.at, got)
		}
	}
}
