package gateway

import (
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // TURN's REST credentials are defined as HMAC-SHA1.
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/secret"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// relayLifetime must outlast a call. coturn checks the expiry only when a relay is
// opened, but other servers do at each refresh, and an open relay keeps its credentials.
const relayLifetime = 24 * time.Hour

// Relay issues credentials for a TURN server that shares a secret with it, as
// coturn does with use-auth-secret (draft-uberti-behave-turn-rest).
type Relay struct {
	urls   []string
	secret []byte
}

// NewRelay reads the shared secret from a file.
func NewRelay(urls []string, secretFile string) (*Relay, error) {
	for _, url := range urls {
		if !strings.HasPrefix(url, "turn:") && !strings.HasPrefix(url, "turns:") {
			return nil, fmt.Errorf("the TURN URL %q must start with turn: or turns:, as in turn:relay.example.com:443?transport=tcp", url)
		}
	}
	shared, err := secret.Read(secretFile)
	if err != nil {
		return nil, fmt.Errorf("the TURN secret: %w", err)
	}
	return &Relay{urls: urls, secret: shared}, nil
}

// servers returns nothing for a nil Relay. The user name tells participants
// apart, for the relay's quotas, without saying who they are.
func (r *Relay) servers(room string, participant uint32, now time.Time) []*signalpb.IceServer {
	if r == nil {
		return nil
	}
	username := fmt.Sprintf("%d:%08x-%d", now.Add(relayLifetime).Unix(), crc32.ChecksumIEEE([]byte(room)), participant)
	mac := hmac.New(sha1.New, r.secret)
	mac.Write([]byte(username))
	return []*signalpb.IceServer{{Urls: r.urls, Username: username, Credential: base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
}
