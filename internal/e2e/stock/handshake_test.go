//go:build faults

package stock

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
)

// A proxy holds the answer until the worker that it came from has been replaced.
func TestASessionOutlastsACrashBeforeItsHandshake(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Workers: 2, Gateways: 1, Relays: 1})
	gateway, err := url.Parse(s.gateway(0).URL())
	s.check(err)
	answered, replaced := make(chan struct{}), make(chan struct{})
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusCreated {
			close(answered)
			select {
			case <-replaced:
			case <-t.Context().Done():
			}
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)

	s.chromium().add(job{URL: front.URL + "/v1/whip", Token: s.token("encoder", publisher)})
	select {
	case <-answered:
	case <-s.deadline().Done():
		t.Fatal("the offer got no answer")
	}
	s.handOff((*cluster.Process).Kill)
	close(replaced)
	s.watch("encoder")
	s.flows("after the crash", settled)
}
