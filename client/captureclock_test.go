package client

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestTheNextTalkerIsNotDatedByTheLeadThatASlotHasKept(t *testing.T) {
	const rate, pause = 48000, 3 * time.Second
	ticks := func(at time.Duration) uint32 { return uint32(at.Milliseconds() * rate / 1000) }
	for name, c := range map[string]struct{ lead, kept, reportDelay time.Duration }{
		"a long lead is kept":          {lead: 5 * time.Second, kept: 4900 * time.Millisecond},
		"a short one ends in a pause":  {lead: 500 * time.Millisecond},
		"no lead, and a report's wait": {reportDelay: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			roomTime, local := time.Duration(time.Now().Unix())*time.Second, time.Minute
			var clock captureClock
			clock.captured(&Packet{Origin: Origin{Track: 1}}, rate, local)
			clock.report(ticks(roomTime+c.lead), roomTime, local+c.reportDelay)
			got := clock.captured(&Packet{Origin: Origin{Track: 2}, Timestamp: ticks(roomTime + pause + c.kept)}, rate, local+pause)
			if off := got.Sub(time.Unix(0, int64(roomTime+pause))); off != 0 {
				t.Errorf("her first frame is %v off", off)
			}
		})
	}
}

func TestSpeechAfterAPauseIsNotDatedByTheLeadThatASlotHasDropped(t *testing.T) {
	const lead, pause = 200 * time.Millisecond, 3 * time.Second
	roomTime := time.Duration(time.Now().Unix()) * time.Second
	frame := func(at time.Duration) *Packet {
		return &Packet{Origin: Origin{Track: 1}, Timestamp: uint32(at.Milliseconds() * 48)}
	}
	var clock captureClock
	clock.captured(frame(roomTime+lead), 48000, 0)
	clock.report(frame(roomTime+lead).Timestamp, roomTime, 0)
	if off := clock.captured(frame(roomTime+pause), 48000, pause).Sub(time.Unix(0, int64(roomTime+pause))); off != 0 {
		t.Errorf("her first frame is %v off", off)
	}
}

func TestASlotsLeadIsKnownAcrossAnSSRCChange(t *testing.T) {
	var captured time.Time
	inCall(t, func(r *rig) {
		const ssrcsChanged, lead = 300, 48000
		roomTime := clock().Truncate(time.Second)
		stamp := uint32(roomTime.Milliseconds()*48) + lead
		r.arrive(r.stamped(audioSSRC, opusType, 1, stamp, false, 1))
		r.sendRTCP(&rtcp.SenderReport{SSRC: audioSSRC, NTPTime: feedback.NTP(roomTime), RTPTime: stamp})
		route := routeOf(1)
		route.Ssrcs[0] = ssrcsChanged
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}})
		r.arrive(r.stamped(ssrcsChanged, opusType, 1, stamp+960, false, 1))
		if got := captured.Sub(time.Unix(0, int64(roomTime))); got != 20*time.Millisecond {
			t.Errorf("the next frame is %v later, want 20ms", got)
		}
	}, func(cfg *Config) { cfg.OnFrame = func(f *Frame) { captured = f.Captured } })
}

func TestASlotIsReportedOnBeforeItsFirstPacket(t *testing.T) {
	var got SenderReport
	inCall(t, func(r *rig) {
		r.sendRTCP(&rtcp.SenderReport{SSRC: videoSSRC, PacketCount: 50})
		if want := (SenderReport{SSRC: videoSSRC, Packets: 50, Video: true}); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}, func(cfg *Config) { cfg.Trace.Reported = func(r SenderReport) { got = r } })
}

// A slot falls behind the room's clock while a sender's own stands still, and makes that up at its next long pause.
func TestSpeechAfterAPauseIsNotDatedByTheLagThatASlotHasMadeUp(t *testing.T) {
	const lag, pause = time.Second, 6 * time.Second
	roomTime := time.Duration(time.Now().Unix()) * time.Second
	frame := func(at time.Duration) *Packet {
		return &Packet{Origin: Origin{Track: 1}, Timestamp: uint32(at.Milliseconds() * 48)}
	}
	var clock captureClock
	clock.captured(frame(roomTime-lag), 48000, 0)
	clock.report(frame(roomTime-lag).Timestamp, roomTime, 0)
	if off := clock.captured(frame(roomTime+pause), 48000, pause).Sub(time.Unix(0, int64(roomTime+pause))); off != 0 {
		t.Errorf("her first frame is %v off", off)
	}
}
