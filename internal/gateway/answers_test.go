package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestARepeatGetsItsFirstAnswerAtAnotherGateway(t *testing.T) {
	t.Parallel()
	checkFirstAnswers(t, clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 2, Workers: 1, Loops: 1}))
}

func checkFirstAnswers(t *testing.T, c *cluster.Cluster) {
	for name, test := range map[string]func(t *testing.T, g1, g2 *live){
		"the name was never used": func(_ *testing.T, g1, g2 *live) {
			g1.want(404, "DELETE /v1/rooms/new/participants/ada", "", "Idempotency-Key", "k")
			g1.want(404, "GET /v1/rooms/new", "")
			g2.enter("new", "ada")
			g2.want(404, "DELETE /v1/rooms/new/participants/ada", "", "Idempotency-Key", "k")
			g1.want(200, "DELETE /v1/rooms/new/participants/ada", "", "Idempotency-Key", "another")
		},
		"the meeting had ended": func(_ *testing.T, g1, g2 *live) {
			g1.enter("over", "ada")
			g1.want(200, "DELETE /v1/rooms/over", "")
			g1.want(404, "DELETE /v1/rooms/over", "", "Idempotency-Key", "k")
			g2.enter("over", "bob")
			g2.want(404, "DELETE /v1/rooms/over", "", "Idempotency-Key", "k")
			g2.want(200, "GET /v1/rooms/over/participants/bob", "")
		},
		"the call made a meeting that has ended": func(t *testing.T, g1, g2 *live) {
			const body = `{"name": "made", "metadata": "booking", "policy": {"waiting_room": true}}`
			var first, repeat adminpb.Room
			must(t, protojson.Unmarshal([]byte(g1.want(200, "POST /v1/rooms", body, "Idempotency-Key", "k")), &first))
			g1.want(200, "DELETE /v1/rooms/made", "")
			g1.enter("made", "stranger")
			must(t, protojson.Unmarshal([]byte(g2.want(200, "POST /v1/rooms", body, "Idempotency-Key", "k")), &repeat))
			if got := repeat.GetRoster(); got.GetLife() != first.GetRoster().GetLife() || got.GetMetadata() != "booking" || !got.GetPolicy().GetWaitingRoom() || len(got.GetParticipants()) > 0 {
				t.Errorf("the repeat got {%v} after {%v}", got, first.GetRoster())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			test(t, &live{c, t, c.Process("g1").URL()}, &live{c, t, c.Process("g2").URL()})
		})
	}
}

// The gateway's directory may be stale in an outage, so it must not choose the meeting by that.
func TestTheRepeatOfAnUndecidedCallSaysWhenItWasFirstTried(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"in a meeting":     func(r *rig) { r.store.move([]string{"r"}, r.workers[0]) },
		"between meetings": func(*rig) {},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 1, func(t *testing.T, r *rig) {
				prepare(r)
				time.Sleep(time.Second)
				r.outage()
				began := time.Now()
				wantStatus(t, r.call("DELETE", "/rooms/r", "", "key"), http.StatusGatewayTimeout)
				r.setStore(true)
				r.store.move([]string{"r"}, r.workers[0])
				try := func(key string, answer *signalpb.Event, status int) *clusterpb.Command {
					time.Sleep(time.Minute)
					got := r.call("DELETE", "/rooms/r", "", key)
					s := r.workers[0].next()
					s.decide(answer)
					wantStatus(t, got, status)
					return s.GetCommand()
				}
				busy, ended := rejected(signalpb.Error_CODE_UNAVAILABLE, "not now"), rejected(signalpb.Error_CODE_NOT_FOUND, "the room has ended")
				busy.GetRejected().RetryAfterMs, ended.Position = 500, 9

				first := try("key", busy, http.StatusServiceUnavailable)
				second := try("key", ended, http.StatusNotFound)
				for _, m := range []*clusterpb.Command{first, second} {
					if m.GetMeetingId() != m.GetEpoch() || m.GetPosition() != 0 || time.UnixMicro(m.GetFirstTriedUs()).Sub(began).Abs() > 10*time.Millisecond {
						t.Errorf("the call was first tried at %d, and the owner got {%v}", began.UnixMicro(), m)
					}
				}
				// Once a log has the answer, or a call has done nothing, the gateway keeps no more of it.
				try("another", busy, http.StatusServiceUnavailable)
				for _, key := range []string{"key", "another"} {
					if m := try(key, ended, http.StatusNotFound); m.GetPosition() == 0 {
						t.Errorf("under %q the owner got {%v}", key, m)
					}
				}
			})
		})
	}
}

func TestTheStoreHearsThatAJoinIsRefusedForWantOfARoom(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c := r.dial()
		c.join(r.sign(token.Claims{Room: "r", Identity: "ada", Expires: time.Now().Add(-time.Second)}), true)
		c.closed(signalpb.Error_CODE_UNAUTHENTICATED)
		if !r.store.refusesJoin.Load() {
			t.Error("another copy of the join could make the room, and get in")
		}
	})
}
