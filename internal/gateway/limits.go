package gateway

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A message costs one unit, and one more for each full costBytes.
	messageRate  = 200
	messageBurst = 1000
	costBytes    = 1 << 10

	// congestionPause is how often a message that cannot be refused looks for room on a full link.
	congestionPause = 50 * time.Millisecond
	// A gateway whose clients' input waits for over behindAt drops lossy messages. If that has
	// lasted for overloadedAfter, and the wait has reached overloadedAt, it refuses newcomers too.
	behindAt        = 50 * time.Millisecond
	overloadedAt    = 500 * time.Millisecond
	overloadedAfter = 3 * time.Second
)

// limits is what one client may still send. Its zero value is that of a new client.
type limits struct{ messages, lossy *rate.Limiter }

// delay charges for a message, or returns how long it must wait until it can be paid for.
func (l *limits) delay(now time.Time, size int) time.Duration {
	if l.messages == nil {
		l.messages = rate.NewLimiter(messageRate, messageBurst)
	}
	cost := 1 + size/costBytes
	if l.messages.AllowN(now, cost) {
		return 0
	}
	return time.Duration(cost) * time.Second / messageRate
}

func (l *limits) allowLossy(now time.Time) bool {
	if l.lossy == nil {
		l.lossy = rate.NewLimiter(room.LossyRate, room.LossyBurst)
	}
	return l.lossy.AllowN(now, 1)
}

// admit gives a message to the client's session, unless the client or its room is over a limit.
// Then a lossy message is dropped and a first attempt refused. Anything else may be needed, or may
// have been passed on before, so it can only be slowed down. It needs the room's lock.
func (c *client) admit(now time.Time, m *signalpb.ClientMessage, size int) (pause time.Duration) {
	if m.GetLossy() != nil {
		c.admitLossy(now, m)
		return 0
	}
	request := m.GetRequest()
	refusable := request != nil && !request.GetRetry()
	congested := c.session.Congested()
	if pause = congestionPause; !congested {
		pause = c.limits.delay(now, size)
	}
	switch {
	case pause == 0:
		c.session.Receive(m)
	case !refusable:
		return pause
	case congested:
		requestsLinkFull.Inc()
		reason := session.Failure(signalpb.Error_CODE_UNAVAILABLE, "the room is sending more than its worker can take")
		c.Refuse(&signalpb.Refusal{Counter: request.GetCounter(), Error: reason})
	default:
		reason := session.Failure(signalpb.Error_CODE_LIMIT, "over %d requests a second", messageRate)
		c.Refuse(&signalpb.Refusal{Counter: request.GetCounter(), Error: reason})
	}
	return 0
}

func (c *client) admitLossy(now time.Time, m *signalpb.ClientMessage) {
	switch lossy := m.GetLossy(); {
	case len(lossy.GetTopic())+len(lossy.GetData()) > room.MaxLossy, !c.limits.allowLossy(now):
		lossyOverLimit.Inc()
	case c.g.health.behind.Load():
		lossyBehind.Inc()
	case c.session.Congested():
		lossyLinkFull.Inc()
	default:
		c.session.Receive(m)
	}
}
