package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// storeLargeRooms has the store answer each read with a room that takes some bytes to describe.
func (r *rig) storeLargeRooms(size int) {
	claim := &logpb.Claim{Epoch: 1}
	entry := &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: strings.Repeat("x", size)}}}}
	r.store.read.Store(&clusterpb.Reply{Log: &logpb.Log{Claim: claim, First: 1, Records: []*logpb.Record{{Claim: claim}, {Entry: marshal(entry)}}}})
	time.Sleep(time.Second)
}

// get returns once the headers have come.
func (r *rig) get(path string) *http.Response {
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, r.url+"/v1"+path, nil)
	must(r.t, err)
	request.Header.Set("Authorization", "Bearer "+r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	request.Close = true
	response, err := r.http.Do(request)
	must(r.t, err)
	return response
}

func TestARoomsUnreadAnswersAreBounded(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.storeLargeRooms(4 << 20)
		status := func(path string) int {
			response := r.get(path)
			t.Cleanup(func() { _ = response.Body.Close() })
			return response.StatusCode
		}
		for range 16 {
			if got := status("/rooms/big"); got != http.StatusOK {
				t.Fatalf("an early read gets %d", got)
			}
		}
		for path, want := range map[string]int{"/rooms/big": 429, "/rooms/big?include=connections": 429, "/rooms/big/log": 429, "/rooms/other": 200} {
			if got := status(path); got != want {
				t.Errorf("%s gets %d, want %d", path, got, want)
			}
		}
		time.Sleep(2 * time.Minute)
		if status("/rooms/big") != http.StatusOK {
			t.Error("the room cannot be read once the slow readers have been cut off")
		}
	})
}

func TestARoomsAnswersLeaveAtALimitedRate(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.storeLargeRooms(1 << 20)
		var calls sync.WaitGroup
		var read atomic.Int64
		began := time.Now()
		for range 65 {
			calls.Go(func() {
				response := r.get("/rooms/big")
				size, _ := io.Copy(io.Discard, response.Body)
				read.Add(size)
				_ = response.Body.Close()
			})
		}
		calls.Wait()
		if read.Load() < 65<<20 || time.Since(began) < time.Second {
			t.Errorf("%d bytes were read in %v", read.Load(), time.Since(began))
		}
	})
}

func TestAWorkerThatIsSlowToTellOfConnectionsHoldsUpNoOtherRead(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		r.storeLargeRooms(1)
		var calls sync.WaitGroup
		for range 20 {
			for path, limit := range map[string]time.Duration{"/rooms/r?include=connections": 1100 * time.Millisecond, "/rooms/r": 100 * time.Millisecond} {
				calls.Go(func() {
					began := time.Now()
					response := r.get(path)
					_ = response.Body.Close()
					if response.StatusCode != http.StatusOK || time.Since(began) > limit {
						t.Errorf("%s gets %d after %v", path, response.StatusCode, time.Since(began))
					}
				})
			}
			time.Sleep(300 * time.Millisecond)
		}
		calls.Wait()
	})
}
