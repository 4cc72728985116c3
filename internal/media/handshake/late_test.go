package handshake

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/media/dtls"
	"github.com/lanternwork/lantern/internal/media/index"
)

func TestAClientThatKeepsTryingMayAnswerLate(t *testing.T) {
	var outcome error
	synctest.Test(t, func(*testing.T) {
		server, identity := must(NewServer(func() func() { return func() {} })), identityOf([sha256.Size]byte{1})
		client := dtls.New(dtls.Config{Identity: identity, Client: true, Fingerprint: server.Fingerprint})
		flights, ended := make(chan []byte, 100), make(chan error, 1)
		session := server.Start(Client{
			Fingerprint: fingerprintOf(identity), Send: func(flight []byte) { flights <- flight },
			Agreed: func(index.Material, [][]byte) { ended <- nil }, Failed: func(err error) { ended <- err },
		})
		for range 3 {
			session.Receive(client.Flight())
			time.Sleep(4 * time.Second)
		}
		must(client.Receive(<-flights))
		session.Receive(client.Flight())
		outcome = <-ended
	})
	if outcome != nil {
		t.Errorf("her handshake has ended with: %v", outcome)
	}
}
