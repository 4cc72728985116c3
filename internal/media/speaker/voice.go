package speaker

import "time"

const (
	// A Voice is as loud as its loudest packet of this window and the last. Whoever answers it is not heard until
	// that has passed, so it is only just longer than the pauses between words.
	voiceWindow = 150 * time.Millisecond
	// backgroundAfter is how long after the last speech a screen's sound comes back.
	backgroundAfter = 2 * time.Second
)

// Voice is how loud one track has lately been. It decides whom a listener hears who can take only one.
type Voice struct {
	peak, lastPeak int
	// arrived is its last packet, and spoke its last that was as loud as speech.
	arrived, spoke time.Duration
	background     bool
}

// Observe takes a packet's level. Background is sound that gives way to any speech, however loud it is.
func (v *Voice) Observe(level uint8, background bool, now time.Duration) {
	loudness := silence - int(level&0x7f)
	v.peak, v.lastPeak = v.peaks(now)
	v.peak, v.arrived, v.background = max(v.peak, loudness), now, background
	if loudness >= speech {
		v.spoke = now
	}
}

func (v *Voice) peaks(now time.Duration) (int, int) {
	return aged(v.peak, v.lastPeak, now/voiceWindow-v.arrived/voiceWindow)
}

func (v *Voice) loudness(now time.Duration) int {
	peak, lastPeak := v.peaks(now)
	return max(peak, lastPeak)
}

// Replaces reports whether v, which has just been observed, takes over from the one that is being heard.
// Nothing is known of either from before since.
func (v *Voice) Replaces(holder *Voice, since, now time.Duration) bool {
	switch held := holder.loudness(now); {
	case now-since < 2*voiceWindow:
		return false
	case v.background:
		return v.spoke == now && now-max(holder.spoke, since) > backgroundAfter
	case v.spoke != now:
		return now-holder.arrived > longestWait
	default:
		return holder.background || held < speech || v.loudness(now) >= held+clearMargin
	}
}
