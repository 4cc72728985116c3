package media_test

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestASenderWhoseSoundHasSlippedIsAskedForAReport(t *testing.T) {
	const stall = 500 * ms
	for name, c := range map[string]struct {
		// After the stall, held packets come at once, and the timestamps have lost some time.
		held  int
		lost  time.Duration
		asked int
	}{"a stalled browser": {0, stall, 1}, "a stalled link": {25, 0, 0}, "a silence": {0, 0, 0}} {
		s := newStudio(t)
		talker, asked := s.join(0), 0
		voice := talker.publish(signalpb.Codec_CODEC_OPUS)
		talker.intercept = func(datagram []byte) bool {
			var request rtcp.RapidResynchronizationRequest
			if request.Unmarshal(talker.open.OpenRTCP(nil, datagram)) == nil && request.MediaSSRC == voice.ssrc {
				asked++
			}
			return true
		}
		talk := func(packets int, gap, behind time.Duration) {
			for range packets {
				s.wait(gap)
				voice.send(voice.sound(s.ticks(48)-48*uint32(behind/ms), 30))
			}
		}
		talk(5, 20*ms, 0)
		talker.send(must(talker.seal.EncryptRTCP(nil, feedback.AppendSenderReport(nil, voice.ssrc, feedback.NTP(s.now), s.ticks(48), 0, 0), nil)))
		talk(50, 20*ms, 0)
		s.wait(stall)
		for i := range c.held {
			talk(1, 0, stall-time.Duration(i+1)*20*ms)
		}
		talk(15, 20*ms, c.lost)
		soon := asked
		talk(250, 20*ms, c.lost)
		if soon != c.asked || asked != c.asked {
			t.Errorf("after %s, %d reports are asked for within 300 ms, and %d in all", name, soon, asked)
		}
	}
}
