package member

import (
	"bytes"
	"crypto/tls"
	"errors"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/lanternwork/lantern/internal/credentials"
)

// tlsFiles gives etcd the last credentials that were valid. etcd takes only paths,
// and reads its certificate at every handshake, so it must not see the operator's
// files, which may be empty or half written.
type tlsFiles struct {
	set             *credentials.Set
	identity, trust privateFile
	// held is what the two files hold.
	held [2][]byte
}

func (f *tlsFiles) refresh() error {
	identity, trust := f.set.PEM()
	if bytes.Equal(identity, f.held[0]) && bytes.Equal(trust, f.held[1]) {
		return nil
	}
	if err := errors.Join(f.identity.replace(identity), f.trust.replace(trust)); err != nil {
		return err
	}
	f.held = [2][]byte{identity, trust}
	return nil
}

func (f *tlsFiles) info() transport.TLSInfo {
	return transport.TLSInfo{
		CertFile: f.identity.path(), KeyFile: f.identity.path(), TrustedCAFile: f.trust.path(),
		ServerName: string(credentials.Store), MinVersion: tls.VersionTLS13,
	}
}

func (f *tlsFiles) close() {
	f.identity.close()
	f.trust.close()
}
