package programme

import "time"

const (
	// lagMargin is the time that a late voice is given for its jitter.
	lagMargin = 100 * time.Millisecond
	// A voice that has time to spare and makes no pause catches up by one part in catchUp.
	catchUp = 100
)

// lag is how long after its capture a track's sound is mixed. It is 0 unless that has come too late for its place.
type lag struct {
	by time.Duration
	// These are of the newest packet.
	captured  time.Time
	timestamp uint32
}

// place returns when a packet is to be heard, in a programme that has been mixed up to some time.
func (l *lag) place(captured time.Time, timestamp uint32, mixed time.Time) time.Time {
	if behind := l.timestamp - timestamp; behind < forgetAfter && !captured.After(l.captured) {
		return captured.Add(l.by) // One straggler is not worth a gap in the rest.
	}
	previous, step := l.captured.Add(l.by), captured.Sub(l.captured)
	l.captured, l.timestamp = captured, timestamp
	switch needed := mixed.Add(lagMargin).Sub(captured); {
	case captured.Add(l.by).Before(mixed):
		l.by = max(needed, previous.Add(lengthOfSound(lostPacket)).Sub(captured))
	case l.by > max(needed, 0) && step > 0:
		pause := step - lengthOfSound(longestPacket)
		l.by = max(l.by-max(pause, step/catchUp), needed, 0)
	}
	return captured.Add(l.by)
}

func lengthOfSound(samples int) time.Duration {
	return time.Duration(samples) * time.Second / sampleRate
}
