package forward

import "time"

const (
	// maxListenerLoss, in 1/256, bounds what one bad link can make a talker spend on protection.
	maxListenerLoss = 25
	// listenerMemory outlasts the 5 s between a browser's reports on audio.
	listenerMemory = 8 * time.Second
)

// listenerLoss is the worst recent loss among those who hear an audio track.
//
// A listener that cannot take redundant packets has only the redundancy within
// Opus, and there is only as much of that as the loss that the talker is told of.
// So the listeners' loss is added to the talker's own.
type listenerLoss struct {
	fraction uint8
	at       time.Duration
}

func (l *listenerLoss) observe(fraction uint8, now time.Duration) {
	fraction = min(fraction, maxListenerLoss)
	if fraction >= l.recent(now) {
		*l = listenerLoss{fraction, now}
	}
}

func (l *listenerLoss) recent(now time.Duration) uint8 {
	if now-l.at > listenerMemory {
		return 0
	}
	return l.fraction
}
