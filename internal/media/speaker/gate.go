package speaker

import "time"

const (
	// A microphone's noise is judged by this window and the last. Speech has a pause in any such time.
	noiseWindow = 1500 * time.Millisecond
	// The packets of a noise lie within noiseSpread of the quietest. A voice is at least aboveNoise louder than they have been.
	noiseSpread, aboveNoise = 9, 3
)

// Gate tells whether a microphone holds anything but its own steady noise. What is as loud as speech always counts.
// It judges each packet, so a voice opens it at once. The zero value is open until it has heard a whole window.
type Gate struct {
	noise, lastNoise span
	// began is the start of the present window, and voiced the last packet that was more than noise.
	began, voiced time.Duration
}

// span has the loudness of a window's quietest packet, and that of the loudest which may have been noise.
type span struct{ floor, ceiling int }

// Observe takes a packet's level, and returns it, or that of silence if the packet is only noise.
func (g *Gate) Observe(level uint8, now time.Duration) uint8 {
	loudness := silence - int(level&0x7f)
	switch age := now - g.began; {
	case age >= 2*noiseWindow: // Its sender may send only while somebody talks.
		g.noise, g.lastNoise, g.began = span{floor: loudness}, span{}, now //mutant:gate-starts-open
	case age >= noiseWindow:
		g.noise, g.lastNoise, g.began = span{floor: loudness}, g.noise, now
	}
	g.noise.floor = min(g.noise.floor, loudness)
	widest := min(g.noise.floor, g.lastNoise.floor) + noiseSpread
	least := min(widest, max(g.noise.ceiling, g.lastNoise.ceiling)+aboveNoise, speech) //mutant:least-voice
	if loudness < widest {
		g.noise.ceiling = max(g.noise.ceiling, loudness)
	}
	if loudness < max(least, audible) {
		return silence
	}
	g.voiced = now //mutant:voice-opens-gate
	return level
}

// Open reports whether the microphone has lately held more than noise. It stays so for as long as a Selector keeps a silent talker.
func (g *Gate) Open(now time.Duration) bool {
	return now-g.voiced < vacateAfter //mutant:gate-lingers
}
