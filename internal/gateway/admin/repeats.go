package admin

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	keyHeader = "Idempotency-Key"
	// firstTriedHeader goes out with a 504, and comes back with the call's repeats. A try that
	// reached no log leaves no trace but at its gateway, so only the caller can tell another of it.
	firstTriedHeader = "Lantern-First-Tried"
	// A first try that is further ahead than maxSkew, or older than oldestTry, is taken for a mistake.
	maxSkew, oldestTry = 5 * time.Minute, 365 * 24 * time.Hour
)

// Try places one try of a call among the others that have its idempotency key.
type Try struct {
	// First is when the call was first tried.
	First time.Time
	// Repeat means that that was an earlier try, and was left undecided.
	Repeat bool
}

// readTry reads what the caller says of earlier tries, and returns the call's key or "".
func (c *call) readTry() (key string, err error) {
	key, said, now := c.Header.Get(keyHeader), c.Header.Values(firstTriedHeader), time.Now()
	switch {
	case key == "" && len(c.Header.Values(keyHeader)) > 0:
		return "", refusal(signalpb.Error_CODE_INVALID, "the %s header is empty", keyHeader)
	case key == "" && len(said) > 0:
		return "", refusal(signalpb.Error_CODE_INVALID, "the %s header needs the first try's %s", firstTriedHeader, keyHeader)
	case key == "":
		return "", nil
	case len(said) == 0:
		c.try = &Try{First: now}
		return key, nil
	}
	first, err := time.Parse(time.RFC3339Nano, said[0])
	age := now.Sub(first)
	if err != nil || len(said) > 1 || age < -maxSkew || age > oldestTry {
		return "", refusal(signalpb.Error_CODE_INVALID, "the %s header must be the one that the 504 had, or the time of the first try as in RFC 3339", firstTriedHeader)
	}
	c.try = &Try{First: now.Add(-max(age, 0)), Repeat: true}
	return key, nil
}
