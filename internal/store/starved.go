package store

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/lanternwork/lantern/internal/liveness"
	"github.com/lanternwork/lantern/internal/store/member"
)

// A follower has less to do, and so looks well. One that starved as the leader is no heir for starvedMemory,
// or a shard whose machines are all too small would pass the lead round for ever.
const starvedMemory = 5 * time.Minute

// starvationMeter is a liveness.Starvation.
type starvationMeter interface {
	Woke(due, now time.Time) (share float64, next time.Time)
}

// hunger decides what follows from a node's starvation.
type hunger struct{ ledStarved, nextTry time.Time }

// judge returns the share to tell the other nodes, and whether this one should look for an heir now.
func (h *hunger) judge(now time.Time, share float64, leading bool) (told float64, leave bool) {
	switch {
	case !leading && now.Sub(h.ledStarved) < starvedMemory:
		return 1, false
	case leading && share >= member.Starved:
		h.ledStarved, leave = now, !now.Before(h.nextTry)
		if leave {
			h.nextTry = now.Add(handOverEvery)
		}
	}
	return share, leave
}

// avoidStarving passes the lead on while this node's machine does not run it. The watchdog lets a slow leader stay.
func (r *replica) avoidStarving(ctx context.Context) {
	var h hunger
	meter, timer := cmp.Or[starvationMeter](r.cfg.starvation, liveness.NewStarvation()), time.NewTimer(0)
	defer timer.Stop()
	for due := time.Now(); ; timer.Reset(time.Until(due)) {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		var share float64
		share, due = meter.Woke(due, time.Now())
		told, leave := h.judge(time.Now(), share, r.leading())
		r.member.SetStarvation(told)
		r.member.Raft().SetStarved(told >= member.Starved)
		if leave {
			if r.member.HandOverToFitter(ctx) {
				slog.Warn("this node's machine is short of CPU, so it has handed over", "share", share)
			}
			due = time.Now()
		}
	}
}
