package admin

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lanternwork/lantern/proto/adminpb"
)

func TestCallsThatWaitShareAnAnswerThatIsNoOlderThanTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all answers
		var calls sync.WaitGroup
		for _, c := range []struct{ epoch, position, want uint64 }{{1, 5, 5}, {1, 6, 8}, {1, 8, 8}, {1, 7, 8}} {
			calls.Go(func() {
				json, written, err := all.encode(t.Context(), "r", &adminpb.Room{Epoch: c.epoch, Position: c.position}, nil)
				if err != nil || !bytes.Equal(json, JSON(&adminpb.Room{Epoch: c.epoch, Position: c.want})) {
					t.Errorf("position %d is answered with %s and %v", c.position, json, err)
					return
				}
				written()
			})
			synctest.Wait()
		}
		calls.Wait()
		next := &adminpb.Room{Epoch: 2, Position: 1}
		if json, _, _ := all.encode(t.Context(), "r", next, nil); !bytes.Equal(json, JSON(next)) {
			t.Errorf("another log of that name is answered with %s", json)
		}
	})
}
