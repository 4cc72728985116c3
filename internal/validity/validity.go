// Package validity checks the times in a JWT, for lantern's tokens and LiveKit's alike.
package validity

import (
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// IssuerSkew is how far ahead an issuer's clock may run. It applies to "nbf"
// and "iat", which many libraries set to the present, and never to the expiry.
const IssuerSkew = 30 * time.Second

// ErrNoExpiry is the error for a token that would last for ever.
var ErrNoExpiry = errors.New("the token has no expiry (exp)")

// ExpiredError is the error for a token whose time is over.
type ExpiredError struct{ At time.Time }

func (e *ExpiredError) Error() string {
	return "the token expired at " + e.At.UTC().Format(time.RFC3339)
}

// Check says why a token is not valid at now, if it is not.
func Check(c jwt.RegisteredClaims, now time.Time) error {
	switch {
	case c.ExpiresAt == nil:
		return ErrNoExpiry
	case !now.Before(c.ExpiresAt.Time):
		return &ExpiredError{At: c.ExpiresAt.Time}
	case c.NotBefore != nil && now.Add(IssuerSkew).Before(c.NotBefore.Time):
		return fmt.Errorf("the token is not valid before %s", c.NotBefore.UTC().Format(time.RFC3339))
	}
	return nil
}
