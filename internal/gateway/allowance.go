package gateway

import (
	"sync/atomic"
	"time"
)

// A gateway whose network is jammed sees the same as one that is cut off, and whatever it then
// tells all of its clients feeds the jam. So notices that no client has asked for are rationed.
const (
	// noticeBurst is what can be saved up, and mostPerSweep is the pace of a graceful stop.
	noticeBurst  = 24
	mostPerSweep = float64(watchEvery / evictionGap)
	// Within noticeSpread everybody can be told, and leastNotices a second always can.
	noticeSpread = 10 * time.Second
	leastNotices = 50

	// A move costs some twenty packets and a handshake. Until trouble has lasted for lastingTrouble, only leastNotices
	// clients a second are sent away, and two more for each who has gone within promptExit. In a jam nobody is that quick.
	lastingTrouble = 3 * time.Second
	promptExit     = 500 * time.Millisecond
	// From then on unsureRate is the least, and the most unless a shard is cut off. In a real outage every gateway is unsure, and no move can succeed.
	unsureRate = 200
)

// allowance is a [session.Allowance]. Only the watch uses it.
type allowance struct{ left float64 }

func (a *allowance) add(notices float64) {
	a.left = min(a.left+notices, max(notices, noticeBurst), mostPerSweep)
}

func (a *allowance) Take() bool {
	if a.left < 1 {
		return false
	}
	a.left--
	return true
}

func (a *allowance) Ample() bool { return a.left >= noticeBurst/2 }

// rations holds the allowances for Waiting messages, and for sending clients away.
type rations struct {
	waitings, moves allowance
	// promptExits counts the clients who have gone promptly since the last refill.
	promptExits atomic.Int32
	// calmAt is when no room was last in trouble.
	refilled, calmAt time.Time
	// clients is the most that there have been since.
	clients int
}

// refill adds what has been earned since its last call.
func (r *rations) refill(now time.Time, clients int, troubled, cutOff bool) {
	elapsed := min(now.Sub(r.refilled), restEvery).Seconds()
	r.refilled = now
	if !troubled {
		r.calmAt, r.clients = now, 0
	}
	r.clients = max(r.clients, clients)
	spread := max(float64(r.clients)/noticeSpread.Seconds(), leastNotices)
	moves := max(spread, unsureRate)
	switch {
	case now.Sub(r.calmAt) < lastingTrouble:
		moves = leastNotices
	case !cutOff:
		moves = unsureRate
	}
	r.waitings.add(spread * elapsed)
	r.moves.add(moves*elapsed + 2*float64(r.promptExits.Swap(0)))
}

// noteExit takes the end of a connection that was first urged to go at a time, which may be zero.
func (r *rations) noteExit(now, urged time.Time) {
	if now.Sub(urged) < promptExit {
		r.promptExits.Add(1)
	}
}
