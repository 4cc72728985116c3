package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway"
)

func TestARenewedCertificateIsPickedUp(t *testing.T) {
	inRig(t, 0, func(t *testing.T, r *rig) {
		dir := t.TempDir()
		if err := credentials.Init(dir); err != nil {
			t.Fatal(err)
		}
		// Any two certificates will do, and each of these has its key in the same file.
		file, renewed := filepath.Join(dir, "gateway", "identity.pem"), filepath.Join(dir, "admin", "identity.pem")
		config, err := credentials.SiteTLS(file, file)
		if err != nil {
			t.Fatal(err)
		}
		r.startGateway(func(cfg *gateway.Config) { cfg.TLS = config })
		client := &http.Client{Transport: &http.Transport{
			DialContext:     r.network.DialContext,
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true, //nolint:gosec // The test compares certificates itself.
		}}
		served := func() *x509.Certificate {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https"+r.url[len("http"):], nil)
			response, err := client.Do(request)
			if err != nil || response.StatusCode != http.StatusOK {
				t.Fatal(response, err)
			}
			_ = response.Body.Close()
			return response.TLS.PeerCertificates[0]
		}
		first := served()
		if err := os.Rename(renewed, file); err != nil {
			t.Fatal(err)
		}
		for deadline := time.Now().Add(timeout); served().Equal(first); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the old certificate is still served")
			}
		}
	})
}
