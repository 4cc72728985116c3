package lead

import (
	"time"

	"github.com/lanternwork/lantern/internal/roomlog"
)

const (
	// A shard has at most answerLogsEach logs for each worker that only keep answers, or minAnswerLogs if that is more.
	answerLogsEach, minAnswerLogs = 100, 1000
	// answerLogAge is well above how long such a log lasts for the call that made it.
	answerLogAge = 20 * time.Minute
)

// answerLogs names the logs that were made only to keep the answer to a call with an idempotency key, and in which
// no meeting has begun. Each has an owner, so calls about names that are not in use must not make too many.
type answerLogs map[string]bool

// findAnswerLogs is for a new leader. It misses those that have moved, and counts any whose first meeting has just ended.
func findAnswerLogs(table *roomlog.Table) answerLogs {
	logs := answerLogs{}
	for room := range table.Rooms() {
		if idle := room.Ended && room.Claim.GetNoMeeting() && !room.Claim.GetAdmitted(); idle && table.Header().Time-room.Claim.GetTimeUs() < answerLogAge.Microseconds() {
			logs[room.Name] = true
		}
	}
	return logs
}

func (a answerLogs) full(workers int) bool {
	return len(a) >= max(workers*answerLogsEach, minAnswerLogs)
}
