package admin

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestCallsThatWaitShareAnAnswerThatIsNoOlderThanTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all answers
		var calls sync.WaitGroup
		for _, c := range []struct{ epoch, position, want uint64 }{{1, 5, 5}, {1, 6, 8}, {1, 8, 8}, {1, 7, 8}} {
			calls.Go(func() {
				json, written, err := all.encode(t.Context(), "r", &adminpb.Room{Epoch: c.epoch, Position: c.position})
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
		if json, _, _ := all.encode(t.Context(), "r", next); !bytes.Equal(json, JSON(next)) {
			t.Errorf("another log of that name is answered with %s", json)
		}
	})
}

func TestConnectionsGoToTheCallsThatAskedForThemAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all answers
		var calls sync.WaitGroup
		plain := &adminpb.Room{Epoch: 1, Position: 5}
		whole := &adminpb.Room{Epoch: 1, Position: 5, Connections: []*signalpb.Connection{{Participant: 1}}}
		for _, m := range []*adminpb.Room{whole, plain, whole, plain} {
			calls.Go(func() {
				if json, _, err := all.encode(t.Context(), "r", m); !bytes.Equal(json, JSON(m)) {
					t.Errorf("%v is answered with %s and %v", m, json, err)
				}
			})
			synctest.Wait()
		}
		calls.Wait()
	})
}
