package seeded

import (
	"strings"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// wrongClocks says whose wall clocks are wrong in a world. A room takes the time of day from the shard, its worker
// and a gateway, so any one kind may be. Timers and tokens' expiry run on the true time throughout.
type wrongClocks int

const (
	workersClocks wrongClocks = iota
	gatewaysClocks
	shardsClock
	kindsOfClock
)

// clockSlack is how long after a removal a new token may still be barred: a second by docs/api.md, and what a copy of the shard's clock lags.
const clockSlack = time.Second + 50*ms

// drawClockError returns up to 10 s either way.
func (w *World) drawClockError() time.Duration { return w.upTo(20*time.Second) - 10*time.Second }

// skewClocks makes one kind of clock wrong, before any token is signed. The shard's never steps, and the others do from time to time.
func (w *World) skewClocks(which wrongClocks) {
	if which == shardsClock {
		w.shardLag = w.drawClockError()
		w.tell("the shard's clock is %v behind", w.shardLag)
		return
	}
	step := func() {
		w.Seen["steps of clocks"]++
		if which == workersClocks {
			for _, sw := range w.Workers {
				sw.clockError = w.drawClockError()
			}
			return
		}
		for _, g := range w.Gateways {
			g.clockError = w.drawClockError()
		}
	}
	step()
	w.every(3*time.Second, nil, step)
}

// wall returns the time of day as a process reads it.
func (w *World) wall(p *process) time.Time { return w.clock().Add(w.shardLag + p.clockError) }

// tokenTime returns what the app writes in a token for a moment of the run, in microseconds since 1970.
func (w *World) tokenTime(at time.Duration) int64 {
	return (simOrigin + w.shardLag + at).Microseconds()
}

// skewOf returns how far a gateway's wall clock is ahead of the shard's, in microseconds.
func (w *World) skewOf(g *Gateway) int64 { return w.wall(&g.process).Sub(w.clock()).Microseconds() }

// checkBarred holds a join that is refused for its token's age to the time of the removal.
func (c *caller) checkBarred(why *signalpb.Error) {
	if !strings.Contains(why.Message, "not issued after") {
		return
	}
	c.v.w.Seen["tokens that a removal barred"]++
	late := c.join.token.issued - c.v.lastRemoval[c.identity]
	c.v.w.Require(late <= clockSlack, "P1", "%s is barred, with a token from %v after her removal", c.name, late)
}

// playWrongClocks is playMeetings with wrong clocks, of a kind that the seed chooses, and with tokens that are signed close to removals.
func playWrongClocks(seed uint64) *World {
	w := New(seed)
	w.skewClocks(wrongClocks(seed / 3 % uint64(kindsOfClock))) // playMeetings goes by seed%3.
	return w.playMeetings(seed, (*venue).lapseAroundARemoval)
}

// lapseAroundARemoval has one page sign its token before a removal and join after it, and another sign after it. Or it draws any other lapse.
func (v *venue) lapseAroundARemoval() {
	w, c := v.w, v.someone()
	if c == nil || w.chance(0.5) {
		v.lapse()
		return
	}
	late := 400*ms + w.upTo(2*time.Second)
	v.call(c.identity, false, late)
	w.after(w.upTo(300*ms), nil, func() { v.command(c.identity, `leave {}`) })
	w.after(w.upTo(6*time.Second), nil, func() { v.call(c.identity, false, 0) })
}
