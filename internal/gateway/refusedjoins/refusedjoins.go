// Package refusedjoins counts the joins that a gateway refuses, whatever their protocol, and paces the log lines about them.
package refusedjoins

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Clients repeat a join, and anybody can send a bad token, so refusals come in floods.
// Of each code, logRate a second are logged after a burst, so that one flood hides no other cause.
const logRate, logBurst = 100, 1000

var refused = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "lantern_gateway_joins_refused_total", Help: "Joins that were refused, by the client's protocol and the code.",
}, []string{"protocol", "code"})

// Protocol is what a client speaks.
type Protocol string

// The protocols.
const (
	Lantern Protocol = "lantern"
	LiveKit Protocol = "livekit"
	WHIP    Protocol = "whip"
	WHEP    Protocol = "whep"
)

// Prometheus sees no increase in a series that begins with its first event.
func init() {
	for _, protocol := range []Protocol{Lantern, LiveKit, WHIP, WHEP} {
		New(protocol)
	}
}

// Tally has one protocol's refusals. It is safe for concurrent use.
type Tally struct {
	byCode map[signalpb.Error_Code]*cause
}

type cause struct {
	count prometheus.Counter
	lines *rate.Limiter
}

// New returns one with a pace of its own. The counts are the whole process's.
func New(protocol Protocol) *Tally {
	t := &Tally{byCode: map[signalpb.Error_Code]*cause{}}
	for number := range signalpb.Error_Code_name {
		code := signalpb.Error_Code(number)
		t.byCode[code] = &cause{refused.WithLabelValues(string(protocol), enum.Word(code)), rate.NewLimiter(logRate, logBurst)}
	}
	return t
}

// Add counts a refusal, and reports whether to log it.
func (t *Tally) Add(code signalpb.Error_Code) (log bool) {
	c, known := t.byCode[code]
	if !known { // A newer worker may have more codes.
		c = t.byCode[signalpb.Error_CODE_UNSPECIFIED]
	}
	c.count.Inc()
	return c.lines.Allow()
}
