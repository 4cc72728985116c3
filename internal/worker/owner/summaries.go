package owner

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A room logs tallies at most every tallyInterval. A person's is logged once it covers as much time as all
	// before it, or calmTally. One with trouble in it goes at once, unless another did within troubledTally.
	tallyInterval, troubledTally, calmTally = 2 * time.Second, 10 * time.Second, 2 * time.Minute
	// firstTally leaves a newcomer the time to name her path.
	firstTally = 5 * time.Second
	// evidenceWait is how long after a freeze the media plane has surely told what it saw of that time.
	evidenceWait = plane.StatsInterval + plane.StatsInterval/4
	// maxReports of one participant may wait for that. It is four for each tile.
	maxReports = 256
	// senderMemory is how long after a track's end a report about it is expected.
	senderMemory = time.Minute
	// maxEndSummaries is how many are given whole at a meeting's end. It is more than fit in one webhook.
	maxEndSummaries = 200
	// recountAfter is how long the end of a session may take to commit before what passed meanwhile is worth another entry.
	recountAfter = 100 * time.Millisecond
)

// experience is what this owner knows of how a participant's call is going.
type experience struct {
	// member has her logged tally. It is the state's, and is kept here past a leave that a drain's claim may fence.
	member *logpb.Member
	// unlogged is what has been measured since the last tally, until counted. Her bytes are in usage.
	unlogged *logpb.Tally
	counted  time.Duration
	// troubleLogged is when a tally with trouble in it last was.
	troubleLogged time.Duration

	usage usage
	// sighted means that her client or a reading has shown this owner that her session goes on.
	sighted bool
	// leftAt is when her end was wanted, once that has been proposed.
	leftAt time.Duration

	// replaced is the last transport, until its last totals have come.
	replaced *transport

	evidence summary.Evidence
	// reports wait for their causes, in the order of their numbers.
	reports []freezeReport
	freezes summary.Counter
}

type freezeReport struct {
	summary.Span
	number, track uint32
}

// summaries measures each session for its summary, and logs enough of that for the summary to outlast this owner.
type summaries struct {
	*ownership
	journal *journal
	people  people
	meters  *meters
	// senders has the publisher of each track, and of those in ended.
	senders map[uint32]*person
	ended   []endedTrack
	logged  time.Duration
}

type endedTrack struct {
	id uint32
	at time.Duration
}

func (s *summaries) trackEnded(id uint32) { s.ended = append(s.ended, endedTrack{id, s.clock()}) }

// measure takes a transport's new totals, before its connection does.
func (s *summaries) measure(p *person, c *connection, q forward.Quality) {
	t, before, now := p.unlogged, &c.totals, s.clock()
	interval := summary.Span{From: max(c.measured, now-evidenceWait), To: now}
	count := func(packets *uint64, losses *int64, more, lost int, sign summary.Sign) {
		*packets, *losses = *packets+uint64(max(more, 0)), *losses+int64(lost)
		if lost >= minLost && float64(lost) >= fairLoss*float64(more) {
			p.evidence.Note(sign, interval)
		}
	}
	count(&t.UplinkPackets, &t.UplinkLost, uplinkPackets(&q)-uplinkPackets(before)-(q.ReceivedRTCP-before.ReceivedRTCP), q.Lost-before.Lost, summary.UplinkLossy)
	count(&t.DownlinkPackets, &t.DownlinkLost, q.Reported-before.Reported, q.Missed-before.Missed, summary.DownlinkBad)
	if q.CameraSilent != before.CameraSilent {
		p.evidence.Note(summary.CameraSilent, summary.Span(q.CameraSilent))
	}
	if q.Unacknowledged != before.Unacknowledged {
		p.evidence.Note(summary.Unacknowledged, summary.Span(q.Unacknowledged))
	}
	if q.WorkerStalled != before.WorkerStalled {
		p.evidence.Note(summary.WorkerBad, summary.Span{From: q.WorkerStalled - plane.StallTimeout, To: q.WorkerStalled})
	}
}

// reconnected notes that a client has given its media connection up, which that connection can no longer show.
func (s *summaries) reconnected(p *person) {
	now := s.clock()
	s.meters.countLast(p)
	p.replaced = new(p.transport)
	p.unlogged.Reconnects++
	for _, sign := range []summary.Sign{summary.UplinkLossy, summary.DownlinkBad} {
		p.evidence.Note(sign, summary.Span{From: now - TickInterval, To: now})
	}
}

func (s *summaries) measureLast(stats plane.LastStats) {
	if p := s.people[stats.Peer.ID]; p != nil && p.replaced != nil && p.replaced.peer == stats.Peer {
		s.measure(p, &p.replaced.connection, stats.Quality)
		p.replaced = nil
	}
}

// note takes a client's report, after qualities has.
func (s *summaries) note(from *Session, report *signalpb.Report) {
	p, now := from.person, s.clock()
	member, t := s.state.Member(p.id), p.unlogged
	if member == nil {
		return
	}
	if report.Path != "" {
		t.Paths = summary.WithPaths(t.Paths, p.connection.path)
	}
	if member.Tally.GetDevice() == "" && len(report.Device) <= summary.MaxDevice {
		t.Device = cmp.Or(t.Device, report.Device)
	}
	t.LongestHandoffGapMs = max(t.LongestHandoffGapMs, report.GapMs)
	for _, f := range report.Freezes {
		last := max(member.Tally.GetLastReport(), t.LastReport)
		if n := len(p.reports); n > 0 {
			last = p.reports[n-1].number
		}
		to := now - time.Duration(f.AgeMs)*time.Millisecond
		span := summary.Span{From: max(to-time.Duration(f.LengthMs)*time.Millisecond, time.Duration(member.JoinedUs)*time.Microsecond), To: to}
		if f.Number > last && span.From < span.To && len(p.reports) < maxReports {
			p.reports = append(p.reports, freezeReport{span, f.Number, f.Track})
		}
	}
	if report.WantsSummary {
		from.send(s.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Summary{Summary: s.of(member)}}))
	}
}

func (s *summaries) tick(now time.Duration) {
	var due []*logpb.Tally
	storeHasRoom := s.storeUp() && s.shortage() == nil && !s.journal.backlogged()
	mayLog := s.phase == Running && now-s.logged >= tallyInterval && storeHasRoom
	for id, p := range s.people {
		s.sample(p, now)
		s.judge(p, now-evidenceWait)
		if mayLog && s.state.Member(id) != nil && p.tallyIsDue(now) {
			due = append(due, s.takeTally(p, now))
		}
	}
	if len(due) > 0 {
		slices.SortFunc(due, func(a, b *logpb.Tally) int { return cmp.Compare(a.Participant, b.Participant) })
		s.logged = now
		s.journal.propose(&logpb.Entry{Detail: &logpb.Entry_Tallies{Tallies: &logpb.Tallies{Tallies: due}}})
	}
	for ; len(s.ended) > 0 && now-s.ended[0].at > senderMemory; s.ended = s.ended[1:] {
		delete(s.senders, s.ended[0].id)
	}
}

// sample counts the time since the last call, as having been the way that the connection is now.
func (s *summaries) sample(p *person, now time.Duration) {
	s.meters.count(p, now)
	s.meters.settle(p, now)
	p.sighted = p.sighted || len(p.sessions) > 0 || p.heard != 0
	t, c := p.unlogged, &p.connection
	interval, elapsedMs := summary.Span{From: p.counted, To: now}, uint64(max(now.Milliseconds()-p.counted.Milliseconds(), 0))
	p.counted, t.MeasuredMs, t.Relayed = now, t.MeasuredMs+elapsedMs, t.Relayed || p.peer.Transport.Relayed
	switch c.level {
	case signalpb.Quality_LEVEL_FAIR:
		t.FairMs += elapsedMs
	case signalpb.Quality_LEVEL_POOR:
		t.PoorMs += elapsedMs
	case signalpb.Quality_LEVEL_AWAY:
		t.AwayMs += elapsedMs
	default:
	}
	if ms := uint32(c.roundTrip(p, now).Milliseconds()); ms > 0 && c.level != signalpb.Quality_LEVEL_AWAY {
		t.RoundTripSumMs, t.RoundTrips, t.LongestRoundTripMs = t.RoundTripSumMs+uint64(ms), t.RoundTrips+1, max(t.LongestRoundTripMs, ms)
	}
	switch {
	case len(p.paused) > 0 && c.totals.Shed:
		p.evidence.Note(summary.WorkerBad, interval)
	case len(p.paused) > 0, !p.keyed, c.level == signalpb.Quality_LEVEL_AWAY, c.unanswered(p):
		p.evidence.Note(summary.DownlinkBad, interval)
	}
}

// judge counts the freezes that ended by a time, each with its cause.
func (s *summaries) judge(p *person, endedBy time.Duration) {
	for ; len(p.reports) > 0 && p.reports[0].To <= endedBy; p.reports = p.reports[1:] {
		report, identity := p.reports[0], ""
		var evidence *summary.Evidence
		if sender := s.senders[report.track]; sender != nil {
			// The media plane tells of a silence only once it is over.
			if last := max(sender.peer.LastRTP(), s.since); last < report.To {
				sender.evidence.Note(summary.CameraSilent, summary.Span{From: last, To: report.To})
			}
			evidence, identity = &sender.evidence, sender.identity
		}
		p.freezes.Count(p.unlogged, report.Span, summary.Cause(report.Span, &p.evidence, evidence, s.lastTakeover()), identity)
		p.unlogged.LastReport = report.number
	}
}

// notePath is for a client whose gateway cannot tell which way its media takes.
func (*summaries) notePath(p *person, stats plane.PeerStats) {
	if stats.Peer.Transport.GatewayDTLS {
		p.unlogged.Paths = summary.WithPaths(p.unlogged.Paths, map[bool]string{true: "tcp", false: "udp"}[stats.Stream])
	}
}

func (s *summaries) lastTakeover() summary.Takeover {
	if s.claim.Previous == nil {
		return summary.Takeover{}
	}
	at, silence := claimedAt(s.claim), time.Duration(s.claim.SilenceUs)*time.Microsecond
	return summary.Takeover{Span: summary.Span{From: at - silence, To: at}, Crash: s.claim.Cause != logpb.Claim_CAUSE_DRAINED}
}

func troubled(t *logpb.Tally) bool {
	return t.Freezes != nil || t.FairMs+t.PoorMs+t.AwayMs > 0 || t.LongestHandoffGapMs > 0 || t.Reconnects > 0
}

// tallyIsDue is false for somebody without media, so that an idle room writes nothing.
func (e *experience) tallyIsDue(now time.Duration) bool {
	t, before := e.unlogged, time.Duration(e.member.Tally.GetMeasuredMs())*time.Millisecond
	switch {
	case e.member.Doubted:
		return e.sighted
	case !e.usage.isReceiver && e.usage.ForecastIsWrong(e.member.Tally.GetUsage()):
		return true
	case t.UplinkPackets+t.DownlinkPackets == 0 && t.Freezes == nil:
		return false
	case troubled(t) && now-e.troubleLogged >= troubledTally:
		return true
	}
	return time.Duration(t.MeasuredMs)*time.Millisecond >= min(max(before, firstTally), calmTally)
}

func (s *summaries) takeTally(p *person, now time.Duration) *logpb.Tally {
	t := p.unlogged
	p.unlogged = &logpb.Tally{Participant: t.Participant}
	p.usage.nextReading = now // A successor takes no reading that is older than the log.
	if troubled(t) {
		p.troubleLogged = now
	}
	if !p.usage.isReceiver {
		t.Usage = p.usage.ToLog(p.member.Tally.GetUsage(), s.state.Version())
	}
	return t
}

// total returns all that has been measured of a session until now, logged or not.
func (s *summaries) total(member *logpb.Member) *logpb.Tally {
	p := s.people[member.Participant.Id]
	if p == nil { // Her join has yet to commit.
		return member.Tally
	}
	s.meters.countLast(p)
	total := summary.Sum(member.Tally, p.unlogged)
	total.MeasuredMs, total.Usage = total.MeasuredMs+uint64(max(s.clock()-p.counted, 0).Milliseconds()), p.usage.total()
	return total
}

// of returns the summary of a session so far.
func (s *summaries) of(member *logpb.Member) *signalpb.Summary {
	total, end := s.total(member), s.clock()
	// The store may have held her end up. That time is hers only for as long as her media has gone on.
	if p := s.people[member.Participant.Id]; p != nil && p.leftAt != 0 {
		waited := end - min(max(p.leftAt, p.peer.LastHeard()), end)
		end, total.AwayMs = end-waited, total.AwayMs-min(uint64(waited.Milliseconds()), total.AwayMs)
	}
	return summary.Of(member, total, end)
}

// endedBy returns the summaries of the sessions that an event is about to end.
func (s *summaries) endedBy(event *signalpb.Event) (all []*signalpb.Summary) {
	if event.GetEnded() != nil && s.state.Interrupted() {
		return s.ofInterrupted()
	}
	var members []*logpb.Member
	if left := s.state.Member(event.GetLeft().GetParticipant()); left != nil {
		members = append(members, left)
	} else if event.GetEnded() != nil {
		members = s.state.Members()
	}
	for _, member := range members {
		p, vanished := s.people[member.Participant.Id], event.GetLeft().GetReason() == signalpb.Leave_REASON_TIMED_OUT
		if p != nil {
			s.judge(p, s.clock())
			vanished = vanished || len(p.sessions) == 0 && p.connection.level == signalpb.Quality_LEVEL_AWAY
		}
		last := s.of(member)
		// A session whose end the store has lost was billed then.
		if !member.Doubted || p != nil && (p.sighted || len(p.sessions) > 0) {
			last.Vanished, all = vanished, append(all, last)
		}
	}
	return summary.WorstFirst(all, maxEndSummaries)
}

// recount takes an entry that has just committed, before it takes effect. If it ends sessions and was slow, their media has
// gone on past its summaries. Recount then proposes new ones, and reports true.
func (s *summaries) recount(slow replica.Proposal) bool {
	if len(slow.Summaries) == 0 || s.clock()-slow.At < recountAfter || s.state.Version() < version.Recounts {
		return false
	}
	recount := &logpb.Recount{Position: slow.Position, Summaries: s.anew(slow)}
	s.journal.propose(&logpb.Entry{Detail: &logpb.Entry_Recount{Recount: recount}})
	return true
}

// anew returns the summaries of an entry that is yet to take effect, as of now.
func (s *summaries) anew(slow replica.Proposal) []*signalpb.Summary {
	all := slices.Clone(slow.Summaries)
	for i, first := range all {
		// Somebody whose join was as slow has had no media.
		if p := s.people[first.Participant]; p != nil && p.member.JoinedUs != 0 {
			// Only somebody who has had no media shows by her connection that she has stayed.
			if p.peer.LastHeard() != 0 || len(p.sessions) == 0 {
				p.leftAt = cmp.Or(p.leftAt, slow.At)
			}
			all[i] = s.of(p.member)
			all[i].Vanished = first.Vanished
			if first.Brief {
				all[i] = summary.ForBilling(all[i])
			}
		}
	}
	return all
}

// ofInterrupted returns the summaries of the sessions that a new era has ended. If their owner is lost, the log may be an old copy,
// whose people have left and been summed up since. So only those count whom that owner was still reading to this worker, as its standby.
func (s *summaries) ofInterrupted() (all []*signalpb.Summary) {
	if handedBack := s.state.LastSummaries(); handedBack != nil {
		return handedBack
	}
	for _, member := range s.state.PutOut() {
		if r, found := s.meters.lastReading(member); found {
			total := summary.Sum(member.Tally, nil)
			total.Usage = r.Usage()
			all = append(all, summary.Of(member, total, r.Time))
		}
	}
	return summary.WorstFirst(all, maxEndSummaries)
}

// export adds what a drain's successor is to go on from. Those are totals, since the claim may have fenced this owner's last tallies.
func (s *summaries) export(to *clusterpb.HandoffState) {
	now := s.clock()
	for id, p := range s.people {
		s.sample(p, now)
		s.judge(p, now)
		total := s.total(p.member)
		total.Participant = id
		to.Totals = append(to.Totals, total) //mutant:hand-totals-over
		if s.state.Version() < version.RunningTotals {
			to.Tallies = append(to.Tallies, s.takeTally(p, now))
		}
	}
}

func (s *summaries) importState(from *clusterpb.HandoffState) {
	now := s.clock()
	goOn := func(p *person, total *logpb.Tally) {
		p.unlogged, p.counted = summary.Unlogged(p.member.Tally, total), now
		p.unlogged.Participant, p.usage.Meter = p.id, summary.NewMeter(total.Usage, now)
	}
	for _, unlogged := range from.Tallies { // An owner of the last release sends only these.
		if p := s.people[unlogged.Participant]; p != nil {
			goOn(p, summary.Sum(p.member.Tally, unlogged))
		}
	}
	for _, total := range from.Totals {
		if p := s.people[total.Participant]; p != nil {
			goOn(p, total)
		}
	}
}

// withTotals returns members as an owner hands them back, with all that it has measured of them.
func (s *summaries) withTotals(members []*logpb.Member) (copies []*logpb.Member) {
	for _, member := range members {
		copied := proto.CloneOf(member)
		copied.Tally, copies = s.total(member), append(copies, copied)
	}
	return copies
}
