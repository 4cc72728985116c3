package client

import "time"

const (
	// leastStep is about two ticks of the video clock.
	leastStep = 25 * time.Microsecond
	// audioPause is a wait between two packets that is too long to be the writer's jitter.
	audioPause = 200 * time.Millisecond

	silentLevel = 127
	// unmeasuredLevel is the quietest that counts as speech, so that a talker
	// whose level is known is never shut out by a guess.
	unmeasuredLevel = 50
	// maxSilentOpus is the most bytes that an encoder spends on digital silence.
	maxSilentOpus = 8
	// maxRestingOpus is the most that an encoder with DTX makes of a frame that need not be sent.
	maxRestingOpus = 2
)

// timeline keeps a layer's times rising, whatever its samples say.
type timeline struct {
	offset    time.Duration // added to Sample.Time
	last      time.Duration
	writtenAt time.Duration // 0 before the first sample
	lasts     time.Duration // how much sound the last sample held; 0 for video
}

// place returns a sample's time on the line. One whose own time has not moved
// forward is guessed: it goes after the last, as far on as the clock has moved.
func (l *timeline) place(captured, lasts, now time.Duration) (at time.Duration, guessed bool) {
	at = captured + l.offset
	guessed = !l.advances(captured)
	if guessed {
		step := now - l.writtenAt
		if l.lasts > 0 && step < l.lasts+audioPause {
			step = l.lasts // unbroken sound needs exact timestamps
		}
		at = l.last + max(step, leastStep)
		l.offset = at - captured
	}
	l.last, l.writtenAt, l.lasts = at, now, lasts
	return at, guessed
}

func (l *timeline) advances(captured time.Duration) bool {
	return l.writtenAt == 0 || captured+l.offset > l.last
}

// opusDuration reads how much sound a packet holds (RFC 6716, section 3.1).
func opusDuration(packet []byte) time.Duration {
	var frame time.Duration
	switch config := packet[0] >> 3; {
	case config < 12:
		frame = time.Duration([...]int{10, 20, 40, 60}[config%4]) * time.Millisecond
	case config < 16:
		frame = 10 * time.Millisecond << (config % 2)
	default:
		frame = 2500 * time.Microsecond << (config % 4)
	}
	switch code := packet[0] % 4; {
	case code == 0:
		return frame
	case code == 3 && len(packet) > 1:
		return frame * time.Duration(packet[1]%64)
	}
	return 2 * frame
}

// level is the audio level to send with s.
func (s Sample) level() uint8 {
	switch {
	case s.Level != 0:
		return min(s.Level, silentLevel)
	case len(s.Data) <= maxSilentOpus:
		return silentLevel
	}
	return unmeasuredLevel
}
