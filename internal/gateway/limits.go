package gateway

import (
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/untrusted"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A message costs one unit, and one more for each full costBytes.
	messageRate  = 200
	messageBurst = 1000
	costBytes    = 1 << 10

	// A LiveKit client sends files as messages. For up to fileBurst bytes, which come back at fileRate a second, their size costs nothing.
	fileRate, fileBurst = 32 << 10, 8 << 20

	// A sender is read at inputRate bytes a second, which is over twice what the limit on messages lets
	// through. A connection that is not attached needs little more than its first message.
	inputRate, inputBurst           = 512 << 10, 4 << 20
	unattachedRate, unattachedBurst = 16 << 10, 256 << 10

	// congestionPause is how often a message that cannot be refused looks for room on a full link.
	congestionPause = 50 * time.Millisecond
	// A gateway whose clients' input waits for over behindAt drops lossy messages. If that has
	// lasted for overloadedAfter, and the wait has reached overloadedAt, it refuses newcomers too.
	behindAt        = 50 * time.Millisecond
	overloadedAt    = 500 * time.Millisecond
	overloadedAfter = 3 * time.Second
)

// limits is what one sender may still send.
type limits struct{ input, messages, lossy, files *rate.Limiter }

func newLimits() limits {
	return limits{
		rate.NewLimiter(inputRate, inputBurst), rate.NewLimiter(messageRate, messageBurst),
		rate.NewLimiter(room.LossyRate, room.LossyBurst), rate.NewLimiter(fileRate, fileBurst),
	}
}

// delay charges for a message, or returns how long it must wait until it can be paid for.
func (l limits) delay(now time.Time, size int) time.Duration {
	cost := 1 + size/costBytes
	if l.messages.AllowN(now, cost) {
		return 0
	}
	return time.Duration(cost) * time.Second / messageRate
}

// Charge slows the reading of a client that sends too much, of whatever kind. The other
// limits apply to messages that have been decoded, which may be most of what they cost.
func (c *client) Charge(cost int) (pause time.Duration) {
	allowance := c.unattached
	if c.participant.Load() != 0 && !c.Ending() {
		allowance = c.sender.input
	}
	now := time.Now()
	return allowance.ReserveN(now, min(cost, allowance.Burst())).DelayFrom(now)
}

// admit gives a message to the client's session, unless the client or its room is over a limit.
// Then a lossy message is dropped and a first attempt refused. Anything else may be needed, or may
// have been passed on before, so it can only be slowed down.
func (c *client) admit(r *localRoom, m *signalpb.ClientMessage, encoded []byte) (pause time.Duration) {
	if m.GetLossy() != nil {
		c.admitLossy(r, m)
		return 0
	}
	request := m.GetRequest()
	refusable := request != nil && !request.GetRetry()
	switch {
	case !refusable && r.congested():
		return congestionPause
	case refusable && r.turns.full():
		refuseCongested(c, request)
		return 0
	}
	pause = c.sender.delay(time.Now(), len(encoded))
	switch {
	case pause == 0:
		r.postMessage(untrusted.Size(encoded, m), func(time.Time, *session.Room) {
			if refusable && c.session.Congested() {
				refuseCongested(c, request)
			} else {
				c.session.Receive(m)
			}
		})
	case !refusable:
		return pause
	default:
		reason := session.Failure(signalpb.Error_CODE_LIMIT, "over %d requests a second", messageRate)
		c.Refuse(&signalpb.Refusal{Counter: request.GetCounter(), Error: reason})
	}
	return 0
}

func refuseCongested(c session.Client, request *signalpb.Request) {
	requestsLinkFull.Inc()
	reason := session.Failure(signalpb.Error_CODE_UNAVAILABLE, "the room is sending more than its worker can take")
	c.Refuse(&signalpb.Refusal{Counter: request.GetCounter(), Error: reason})
}

func (c *client) admitLossy(r *localRoom, m *signalpb.ClientMessage) {
	switch size := len(m.GetLossy().GetTopic()) + len(m.GetLossy().GetData()); {
	case size > room.MaxLossy, !c.sender.lossy.Allow():
		lossyOverLimit.Inc()
	case c.g.health.behind.Load():
		lossyBehind.Inc()
	case r.congested():
		lossyLinkFull.Inc()
	default:
		r.postMessage(proto.Size(m), func(time.Time, *session.Room) { c.session.Receive(m) })
	}
}
