package owner

import (
	"cmp"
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
	// Somebody who stops sending on purpose goes on with RTCP. So one whose last RTP came within
	// midStream of her last packet has been cut off.
	midStream = 300 * time.Millisecond
	// betterAfter keeps a level from flickering: it falls at once, and rises only after this long.
	betterAfter = 5 * time.Second
	// A client's word on its round trip holds for wordLasts without signalling. A change of gateway
	// would otherwise have its whole room told that it is unknown, and then that it is not.
	wordLasts = 5 * time.Second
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
	// checks is the client's own word on its ICE checks, which alone show the round
	// trip of somebody who receives nothing, or that nothing reaches her.
	checks *signalpb.Checks

	verdict
}

// verdict is what is said of a connection. It outlasts a change of transport, which is how a browser answers a dead one.
type verdict struct {
	level signalpb.Quality_Level
	// earlierSign is the last sign of life of the participant's earlier transports.
	earlierSign time.Duration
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
	c.up.add(uplinkPackets(&q)-uplinkPackets(&before), q.Lost-before.Lost, q.ReceivedBytes-before.ReceivedBytes, elapsed)
	c.down.add(q.Reported-before.Reported, q.Missed-before.Missed, q.SentBytes-before.SentBytes, elapsed)
	c.totals, c.measured = q, now
}

// uplinkPackets counts those that a client has sent, other than repairs.
func uplinkPackets(q *forward.Quality) int { return q.Received + q.Lost - q.Repaired }

// current reports whether media has flowed lately. The figures are old otherwise.
func (c *connection) current(now time.Duration) bool { return now-c.measured < 2*plane.StatsInterval }

// connected reports whether the transport has keys, and a way here.
func (t *transport) connected() bool { return t.keyed && (t.peer.Reached() || t.relayed) }

// lastSign is when the participant's media connection last showed life, or when it was first expected to.
// An ICE check counts, since somebody who neither sends nor receives may send nothing else.
func (t *transport) lastSign() time.Duration {
	sign := max(cmp.Or(t.connection.earlierSign, t.routed), t.peer.LastHeard())
	if _, checked := t.peer.Checks(); t.keyed {
		return max(sign, checked)
	}
	return sign
}

// lacksMedia reports whether somebody who has been told a route has long had no media connection over it.
func (t *transport) lacksMedia(now time.Duration, storeUp bool) bool {
	switch {
	case t.routed == 0, t.relayed:
		return false
	case !t.keyed && t.peer.Reached() && !storeUp:
		return false // Its keys are waiting for the store.
	}
	return now-t.lastSign() > noMediaAfter
}

// roundTrip returns the worker's own measurement if that is recent, or else the client's, or 0 if there is neither.
func (c *connection) roundTrip(p *person, now time.Duration) time.Duration {
	switch {
	case !p.connected():
		return 0
	case now-c.totals.RoundTripAt < forward.RoundTripLifetime:
		return max(c.totals.RoundTrip, time.Millisecond)
	case len(p.sessions) > 0 || now-p.detachedAt < wordLasts:
		return time.Duration(c.checks.GetRoundTripMs()) * time.Millisecond
	}
	return 0
}

// unmeasured reports that nothing speaks against the connection, and too little for it to be called good.
func (c *connection) unmeasured(p *person, now time.Duration) bool {
	return c.level == signalpb.Quality_LEVEL_UNSPECIFIED && c.roundTrip(p, now) == 0
}

// unanswered reports that the client says that nothing reaches it.
func (c *connection) unanswered(p *person) bool {
	return len(p.sessions) > 0 && c.checks.GetUnanswered()
}

// away reports whether a silence means that nothing can arrive from the participant.
func (c *connection) away(p *person, sends bool, now time.Duration) bool {
	sign := p.lastSign()
	wasSending := sends && c.current(now) && c.up.packets > minLost
	switch silence := now - sign; {
	case silence < awayAfter:
		return false
	case len(p.sessions) == 0 && now-p.detachedAt > awayAfter && sign < p.detachedAt+awayAfter:
		return true // Her signalling and her media stopped together.
	case p.relayed && p.peer.LastHeard() == 0:
		return false // Her checks go to the last owner.
	case wasSending && sign-p.peer.LastRTP() < midStream:
		return true
	default:
		return c.level == signalpb.Quality_LEVEL_AWAY || silence > mediaSilence || c.unanswered(p)
	}
}

// levelOf returns how a participant's connection is at this moment.
func (c *connection) levelOf(p *person, sends bool, now time.Duration) signalpb.Quality_Level {
	var loss float32
	if c.current(now) {
		loss = max(c.up.loss(), c.down.loss())
	}
	switch roundTrip := c.roundTrip(p, now); {
	case c.away(p, sends, now):
		return signalpb.Quality_LEVEL_AWAY
	case len(p.paused) > 0, c.unanswered(p), loss >= poorLoss, roundTrip >= poorRoundTrip:
		return signalpb.Quality_LEVEL_POOR
	case loss >= fairLoss, roundTrip >= fairRoundTrip:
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
	// A first connection is given time, whatever the room is told meanwhile.
	isFirst := d.Signalling && c.earlierSign == 0 && !c.warned
	switch {
	case !p.connected() && (c.level != signalpb.Quality_LEVEL_AWAY || isFirst):
		d.Quality = "connecting"
	case c.level == signalpb.Quality_LEVEL_AWAY:
	case c.unmeasured(p, now):
		d.Quality = "unknown"
	default:
		d.RoundTripMs = uint32(c.roundTrip(p, now).Milliseconds())
	}
	if c.address.IsValid() {
		d.Address = c.address.String()
	}
	if c.current(now) {
		d.UplinkLoss, d.UplinkBitrate = c.up.loss(), uint32(c.up.bitrate)
		d.DownlinkLoss, d.DownlinkBitrate, d.DownlinkEstimate = c.down.loss(), uint32(c.down.bitrate), uint32(c.totals.Estimate)
	}
	return d
}
