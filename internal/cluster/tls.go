package cluster

import (
	"crypto/tls"
	"net/http"
	"path/filepath"

	"github.com/lanternwork/lantern/internal/credentials"
)

// With Config.TLS a gateway shows clients its own certificate from the cluster's
// credentials, which every host can verify.
func (c *Cluster) tlsFlags() []string {
	if !c.cfg.TLS {
		return nil
	}
	identity := filepath.Join(c.Credentials(credentials.Gateway), "identity.pem")
	return []string{"--tls-cert", identity, "--tls-key", identity}
}

// ClientTLS returns a configuration that accepts the gateways of the cluster that issued the credentials.
func ClientTLS(issued *credentials.Set) *tls.Config {
	return &tls.Config{RootCAs: issued.Trusted(), ServerName: string(credentials.Gateway)}
}

// HTTPClient returns a client for the gateways, with or without TLS. It ignores any proxy in the environment.
func (c *Cluster) HTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: ClientTLS(c.admin), DisableKeepAlives: true}}
}

// scheme returns the start of a URL, given its scheme without TLS.
func (c *Cluster) scheme(plain string) string {
	if c.cfg.TLS {
		return plain + "s://"
	}
	return plain + "://"
}
