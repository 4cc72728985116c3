package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A participant's changes of path are logged once a second at most, after pathLineBurst.
	pathLineBurst = 5
	// maxQualities bounds a list that goes to everybody, just when a network is in trouble.
	maxQualities = 100
	maxPath      = 40
	// noMediaAfter is how long a client may take to use its route before the log says so.
	noMediaAfter = 10 * time.Second
)

// qualities follows each participant's connection, for the room, the admin API and the process's log.
// None of it is in the room's log, so a successor measures afresh.
type qualities struct {
	*ownership
	people   people
	audience *audience
	// message is nil until some connection has not been good.
	message *clusterpb.FromWorker
}

func (q *qualities) measure(p *person, stats plane.PeerStats) {
	c := &p.connection
	if stats.Address.IsValid() && stats.Address != c.address {
		c.address = stats.Address
		p.log(q.log, "media path", "address", stats.Address.String())
	}
	if dropped := stats.Throttled - c.totals.Throttled; dropped > 0 {
		p.log(q.log, "participant sends more packets than it may", "dropped", dropped)
	}
	c.measure(stats.Quality, q.clock())
}

// notePath takes a client's word on its path, which alone can tell a relay from a NAT.
func (q *qualities) notePath(p *person, path string) {
	if path != "" && len(path) <= maxPath && path != p.connection.path {
		p.connection.path = path
		// A client can name a new one in every report, and its lines would crowd out the worker's others.
		if next, over := p.connection.pathLines.with(1, 1, pathLineBurst, q.clock()); over <= 0 {
			p.connection.pathLines = next
			p.log(q.log, "media path", "path", path)
		}
	}
}

// tick settles everybody's level, and tells the room if the list has changed.
func (q *qualities) tick(now time.Duration) {
	if now-q.since < awayAfter {
		return // Those who have yet to resume are not away.
	}
	var list []*signalpb.Quality
	for _, p := range q.people {
		c, sends := &p.connection, slices.ContainsFunc(p.tracks, q.state.Live)
		if c.settle(c.levelOf(p, sends, now), now) {
			d := c.describe(p, now)
			p.log(q.log, "connection is "+levelNames[c.level], "signalling", d.Signalling, "round_trip_ms", d.RoundTripMs, "uplink_loss", d.UplinkLoss,
				"downlink_loss", d.DownlinkLoss, "downlink_estimate", d.DownlinkEstimate, "paused_tiles", len(p.paused))
		}
		if !c.warned && p.routed != 0 && now-p.routed > noMediaAfter && !p.relayed && !p.peer.Reached() {
			c.warned = true
			p.log(q.log, "no media arrives: UDP may be blocked", "signalling", len(p.sessions) > 0)
		}
		// In a crowd, only those who are seen or heard matter to the others.
		if c.level != signalpb.Quality_LEVEL_UNSPECIFIED && !p.grants().GetHidden() && (sends || len(q.people) < crowd) {
			list = append(list, &signalpb.Quality{Participant: p.id, Level: c.level})
		}
	}
	slices.SortFunc(list, func(a, b *signalpb.Quality) int { return cmp.Compare(a.Participant, b.Participant) })
	list = list[:min(len(list), maxQualities)]
	same := func(a, b *signalpb.Quality) bool { return a.Participant == b.Participant && a.Level == b.Level }
	if !slices.EqualFunc(list, q.listed(), same) {
		q.message = q.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Qualities{Qualities: &signalpb.Qualities{Participants: list}}})
		q.audience.broadcast(q.message, q.audience.crowdWait())
	}
}

func (q *qualities) listed() []*signalpb.Quality {
	return q.message.GetMessage().GetQualities().GetParticipants()
}

// tell brings some sessions of one gateway up to date.
func (q *qualities) tell(sessions ...*session) {
	if q.message != nil {
		sendToAll(sessions, q.message, 0)
	}
}

// inspect answers the admin API, about one identity or with "" about everybody.
func (q *qualities) inspect(identity string) *clusterpb.FromWorker {
	var all []*signalpb.Connection
	for _, p := range q.people {
		if identity == "" || p.identity == identity {
			all = append(all, p.connection.describe(p, q.clock()))
		}
	}
	slices.SortFunc(all, func(a, b *signalpb.Connection) int { return cmp.Compare(a.Participant, b.Participant) })
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Connections{Connections: &signalpb.Connections{Connections: all}}}
}
