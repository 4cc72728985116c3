package media_test

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// report sends and records a sender report, by a wall clock that is an hour fast.
func (p *tape) report(packets uint64) {
	report := &rtcp.SenderReport{SSRC: p.ssrc, NTPTime: feedback.NTP(p.now + time.Hour), PacketCount: uint32(packets), RTPTime: 90 * uint32(p.position/ms)}
	if p.payloadType == opus {
		report.RTPTime = 48 * uint32(p.position/ms)
	}
	datagram := must(p.seal.EncryptRTCP(nil, must(report.Marshal()), nil))
	p.recorded = append(p.recorded, datagram)
	p.send(datagram)
}

func TestAPausedStreamThatReportsLosesNothingInACrash(t *testing.T) {
	for name, pause := range map[string]func(*tape){
		"the room waits for a worker":   func(p *tape) { p.wait(5 * time.Second); p.crash(12 * time.Second) },
		"the pause begins at the crash": func(p *tape) { p.crash(12 * time.Second) },
		"a drain comes first":           func(p *tape) { p.drain(); p.wait(5 * time.Second); p.crash(12 * time.Second) },
		"a drain follows":               func(p *tape) { p.wait(5 * time.Second); p.crash(12 * time.Second); p.wait(time.Second); p.drain() },
		"two crashes":                   func(p *tape) { p.wait(5 * time.Second); p.crash(12 * time.Second); p.wait(time.Second); p.crash(0) },
		"the store is down": func(p *tape) {
			p.storeDown = true
			p.wait(time.Minute)
			p.crash(0)
			p.storeDown = false
		},
	} {
		for _, codec := range []signalpb.Codec{microphone, vp8Camera} {
			t.Run(name+"/"+codec.String(), func(t *testing.T) {
				p := newTape(t, codec)
				p.report(p.index)
				p.play(time.Second)
				pause(p)
				p.wait(time.Second)
				p.report(p.index)
				p.replay()
				if lost := p.play(5 * time.Second); lost > 0 {
					t.Errorf("%v were lost", lost)
				}
				p.crash(100 * ms)
				p.wait(time.Second)
				p.replay()
			})
		}
	}
}

func TestAReportFromBeforeAStreamsFirstPacketSetsItsSendersClock(t *testing.T) {
	s := newStudio(t)
	p := &tape{feed: s.join(0, encoder).publish(microphone), viewer: s.join(0)}
	p.report(0)
	p.play(3 * time.Second)
	p.crash(12 * time.Second)
	p.wait(time.Second)
	p.report(p.index)
	if lost := p.play(time.Second); lost > 0 {
		t.Errorf("%v were lost", lost)
	}
}

// Its count no longer gives its index.
func TestAPausedStreamThatOnceSkippedNumbersLosesLittleInACrash(t *testing.T) {
	p := newTape(t, microphone)
	p.index += 10
	p.play(time.Second)
	p.report(p.index - 10)
	p.wait(5 * time.Second)
	p.crash(12 * time.Second)
	p.wait(time.Second)
	p.report(p.index - 10)
	p.replay()
	if lost := p.play(5 * time.Second); lost > unloggedSpan {
		t.Errorf("%v were lost after the wait", lost)
	}
}

func TestASuccessorLearnsOfSkippedNumbersToo(t *testing.T) {
	p := newTape(t, microphone)
	p.report(p.index)
	p.play(time.Second)
	p.crash(100 * ms)
	p.position += 100 * ms
	p.play(time.Second)
	p.index += 3
	p.play(time.Second)
	p.report(p.index - 3)
	p.wait(5 * time.Second)
	p.crash(12 * time.Second)
	p.wait(time.Second)
	p.report(p.index - 3)
	p.replay()
	if lost := p.play(5 * time.Second); lost > unloggedSpan {
		t.Errorf("%v were lost after the wait", lost)
	}
}

func TestASuccessorDoesNotTakeACountThatStopsForSkippedNumbers(t *testing.T) {
	p := newTape(t, microphone)
	counted := p.index
	p.report(counted)
	p.wait(time.Second)
	p.crash(100 * ms)
	p.position += 1100 * ms
	p.play(time.Second)
	p.report(counted)
	p.wait(5 * time.Second)
	p.uncommitted = true
	p.play(2 * time.Second)
	p.crash(0)
	p.wait(time.Second)
	p.report(counted)
	p.replay()
}

func TestNoSenderReportLetsAReplayIn(t *testing.T) {
	for name, c := range map[string]struct{ live, miscounts bool }{
		"a recorded one": {}, "a live one": {live: true}, "one that counts no packets": {live: true, miscounts: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTape(t, microphone)
			report := func() {
				if c.miscounts {
					p.report(0)
				} else {
					p.report(p.index)
				}
			}
			report()
			p.wait(5 * time.Second)
			p.uncommitted = true
			for range 20 {
				report()
				p.play(100 * ms)
			}
			p.crash(0)
			p.wait(time.Second)
			if c.live {
				report()
			}
			p.replay()
		})
	}
}
