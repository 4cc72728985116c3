package gateway

import (
	"slices"
	"sync"
	"testing"
)

func TestActionsRunAloneAndInTheOrderOfEachCaller(t *testing.T) {
	const callers, each = 8, 300
	var s serializer
	var all sync.WaitGroup
	ran := make([][]int, callers)
	total := 0
	for caller := range callers {
		all.Go(func() {
			for i := range each {
				action := func() { ran[caller], total = append(ran[caller], i), total+1 }
				switch (i + caller) % 7 {
				case 0:
					s.await(action)
				case 1:
					s.delegate(0, action)
				default:
					s.post(0, action)
				}
			}
			// Nothing follows this, so only a helper can run it.
			all.Add(1)
			s.delegate(0, all.Done)
		})
	}
	all.Wait()
	if total != callers*each || slices.ContainsFunc(ran, func(order []int) bool { return !slices.IsSorted(order) }) {
		t.Errorf("%d of %d ran, in the orders %v", total, callers*each, ran)
	}
}

func TestMailCountsUntilItHasRun(t *testing.T) {
	var s serializer
	s.await(func() {
		for posted := 0; !s.full(); posted++ {
			if posted > maxMail/actionCost {
				t.Fatal("the mail never fills")
			}
			s.post(0, func() {})
		}
	})
	s.await(func() {})
	if s.full() {
		t.Error("the mail is still full")
	}
}
