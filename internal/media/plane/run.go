package plane

import (
	"context"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
)

// A loop whose people send no media dozes: it looks at its socket every dozeInterval, or when
// it is sent a command that cannot wait. It stays awake for a while after media or such a command.
const (
	dozeInterval                     = 100 * time.Millisecond
	awakeAfterMedia, awakeAfterTasks = 2 * time.Second, 500 * time.Millisecond
	// A stuck loop has lost its rooms within half a second, and only wastes a core. After this long the process exits.
	loopPatience = 5 * time.Second
)

func (l *Loop) run(ctx context.Context) {
	defer actor.Watch("a forwarding loop", &l.passed, loopPatience)()
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for ctx.Err() == nil {
		switch rest, idle := l.Pass(); {
		case idle:
			alarm.Stop()
		case l.now < l.awakeUntil || rest == 0:
			l.rest(rest)
			continue
		default:
			// A doze is no stall.
			l.passed.Add(int64(dozeInterval))
			alarm.Reset(dozeInterval)
		}
		select {
		case <-l.Woken():
		case <-alarm.C:
		case <-ctx.Done():
		}
	}
}

func (l *Loop) stayAwake(span time.Duration) { l.awakeUntil = max(l.awakeUntil, l.now+span) }
