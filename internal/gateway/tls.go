package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateRecheck is how long a renewed certificate may go unnoticed.
const certificateRecheck = time.Second

// ServerTLS serves a certificate from PEM files, and follows changes to them.
// Files that do not load, as in the middle of a renewal, leave the old one in use.
func ServerTLS(certFile, keyFile string) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("the TLS certificate %s and key %s: %w", certFile, keyFile, err)
	}
	var mu sync.Mutex
	current, checked := &first, time.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(checked) >= certificateRecheck {
			checked = time.Now()
			if fresh, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				current = &fresh
			} else {
				slog.Error("cannot reload the TLS certificate; keeping the old one", "file", certFile, "error", err)
			}
		}
		return current, nil
	}}, nil
}
