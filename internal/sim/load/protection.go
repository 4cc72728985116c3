package load

import (
	"math"
	"time"
)

// These are libwebrtc's, which takes what parity and repairs have lately used out of its encoders' bitrate.
const (
	protectionMemory = time.Second
	mostProtection   = 0.5
)

// protection follows the share of a publisher's video bytes that are parity or repairs.
type protection struct {
	// The bytes fade with age, and were last brought up to date at some time.
	protecting, all float64
	at              time.Duration
}

func (p *protection) count(bytes int, protects bool, now time.Duration) {
	if now > p.at {
		kept := math.Exp(-float64(now-p.at) / float64(protectionMemory))
		p.protecting, p.all, p.at = kept*p.protecting, kept*p.all, now
	}
	p.all += float64(bytes)
	if protects {
		p.protecting += float64(bytes)
	}
}

// leaves returns the part of a bitrate that is left for frames.
func (p *protection) leaves(bitrate int) int {
	return int(float64(bitrate) * (1 - min(p.protecting/max(p.all, 1), mostProtection)))
}
