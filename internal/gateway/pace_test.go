package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/token"
)

func TestAConnectionIsReadSlowlyUnlessItShowsAnAdminToken(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		t.Cleanup(r.http.CloseIdleConnections)
		twoMiB := func(signed string) time.Duration {
			began := time.Now()
			for range 64 {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.url+"/v1/nothing", nil)
				must(t, err)
				request.Header = http.Header{"Authorization": {"Bearer " + signed}, "Padding": {strings.Repeat("x", 32<<10)}}
				response, err := r.http.Do(request)
				must(t, err)
				_, _ = io.Copy(io.Discard, response.Body)
				must(t, response.Body.Close())
			}
			return time.Since(began)
		}
		if took := twoMiB(r.sign(token.Claims{Grants: token.Grants{Admin: true}, AllRooms: true})); took > time.Second {
			t.Errorf("an admin's requests take %v", took)
		}
		if took := twoMiB("none"); took < 25*time.Second {
			t.Errorf("a stranger's take %v", took)
		}
	})
}
