package lead

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestEachVacancyGoesToOneRecorderAndOldOnesDropOut(t *testing.T) {
	var v vacancies
	now := time.Now()
	for i := range 10_000 {
		now = now.Add(vacancyLasts / 10)
		v.note(now, "lasting")
		v.note(now, fmt.Sprint(i))
	}
	if len(v.queue) > 30 || len(v.heard) != len(v.queue) {
		t.Fatalf("with no recorder, %d rooms are queued and %d known", len(v.queue), len(v.heard))
	}
	now = now.Add(vacancyLasts)
	for _, room := range []string{"a", "b", "c", "a", "d", "e"} {
		v.note(now, room)
	}
	first, second := v.take(now, ""), v.take(now, "")
	if all := slices.Sorted(slices.Values(slices.Concat(first, second))); len(first) != vacanciesAtOnce || fmt.Sprint(all) != "[a b c d e]" {
		t.Errorf("two recorders got %v and %v", first, second)
	}
}
