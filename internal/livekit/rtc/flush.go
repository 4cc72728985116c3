package rtc

import (
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client that keeps sending is listened to for flushTimeout. A move that has not come flushLifetime after the owner last asked has been given up.
const flushTimeout, flushLifetime = 500 * time.Millisecond, 3 * time.Second

// flush is an owner's wish that all acknowledged packets commit, and that she gets those which have, since the session is about to end in a move.
type flush struct {
	// owed is the position through which she must get her packets.
	number, owed uint64
	began, asked time.Time
	// handedOver is when her SDK will have passed those on, as far as is known.
	handedOver time.Time
	answered   bool
}

func (ms *messages) askedToFlush(number uint64) {
	now := ms.now
	if ms.flush == nil {
		ms.flush = &flush{began: now}
	}
	if ms.flush.number != number {
		ms.flush.owed = ms.position
	}
	ms.flush.number, ms.flush.asked, ms.flush.answered = number, now, false
}

// serveFlush stops acknowledging packets, and answers once the others have committed. It returns when to go on, or zero.
func (ms *messages) serveFlush(now time.Time) time.Time {
	f := ms.flush
	if f == nil {
		return time.Time{}
	}
	if ms.owes(f.owed) {
		f.handedOver = now.Add(max(ms.hello.handOverTime(), dispatchTime))
	}
	over := now.Sub(f.asked) >= flushLifetime
	if !over && ms.connecting() { // The SDKs ignore a leave until they have connected.
		f.began = now
		return now.Add(shortQuiet)
	}
	closed := !over && (ms.from.channels.Deaf || ms.settled() && ms.silence() >= shortQuiet || now.Sub(f.began) >= flushTimeout)
	ms.from.channels.Deaf = closed
	switch {
	case over:
		ms.flush = nil
		return time.Time{}
	case !closed:
		return now.Add(shortQuiet)
	case f.answered:
	case now.Before(f.handedOver):
		return now.Add(shortQuiet)
	case ms.finish():
		f.answered = true
		ms.session.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: &signalpb.Report{Flushed: f.number}}})
	}
	return f.asked.Add(flushLifetime)
}
