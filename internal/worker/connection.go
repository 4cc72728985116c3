package worker

import (
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A connection is fair or poor from these shares of lost packets, or these round trips.
	fairLoss, poorLoss           = 0.03, 0.1
	fairRoundTrip, poorRoundTrip = 300 * time.Millisecond, 600 * time.Millisecond
	// minLost keeps a few packets of a thin stream from counting as a share.
	minLost = 4
	// awayAfter is how long nothing may come from somebody who was sending media. With a tick, the others know within 3 s.
	awayAfter = 1500 * time.Millisecond
	// betterAfter keeps a level from flickering: it falls at once, and rises only after this long.
	betterAfter = 5 * time.Second
)

// connection is how a participant's media has fared under this owner.
type connection struct {
	// totals are those of the present transport at measured, on the room's clock.
	totals   forward.Quality
	measured time.Duration
	address  netip.AddrPort
	path     string
	up, down flow
	// pathLines counts the lines that the log has had about the path.
	pathLines meter

	level signalpb.Quality_Level
	// confirmed is when the connection was last as bad as its level says.
	confirmed time.Duration
	// warned is set once the log has said that no media arrives.
	warned bool
}

// flow is one direction of a connection, lately.
type flow struct {
	bitrate int
	// Each interval counts half as much as the one after it.
	packets, lost float32
}

func (f *flow) add(packets, lost, bytes int, elapsed time.Duration) {
	f.packets, f.lost = f.packets/2+float32(packets), f.lost/2+float32(max(lost, 0))
	f.bitrate = int(float64(8*bytes) / elapsed.Seconds())
}

func (f *flow) loss() float32 {
	if f.lost < minLost {
		return 0
	}
	return min(f.lost/f.packets, 1)
}

// measure takes a transport's new totals.
func (c *connection) measure(q forward.Quality, now time.Duration) {
	before, elapsed := c.totals, max(now-c.measured, plane.StatsInterval/2)
	if !c.current(now) {
		c.up, c.down, elapsed = flow{}, flow{}, plane.StatsInterval
	}
	lost := q.Lost - before.Lost
	c.up.add(q.Received-before.Received+lost-(q.Repaired-before.Repaired), lost, q.ReceivedBytes-before.ReceivedBytes, elapsed)
	c.down.add(q.Reported-before.Reported, q.Missed-before.Missed, q.SentBytes-before.SentBytes, elapsed)
	c.totals, c.measured = q, now
}

// current reports whether media has flowed lately. The figures are old otherwise.
func (c *connection) current(now time.Duration) bool { return now-c.measured < 2*plane.StatsInterval }

// levelOf returns how a participant's connection is at this moment.
func (c *connection) levelOf(p *person, sends bool, now time.Duration) signalpb.Quality_Level {
	heard := p.peer.LastHeard()
	silence, loss := now-heard, max(c.up.loss(), c.down.loss())
	switch {
	case silence < awayAfter:
	case len(p.sessions) == 0 && now-p.detachedAt > awayAfter,
		// Somebody who is neither sending nor sent anything has no cause to be heard from.
		c.current(now) && (sends && c.up.packets > minLost || heard != 0 && silence > mediaSilence),
		c.level == signalpb.Quality_LEVEL_AWAY && max(heard, p.resumedAt) < c.confirmed:
		return signalpb.Quality_LEVEL_AWAY
	}
	switch current := c.current(now); {
	case len(p.paused) > 0, current && (loss >= poorLoss || c.totals.RoundTrip >= poorRoundTrip):
		return signalpb.Quality_LEVEL_POOR
	case current && (loss >= fairLoss || c.totals.RoundTrip >= fairRoundTrip):
		return signalpb.Quality_LEVEL_FAIR
	}
	return signalpb.Quality_LEVEL_UNSPECIFIED
}

// settle takes the level of this moment, and reports whether the one that is shown has changed.
func (c *connection) settle(level signalpb.Quality_Level, now time.Duration) bool {
	if level < c.level && c.level != signalpb.Quality_LEVEL_AWAY && now-c.confirmed < betterAfter {
		return false
	}
	changed := level != c.level
	c.level, c.confirmed = level, now
	return changed
}

var levelNames = [...]string{"good", "fair", "poor", "away"}

// describe is what the admin API shows.
func (c *connection) describe(p *person, now time.Duration) *signalpb.Connection {
	d := &signalpb.Connection{Participant: p.id, Quality: levelNames[c.level], Signalling: len(p.sessions) > 0, Paused: p.paused, Path: c.path}
	if c.level != signalpb.Quality_LEVEL_AWAY && !p.relayed && (!p.keyed || !p.peer.Reached()) {
		d.Quality = "connecting"
	}
	if c.address.IsValid() {
		d.Address, d.RoundTripMs = c.address.String(), uint32(c.totals.RoundTrip.Milliseconds())
	}
	if c.current(now) {
		d.UplinkLoss, d.UplinkBitrate = c.up.loss(), uint32(c.up.bitrate)
		d.DownlinkLoss, d.DownlinkBitrate, d.DownlinkEstimate = c.down.loss(), uint32(c.down.bitrate), uint32(c.totals.Estimate)
	}
	return d
}
