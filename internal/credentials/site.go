package credentials

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// site is the certificate that a gateway shows to clients. It follows changes to its files.
type site struct {
	certFile, keyFile string

	mu      sync.Mutex
	held    *tls.Certificate
	checked time.Time
}

var servedSite atomic.Pointer[site]

var _ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
	Name: "lantern_gateway_tls_expiry_timestamp_seconds", Help: "When the certificate of --tls-cert expires, or 0 if there is none.",
}, func() float64 {
	if s := servedSite.Load(); s != nil {
		return float64(s.current().Leaf.NotAfter.Unix())
	}
	return 0
})

// SiteTLS serves a certificate from PEM files, and follows changes to them.
// Files that do not load, as in the middle of a renewal, leave the old one in use.
func SiteTLS(certFile, keyFile string) (*tls.Config, error) {
	s := &site{certFile: certFile, keyFile: keyFile, checked: time.Now()}
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("--tls-cert %s and --tls-key %s: %w", certFile, keyFile, err)
	}
	servedSite.Store(s)
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.current(), nil }}, nil
}

func (s *site) load() error {
	chain, err := readText(s.certFile)
	key, keyErr := readText(s.keyFile)
	if err := errors.Join(err, keyErr); err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err == nil {
		s.held = &pair
	}
	return err
}

func (s *site) current() *tls.Certificate {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.checked) >= recheckEvery {
		s.checked = time.Now()
		if err := s.load(); err != nil {
			slog.Error("cannot reload the TLS certificate; keeping the old one", "file", s.certFile, "error", err)
		}
	}
	return s.held
}
