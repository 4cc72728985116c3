package link

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"pgregory.net/rapid"
)

// numbered is a message of a room, or of control if that is empty.
func numbered(room string, number, size int) *anypb.Any {
	return &anypb.Any{TypeUrl: room, Value: fmt.Appendf(make([]byte, size), "%08d", number)}
}

func takeAll(q *Queue, each func(*anypb.Any)) {
	for frames := q.Take(nil); len(frames) > 0; {
		var encoded []byte
		encoded, frames = Cut(frames)
		m := &anypb.Any{}
		if err := proto.Unmarshal(encoded, m); err != nil {
			panic(err)
		}
		each(m)
	}
}

func TestQueueKeepsEachRoomsOrderAndLosesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q Queue
		added, taken := map[string]int{}, map[string]int{}
		take := func() {
			takeAll(&q, func(m *anypb.Any) {
				if got := string(m.Value[len(m.Value)-8:]); got != fmt.Sprintf("%08d", taken[m.TypeUrl]) {
					t.Fatalf("room %q: message %s came as number %d", m.TypeUrl, got, taken[m.TypeUrl])
				}
				taken[m.TypeUrl]++
			})
		}
		for range rapid.IntRange(1, 200).Draw(t, "messages") {
			room := rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "room")
			m := numbered(room, added[room], rapid.SampledFrom([]int{0, 100, 5000, 100_000}).Draw(t, "size"))
			added[room]++
			if room == "" {
				_ = q.Add(m)
			} else {
				_ = q.AddFor(room, m)
			}
			if rapid.IntRange(0, 9).Draw(t, "take") == 9 {
				take()
			}
		}
		for q.Len() > 0 {
			take()
		}
		if fmt.Sprint(added) != fmt.Sprint(taken) || len(q.flows) > 0 {
			t.Fatalf("added %v and took %v, and %d flows are left", added, taken, len(q.flows))
		}
	})
}

func TestRoomsShareALinkByBytes(t *testing.T) {
	var q Queue
	sizes, got := map[string]int{"small": 100, "middling": 5000, "large": 200_000}, map[string]int{}
	for got["small"] < 10<<20 {
		for room, size := range sizes {
			for !q.Full(room) {
				_ = q.AddFor(room, numbered(room, 0, size))
			}
		}
		takeAll(&q, func(m *anypb.Any) { got[m.TypeUrl] += headerSize + proto.Size(m) })
	}
	for room, bytes := range got {
		if share := float64(bytes) / float64(got["small"]); share < 0.97 || share > 1.03 {
			t.Errorf("the %s room got %.2f times the small one's bytes", room, share)
		}
	}
}

func TestManyRoomsTogetherStayNearTheBudget(t *testing.T) {
	const rooms = 200
	var q Queue
	for i := range rooms {
		for room := fmt.Sprint(i); !q.Full(room); {
			_ = q.AddFor(room, numbered(room, 0, 1000))
		}
	}
	if q.Len() > Budget+rooms*(minShare+2000) || q.Full("another") {
		t.Errorf("%d bytes wait, and a room with none is full: %v", q.Len(), q.Full("another"))
	}
}
