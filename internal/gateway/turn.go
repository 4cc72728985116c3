package gateway

import (
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // TURN's REST credentials are defined as HMAC-SHA1.
	"encoding/base64"
	"fmt"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/secret"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// MinTURNLifetime leaves a client's credentials good for 10 minutes without a gateway.
const MinTURNLifetime = session.TURNRenewal + 10*time.Minute

// TURN issues credentials for a TURN server that shares a secret with it, as
// coturn does with use-auth-secret (draft-uberti-behave-turn-rest).
type TURN struct {
	urls     []string
	secret   []byte
	lifetime time.Duration
}

// NewTURN reads the shared secret from a file.
func NewTURN(urls []string, secretFile string, lifetime time.Duration) (*TURN, error) {
	if lifetime < MinTURNLifetime {
		return nil, fmt.Errorf("the lifetime of TURN credentials is %v, and must be at least %v", lifetime, MinTURNLifetime)
	}
	for _, url := range urls {
		if !strings.HasPrefix(url, "turn:") && !strings.HasPrefix(url, "turns:") {
			return nil, fmt.Errorf("the TURN URL %q must start with turn: or turns:, as in turn:relay.example.com:443?transport=tcp", url)
		}
	}
	shared, err := secret.Read(secretFile)
	if err != nil {
		return nil, fmt.Errorf("the TURN secret: %w", err)
	}
	return &TURN{urls: urls, secret: shared, lifetime: lifetime}, nil
}

// servers returns nothing for a nil TURN. The user name tells identities
// apart, for the server's quotas, without saying who they are.
func (t *TURN) servers(ufrag string, now time.Time) []*signalpb.IceServer {
	if t == nil {
		return nil
	}
	username := fmt.Sprintf("%d:%x", now.Add(t.lifetime).Unix(), ice.PersonOf(ufrag))
	mac := hmac.New(sha1.New, t.secret)
	mac.Write([]byte(username))
	return []*signalpb.IceServer{{Urls: t.urls, Username: username, Credential: base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
}
