package index

import "testing"

// Two histories of the store part where one has a claim and the other a skip, so they never meet in a range.
func TestOneSequenceOfClaimsAndSkipsLeadsToEachRange(t *testing.T) {
	reached := make([]bool, ranges)
	for todo := []uint32{0}; len(todo) > 0; todo = todo[1:] {
		claims := todo[0]
		if reached[claims] {
			t.Fatalf("two sequences lead to range %d", claims)
		}
		reached[claims] = true
		if !Exhausted(claims) {
			todo = append(todo, claims+1)
		}
		if next := Skip(claims); next < claims+firstRanges && next < ranges {
			t.Fatalf("Begin would not notice a skip from %d to %d", claims, next)
		} else if next < ranges {
			todo = append(todo, next)
		}
	}
}
