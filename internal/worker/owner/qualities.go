package owner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A participant's changes of path are logged once a second at most, after pathLineBurst.
	pathLineBurst = 5
	// maxQualities bounds a list that goes to everybody, just when a network is in trouble.
	maxQualities = 100
	maxPath      = 40
	// A room of fewPeople or more hears that connections have turned out good at most every goodNewsEvery.
	// One that fills, or has just been taken over, would else cost everybody a packet a second.
	fewPeople, goodNewsEvery = 8, 4 * time.Second
	// noMediaAfter is how long somebody may have no media connection before the log and the metrics say so.
	noMediaAfter = 10 * time.Second
)

// qualities follows each participant's connection, for the room, the admin API and the process's log.
// None of it is in the room's log, so a successor measures afresh.
type qualities struct {
	*ownership
	people   people
	audience *audience
	// message is nil until this owner has had time to measure.
	message *clusterpb.FromWorker
	// told is when it was last sent to everybody.
	told time.Duration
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

// note takes a client's word on its checks, and on its path, which alone can tell a relay from a NAT.
func (q *qualities) note(p *person, report *signalpb.Report) {
	if report.Checks != nil {
		p.connection.checks = report.Checks
	}
	if path := report.Path; path != "" && len(path) <= maxPath && path != p.connection.path {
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
	// In a crowd, only those who are seen or heard matter to the others.
	news := &signalpb.Qualities{SendersOnly: len(q.people) >= Crowd}
	for _, id := range slices.Sorted(maps.Keys(q.people)) {
		p := q.people[id]
		c, sends := &p.connection, slices.ContainsFunc(p.tracks, q.state.Live)
		q.settle(p, sends, now)
		switch {
		case p.grants().GetHidden(), news.SendersOnly && !sends, max(len(news.Participants), len(news.Unmeasured)) == maxQualities:
		case c.unmeasured(p, now):
			news.Unmeasured = append(news.Unmeasured, id)
		case c.level != signalpb.Quality_LEVEL_UNSPECIFIED:
			news.Participants = append(news.Participants, &signalpb.Quality{Participant: id, Level: c.level})
		default:
			news.MeasuredThrough = id
		}
	}
	// Newcomers have the highest ids, so they are unknown with no message.
	news.Unmeasured = slices.DeleteFunc(news.Unmeasured, func(id uint32) bool { return id > news.MeasuredThrough })
	if len(news.Participants) == 0 && news.MeasuredThrough == 0 && q.message == nil {
		return // It says no more than an Attached does.
	}
	told := q.message.GetMessage().GetQualities()
	waits := len(q.people) >= fewPeople && now-q.told < goodNewsEvery && onlyMeasures(told, news)
	if !waits && !proto.Equal(news, told) {
		q.message, q.told = q.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Qualities{Qualities: news}}), now
		q.audience.broadcast(q.message, q.audience.crowdWait())
	}
}

// onlyMeasures reports that all the news is of people who were unknown, and are in no trouble.
func onlyMeasures(told, news *signalpb.Qualities) bool {
	wasKnown := func(id uint32) bool {
		return id <= told.GetMeasuredThrough() && !slices.Contains(told.GetUnmeasured(), id)
	}
	sameLevel := func(a, b *signalpb.Quality) bool { return proto.Equal(a, b) }
	sameTrouble := news.SendersOnly == told.GetSendersOnly() && slices.EqualFunc(news.Participants, told.GetParticipants(), sameLevel)
	return told != nil && sameTrouble && news.MeasuredThrough >= told.MeasuredThrough && !slices.ContainsFunc(news.Unmeasured, wasKnown)
}

// settle brings one participant's level up to date, and logs what has changed.
func (q *qualities) settle(p *person, sends bool, now time.Duration) {
	c := &p.connection
	if c.settle(c.levelOf(p, sends, now), now) {
		d, word := c.describe(p, now), levelNames[c.level]
		if c.unmeasured(p, now) {
			word = "unknown"
		}
		p.log(q.log, "connection is "+word, "signalling", d.Signalling, "round_trip_ms", d.RoundTripMs, "uplink_loss", d.UplinkLoss,
			"downlink_loss", d.DownlinkLoss, "downlink_estimate", d.DownlinkEstimate, "paused_tiles", len(p.paused))
	}
	lacks := p.lacksMedia(now, q.storeUp())
	if lacks && !c.warned {
		p.log(q.log, "no media arrives: UDP may be blocked", "signalling", len(p.sessions) > 0)
	}
	c.warned = lacks
}

// tell brings some sessions of one gateway up to date.
func (q *qualities) tell(sessions ...*Session) {
	if q.message != nil {
		sendToAll(sessions, q.message, 0)
	}
}

// inspect answers the admin API, about one identity or with "" about everybody.
func (q *qualities) inspect(identity string, summarize func(*logpb.Member) *signalpb.Summary) *clusterpb.FromWorker {
	var all []*signalpb.Connection
	var summary *signalpb.Summary
	for _, p := range q.people {
		if identity == "" || p.identity == identity {
			all = append(all, p.connection.describe(p, q.clock()))
		}
		if p.identity == identity && q.state.Member(p.id) != nil {
			summary = summarize(q.state.Member(p.id))
		}
	}
	slices.SortFunc(all, func(a, b *signalpb.Connection) int { return cmp.Compare(a.Participant, b.Participant) })
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Connections{Connections: &signalpb.Connections{Connections: all, Summary: summary}}}
}
