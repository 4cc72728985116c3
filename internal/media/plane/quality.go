package plane

import (
	"log/slog"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
)

// The log tells afterwards why somebody's media was bad: each transport gets a
// line for every lossy interval, and its totals when it leaves this owner.
const (
	reviewInterval = 10 * time.Second
	// An interval is lossy if one packet in lossyShare was missed, and at least lossyCount.
	lossyShare, lossyCount = 50, 10
)

type qualityLine struct {
	participant uint32
	identity    string
	forward.Quality
}

// review logs the transports that have been lossy, or over their limits, since the last review.
func (part *partition) review(now time.Duration) {
	if now < part.reviewDue {
		return
	}
	part.reviewDue = now + reviewInterval
	var lines, throttled []qualityLine
	for _, p := range part.peers {
		if p.member == nil {
			continue
		}
		total := p.member.Quality()
		if q := since(p.reviewed, total); q.Throttled > 0 {
			throttled = append(throttled, qualityLine{p.id, p.handle.Identity, q})
		} else if lossy(q) {
			lines = append(lines, qualityLine{p.id, p.handle.Identity, q})
		}
		p.reviewed = total
	}
	logQuality(part.Log, "transport is lossy", lines)
	logQuality(part.Log, "transport sends more packets than it may", throttled)
}

func since(before, q forward.Quality) forward.Quality {
	q.Sent, q.Nacked = q.Sent-before.Sent, q.Nacked-before.Nacked
	q.Received, q.Repaired = q.Received-before.Received, q.Repaired-before.Repaired
	q.Throttled -= before.Throttled
	return q
}

func lossy(q forward.Quality) bool {
	return q.Nacked >= max(q.Sent/lossyShare, lossyCount) || q.Repaired >= max(q.Received/lossyShare, lossyCount)
}

// logTotals accounts for transports that have ended, or go on under another owner.
func (part *partition) logTotals(peers ...*peer) {
	var lines []qualityLine
	for _, p := range peers {
		if p.member != nil && p.member.Quality().Received > 0 {
			lines = append(lines, qualityLine{p.id, p.handle.Identity, p.member.Quality()})
		}
	}
	logQuality(part.Log, "transport totals", lines)
}

// logQuality writes from a goroutine of its own, since a loop must not wait for the log.
func logQuality(log *slog.Logger, message string, lines []qualityLine) {
	if len(lines) == 0 {
		return
	}
	go func() {
		for _, q := range lines {
			log.Info(message, "participant", q.participant, "identity", q.identity, "round_trip_ms", q.RoundTrip.Milliseconds(),
				"sent", q.Sent, "nacked", q.Nacked, "received", q.Received, "repaired", q.Repaired, "throttled", q.Throttled)
		}
	}()
}
