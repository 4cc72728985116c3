package client

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// Quality is how somebody's media connection is doing, as the room's worker measures it.
type Quality string

// Nothing arrives from somebody who is away, and who may yet come back. A connection is unknown until it has been
// measured, as after a join or a handoff, and while this client has no gateway. In a large room only senders are reported on.
const (
	QualityUnknown Quality = "unknown"
	QualityGood    Quality = "good"
	QualityFair    Quality = "fair"
	QualityPoor    Quality = "poor"
	QualityAway    Quality = "away"
)

var qualityOfLevel = map[signalpb.Quality_Level]Quality{
	signalpb.Quality_LEVEL_FAIR: QualityFair, signalpb.Quality_LEVEL_POOR: QualityPoor, signalpb.Quality_LEVEL_AWAY: QualityAway,
}

// Quality returns how a participant's connection is doing. Config.OnQualities tells when the worker has news of that.
func (c *Client) Quality(participant uint32) Quality {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.quality(participant)
}

func (c *Client) quality(participant uint32) Quality {
	news, conn, roster := c.qualities, c.signal.conn, &c.session.roster
	if conn == nil || conn.silent || conn.attachment == 0 {
		return QualityUnknown
	}
	level, known := roster.Quality(news, participant)
	if quality, listed := qualityOfLevel[level]; listed {
		return quality
	} else if known && (c.cfg.SkipRoster || roster.Participant(participant) != nil) {
		return QualityGood
	}
	return QualityUnknown
}

// setQualities takes the worker's news, or nil at an Attached.
func (c *Client) setQualities(news *signalpb.Qualities) {
	if news != nil || c.qualities != nil {
		c.qualities = news
		notify(c, c.cfg.OnQualities, news.GetParticipants())
	}
}

const (
	// checksSettle keeps the first report to a new owner out of the rush of a takeover.
	checksSettle = time.Second
	// unansweredAfter is how long the worker must be silent, beyond the round trip, before it is told so.
	unansweredAfter = 2 * time.Second
	// A round trip is reported again once it has changed by a fifth, and by this much. A worker with no media answers up to that late.
	roundTripStep = 100 * time.Millisecond
)

// checkReporter tells the worker how the client's ICE checks fare. The worker cannot measure
// the round trip of a client that receives nothing, or see that nothing reaches it.
type checkReporter struct {
	roundTrip  time.Duration // of the last check that was answered
	unanswered bool
	told       *signalpb.Checks
	due        time.Duration
	// leaptAt is since when answers have taken far longer than roundTrip, or 0.
	leaptAt time.Duration
}

// attached is called at each Attached, with what that owner has been told, or nil.
func (r *checkReporter) attached(c *Client, told *signalpb.Checks, now time.Duration) {
	r.told = told
	r.settle(c, now)
}

// settle holds the next report back. A takeover moves a crowd, so after a join each waits for its own beat.
func (r *checkReporter) settle(c *Client, now time.Duration) {
	due := now + checksSettle
	if c.session.Participant != 0 {
		due = max(due, c.alarm.nextBeat(now))
	}
	c.alarm.set(&r.due, due)
}

// noteAnswer takes the round trip of a check. A leap is reported only once it has lasted. A jam would
// else have everybody report one, and each report has the whole room told of a poor connection.
func (r *checkReporter) noteAnswer(c *Client, roundTrip, now time.Duration) {
	if r.roundTrip == 0 || roundTrip <= r.roundTrip+stall {
		r.leaptAt = 0
	} else if r.leaptAt == 0 {
		r.leaptAt = now
	}
	if r.leaptAt == 0 || now-r.leaptAt >= leapLasts {
		r.note(c, roundTrip)
	}
}

// note takes the round trip of a check that was answered, or 0 if the worker has long been silent.
func (r *checkReporter) note(c *Client, roundTrip time.Duration) {
	r.roundTrip, r.unanswered = roundTrip, roundTrip == 0
	if r.due == 0 {
		r.tell(c)
	}
}

func (r *checkReporter) tick(c *Client, now time.Duration) {
	if c.alarm.due(&r.due, now) {
		r.tell(c)
	}
}

func (r *checkReporter) tell(c *Client) {
	told := time.Duration(r.told.GetRoundTripMs()) * time.Millisecond
	changed := (r.roundTrip-told).Abs() > max(told/5, roundTripStep) || (told == 0) != (r.roundTrip == 0)
	if conn := c.signal.conn; conn == nil || conn.attachment == 0 || !changed && r.unanswered == r.told.GetUnanswered() {
		return
	}
	r.told = &signalpb.Checks{RoundTripMs: uint32((r.roundTrip + time.Millisecond - 1).Milliseconds()), Unanswered: r.unanswered}
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: &signalpb.Report{Checks: r.told}}})
}
