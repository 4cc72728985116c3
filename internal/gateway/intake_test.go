package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// These tests are of bug 4821.

func TestAJoinThatDecodesToFarMoreThanItsBytesReachesNoWorker(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		for _, tracks := range []int{500, 15_000} {
			c := r.dial()
			join := c.joinWith(r.sign(token.Claims{Room: "r", Identity: "ada"}))
			join.Tracks = slices.Repeat([]*signalpb.Track{{}}, tracks)
			c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
			synctest.Wait()
			if len(r.workers[0].inbox) > 0 {
				t.Fatalf("a join with %d tracks was passed on", len(join.Tracks))
			}
			c.closed(signalpb.Error_CODE_LIMIT)
		}
	})
}

func TestLargeRequestsThatNeverEndGiveWayToNewerOnes(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		const requests, size, mostBytes = 400, 60 << 10, 18 << 20
		modest := r.dial()
		ended := make([]atomic.Bool, requests)
		for i := range ended {
			conn, err := r.network.DialContext(t.Context(), "tcp", strings.TrimPrefix(r.url, "http://"))
			must(t, err)
			defer func() { _ = conn.Close() }()
			_, err = fmt.Fprintf(conn, "GET /readyz HTTP/1.1\r\nHost: g\r\nPadding: %0*d", size, 0)
			must(t, err)
			go func() {
				_, _ = io.Copy(io.Discard, conn)
				ended[i].Store(true)
			}()
			synctest.Wait()
		}
		for i := range ended {
			if later := (requests - i) * size; later > mostBytes && !ended[i].Load() || later < mostBytes/2 && ended[i].Load() {
				t.Fatalf("request %d has %d bytes of others behind it. Ended: %v", i, later, ended[i].Load())
			}
		}
		modest.join(r.sign(token.Claims{Room: "r", Identity: "ada"}), false)
		r.workers[0].next().accept(1)
		modest.attached()
	})
}

func TestARequestWithAHugeNumberOfHeadersIsRefused(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		t.Cleanup(r.http.CloseIdleConnections)
		for headers, want := range map[int]int{100: http.StatusUnauthorized, 5000: http.StatusRequestHeaderFieldsTooLarge} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.url+"/v1/rooms", nil)
			must(t, err)
			for i := range headers {
				request.Header.Set(fmt.Sprint("h", i), "")
			}
			if got := <-r.start(request); got != want {
				t.Errorf("%d headers got %d, want %d", headers, got, want)
			}
		}
	})
}
