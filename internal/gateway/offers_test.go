package gateway_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestAnOfferThatNobodyAdmitsIsRefusedOnceItsLeaveHasCommitted(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		offer, err := os.Open("../sdp/testdata/whip-ffmpeg-9.0.2.sdp")
		must(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, r.url+"/v1/whip", offer)
		must(t, err)
		signed := r.sign(token.Claims{Room: "r", Identity: "encoder", Grants: token.Grants{Publish: true}})
		request.Close, request.Header = true, http.Header{"Content-Type": {"application/sdp"}, "Authorization": {"Bearer " + signed}}
		status := r.start(request)

		guest := r.workers[0].next()
		guest.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_WaitingRoom{WaitingRoom: &signalpb.WaitingRoom{}}})
		time.Sleep(46 * time.Second)
		if got := r.workers[0].next(); got.GetRequest().GetChange().GetLeave() == nil || len(status) > 0 {
			t.Fatalf("at the deadline the worker gets %v, and the offer has %d answers", got.ToWorker, len(status))
		}
		guest.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_GONE}}})
		wantStatus(t, status, http.StatusForbidden)
	})
}
