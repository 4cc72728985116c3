package load

import (
	"net/netip"
	"testing"
	"time"
)

// videoPacket has 1,000 bytes.
func videoPacket(payloadType byte, last bool) []byte {
	packet := append([]byte{0x80, payloadType}, make([]byte, 998)...)
	if last {
		packet[1] |= 0x80
	}
	return packet
}

func TestParityAndRepairsComeOutOfTheEncodersBitrate(t *testing.T) {
	const vp8, rtx, red = 96, 97, 116
	for name, c := range map[string]struct{ media, parity, repairs, want int }{
		"neither":          {vp8, 0, 0, 1000},
		"parity":           {red, 1, 0, 750},
		"repairs":          {vp8, 0, 1, 750},
		"more than a half": {red, 3, 3, 500},
	} {
		p := &pacer{send: func([]byte, netip.AddrPort, time.Duration) {}}
		for now := time.Duration(0); now < time.Second; now += videoPeriod {
			p.begin(0, 1e9, nil)
			for i := range 3 + c.parity {
				p.take(videoPacket(byte(c.media), i == 2), netip.AddrPort{}, now)
			}
			p.end()
			for range c.repairs {
				p.take(videoPacket(rtx, false), netip.AddrPort{}, now)
			}
		}
		if got := p.protection.leaves(1000); got < c.want-1 || got > c.want {
			t.Errorf("with %s, %d of 1000 are left for frames, want %d", name, got, c.want)
		}
	}
}

func TestThePacerSpeedsUpOnlyForAQueueOfOverTwoSeconds(t *testing.T) {
	const packetsPerSecond = 100
	for queued, want := range map[time.Duration]time.Duration{1500 * ms: 1500 * ms, 6 * time.Second: longestQueue} {
		var now, left time.Duration
		alarms := &timers{}
		p := &pacer{send: func(_ []byte, _ netip.AddrPort, at time.Duration) { left = at }}
		p.alarm = &timer{timers: alarms, f: func() { p.release(now) }}
		p.begin(0, 8*(1000+udpOverhead)*packetsPerSecond*10/11, nil)
		for range int(packetsPerSecond * queued.Seconds()) {
			p.take(videoPacket(96, false), netip.AddrPort{}, 0)
		}
		for ; p.waiting > 0; now += ms {
			for _, alarm := range alarms.appendDue(nil, now) {
				alarm()
			}
		}
		if left > want || left < want-2*pacerBurst {
			t.Errorf("a queue of %v had left after %v, want %v", queued, left, want)
		}
	}
}
