package member

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/store/replication"
)

// lateAnswers plays peers, by address, that each give their status after a time.
type lateAnswers map[string]struct {
	after time.Duration
	status
}

func (all lateAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	peer, answer := all[request.URL.Host], httptest.NewRecorder()
	if !pause(request.Context(), peer.after) {
		return nil, request.Context().Err()
	}
	reply(answer, peer.status)
	return answer.Result(), nil
}

func TestALeaderThatIsSlowToHearStillPrefersAPromptHeir(t *testing.T) {
	const ms = time.Millisecond
	self := status{Name: "leader", ID: 1, Members: replication.Members{{ID: 1, Voter: true}, {ID: 2, Voter: true}, {ID: 3, Voter: true}}}
	for _, c := range []struct {
		slowAnswers, promptAnswers, takes time.Duration
		heir                              string
	}{
		{300 * ms, 310 * ms, 310 * ms, "prompt"},
		{10 * ms, time.Hour, 210 * ms, "slow"},
		{time.Hour, 10 * ms, 10 * ms, "prompt"},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &Member{cfg: Config{Name: self.Name}, self: self, peers: &peers{
				addresses: map[string]string{"slow": "slow", "prompt": "prompt"}, distances: &distances{},
				client: &http.Client{Transport: lateAnswers{
					"slow":   {c.slowAnswers, status{Name: "slow", ID: 2, SlowDisk: true}},
					"prompt": {c.promptAnswers, status{Name: "prompt", ID: 3}},
				}},
			}}
			began := time.Now()
			if heir, _ := m.chooseHeir(t.Context(), self); heir.Name != c.heir || time.Since(began) != c.takes {
				t.Errorf("%+v: it chose %q after %v", c, heir.Name, time.Since(began))
			}
		})
	}
}
