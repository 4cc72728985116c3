package load

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestCongestionLeavesAShareOfTheRateBefore(t *testing.T) {
	loops := []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")}
	other := netip.MustParseAddrPort("127.0.0.1:3")
	u, now := newUplinks(), time.Duration(0)
	// Each address sends 1,000 datagrams a second for 10 s.
	send := func() (passed, others int, wait time.Duration) {
		for end := now + 10*time.Second; now < end; now += ms {
			for _, from := range loops {
				if left, ok := u.pass(500, from, now); ok {
					passed, wait = passed+1, max(wait, left-now)
				}
			}
			if left, ok := u.pass(500, other, now); ok && left == now {
				others++
			}
		}
		return passed, others, wait
	}
	send()
	u.congest(Congestion{loops, 0.4}, now)
	// The queue takes 160 more.
	if passed, others, wait := send(); passed < 8100 || passed > 8200 || others != 10_000 || wait < 195*ms || wait > downlinkQueue {
		t.Errorf("%d of 20,000 passed, after up to %v, and %d of another worker's 10,000", passed, wait, others)
	}
	u.congest(Congestion{Media: loops}, now)
	if passed, _, wait := send(); passed != 20_000 || wait != 0 {
		t.Errorf("afterwards %d passed, after up to %v", passed, wait)
	}
}

func TestThePacerSpreadsAFrameAndNothingElse(t *testing.T) {
	const size = 1000
	p := newPacer([]int{4 * size}, func() *timer { return nil }) // 960 kbit/s, so it is paced at 2.4 Mbit/s.
	video, audio := make([]byte, size-udpOverhead), []byte{0x80, 111}
	video[0], video[1] = 0x80, 96
	p.writing = &p.layers[0]
	for range 4 {
		p.hold(video, netip.AddrPort{}, time.Second)
	}
	if p.hold(audio, netip.AddrPort{}, time.Second) {
		t.Error("audio waits behind video")
	}
	var sent []time.Duration
	p.release(time.Hour, func(_ []byte, _ netip.AddrPort, at time.Duration) {
		sent = append(sent, (at - time.Second).Round(100*time.Microsecond))
	})
	if want := []time.Duration{0, 3300 * time.Microsecond, 6700 * time.Microsecond, 10 * ms}; !slices.Equal(sent, want) {
		t.Errorf("the packets left after %v, want %v", sent, want)
	}
}
