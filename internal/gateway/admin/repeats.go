package admin

import (
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	keyHeader = "Idempotency-Key"
	// firstTriedHeader goes out with a 504, and comes back with the call's repeats. A try that
	// reached no log leaves no trace but at its gateway, so only the caller can tell another of it.
	firstTriedHeader = "Lantern-First-Tried"
	// shardDate is a shard's position and a reading of its clock, in microseconds. Gateways
	// keep a shard's clock through an outage, and agree on it however wrong their own are.
	shardDate = "s%d-%d"
	// A first try that is further ahead than maxSkew, or older than oldestTry, is taken for a mistake.
	maxSkew, oldestTry = 5 * time.Minute, 365 * 24 * time.Hour
)

// Try places one try of a call among the others that have its idempotency key.
type Try struct {
	// First is when the call was first tried, on this gateway's monotonic clock.
	First time.Time
	// Repeat means that that was an earlier try, and was left undecided.
	Repeat bool
}

// Undated reports that the first try's time is not known.
func (t *Try) Undated() bool { return time.Since(t.First) > room.UndatedAge/2 }

// readTry reads what the caller says of earlier tries, and returns the call's key or "".
func (c *call) readTry() (key string, err error) {
	key, said := c.Header.Get(keyHeader), c.Header.Values(firstTriedHeader)
	switch {
	case key == "" && len(c.Header.Values(keyHeader)) > 0:
		return "", refusal(signalpb.Error_CODE_INVALID, "the %s header is empty", keyHeader)
	case key == "" && len(said) > 0:
		return "", refusal(signalpb.Error_CODE_INVALID, "the %s header needs the first try's %s", firstTriedHeader, keyHeader)
	case key == "":
		return "", nil
	case len(said) == 0:
		c.try = &Try{First: time.Now()}
		return key, nil
	case len(said) > 1:
		return "", badFirstTry()
	}
	age, err := c.ageOf(said[0])
	if err != nil {
		return "", err
	}
	if age < -maxSkew || age > oldestTry {
		return "", badFirstTry()
	}
	c.try = &Try{First: time.Now().Add(-max(age, 0)), Repeat: true}
	return key, nil
}

func badFirstTry() error {
	return refusal(signalpb.Error_CODE_INVALID, "the %s header must be the one that the 504 had, or the time of the first try as in RFC 3339", firstTriedHeader)
}

// ageOf takes a date that a gateway has given out, or a time by the caller's own clock.
// The call is pending while this gateway has yet to hear the shard whose clock gave the date.
func (c *call) ageOf(date string) (time.Duration, error) {
	if first, err := time.Parse(time.RFC3339Nano, date); err == nil {
		return time.Since(first), nil
	}
	var shard uint16
	var micros int64
	if _, err := fmt.Sscanf(date, shardDate, &shard, &micros); err != nil || date != fmt.Sprintf(shardDate, shard, micros) {
		return 0, badFirstTry()
	}
	if !c.knowsClock(int(shard)) {
		return 0, ErrPending
	}
	return time.Unix(0, 0).Add(c.Store.Time(int(shard))).Sub(time.UnixMicro(micros)), nil
}

func (c *call) knowsClock(shard int) bool {
	return shard < c.Store.Count() && c.Store.LastHeartbeat(shard) != nil
}

// firstTried returns what the repeats of an undecided call must send, or "" if the call has no key.
func (c *call) firstTried() string {
	if c.try == nil {
		return c.Header.Get(firstTriedHeader)
	}
	switch shard := c.Store.For(c.room); {
	case !c.knowsClock(shard) && c.Header.Get(firstTriedHeader) != "":
		return c.Header.Get(firstTriedHeader)
	case !c.knowsClock(shard):
		return time.Now().Add(-room.UndatedAge).UTC().Format(time.RFC3339Nano)
	default:
		return fmt.Sprintf(shardDate, shard, (c.Store.Time(shard) - time.Since(c.try.First)).Microseconds())
	}
}
