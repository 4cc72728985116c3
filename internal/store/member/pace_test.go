package member

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
)

// withDelays returns a leader, s0, and its view, given each node's delay in milliseconds.
func withDelays(delays ...int) (status, view) {
	var leader status
	v := view{}
	for i, delay := range delays {
		name := fmt.Sprint("s", i)
		leader.Peers, leader.Seats = append(leader.Peers, name), append(leader.Seats, raftMember{ID: uint64(i), Voter: true})
		v[name] = status{Name: name, ID: uint64(i), Phase: running, DiskDelay: time.Duration(delay) * time.Millisecond}
	}
	leader.DiskDelay = v["s0"].DiskDelay
	return leader, v
}

func TestLeaderGivesWayOnlyWhereThatClearlyHelps(t *testing.T) {
	for name, c := range map[string]struct {
		delays []int
		heir   string
	}{
		"to the fastest":            {[]int{80, 3, 2}, "s2"},
		"three of five are enough":  {[]int{80, 1, 90, 3, 2}, "s1"},
		"all are slow":              {[]int{80, 30, 25}, ""},
		"all are fast":              {[]int{9, 1, 1}, ""},
		"the heir would wait too":   {[]int{80, 1, 70}, ""},
		"one has not been measured": {[]int{80, 1, 0}, ""},
		"the third is down":         {[]int{80, 1}, ""},
		"alone":                     {[]int{80}, ""},
	} {
		leader, v := withDelays(c.delays...)
		if heir, _ := new(reluctance).fasterHeir(time.Now(), leader, v); heir.Name != c.heir {
			t.Errorf("%s: the heir is %q, not %q", name, heir.Name, c.heir)
		}
	}
}

func TestMildlySlowLeaderGivesWayOnlyIfThatLasts(t *testing.T) {
	var r reluctance
	now := time.Unix(1e9, 0)
	givesWay := func(span time.Duration, delays ...int) (ok bool) {
		leader, v := withDelays(delays...)
		for end := now.Add(span); now.Before(end) && !ok; now = now.Add(time.Second) {
			_, ok = r.fasterHeir(now, leader, v)
		}
		return ok
	}
	if givesWay(50*time.Second, 17, 1, 1) || givesWay(time.Second, 2, 1, 1) || givesWay(50*time.Second, 17, 1, 1) {
		t.Error("it gave way over a passing delay")
	}
	if !givesWay(15*time.Second, 17, 1, 1) {
		t.Error("it stayed after a minute")
	}
}

func TestNodeThatTheLeadSlowsDoesNotKeepGivingWay(t *testing.T) {
	leader, v := withDelays(80, 1, 1)
	var r reluctance
	now := time.Unix(1e9, 0)
	handovers := func(span time.Duration) (count int) {
		for end := now.Add(span); now.Before(end); now = now.Add(time.Second) {
			if _, ok := r.fasterHeir(now, leader, v); ok {
				count++
			}
		}
		return count
	}
	if first, second := handovers(time.Hour), handovers(time.Hour); first != 11 || second != 6 {
		t.Errorf("it gave way %d times in the first hour, and %d in the second", first, second)
	}
	if now = now.Add(time.Hour); handovers(time.Minute) != 3 {
		t.Error("a quiet hour did not restore its readiness")
	}
}

// etcd holds this lock while it flushes its database.
func TestLeaderWithASlowDiskHandsOver(t *testing.T) {
	s := startStore(t, 3)
	stopWriting := s.keepWriting()
	slow, era := s.leader(), s.era()
	s.eventually("its first probes", func() bool { return slow.use(func(m *Member) bool { return m.status().DiskDelay > 0 }) })

	ctx, mend := context.WithCancel(t.Context())
	var flushing sync.WaitGroup
	defer flushing.Wait()
	defer mend()
	flushing.Go(func() {
		slow.use(func(m *Member) bool {
			for disk := m.Server().Backend().BatchTx(); ctx.Err() == nil; disk.Unlock() {
				disk.LockOutsideApply()
				time.Sleep(150 * time.Millisecond)
			}
			return true
		})
	})
	began := time.Now()
	s.eventually("another leader", func() bool { return s.leader() != slow })
	t.Log("another node led after", time.Since(began))
	mend()
	stopWriting()
	s.checkWhole(era, s.nodes...)
}
