package media_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const pageTime = 8 * time.Second

// pages is a screen of dense text at 5 frames a second, and 600 kbit/s on average. A new page takes
// 250 KB, and so does a keyframe. The next frames sharpen it, and then little changes.
func pages(now time.Duration, key bool) (bytes int) {
	switch since := (now - start) % pageTime; {
	case now%(200*ms) != 0:
		return 0
	case key || since == 0:
		return 250_000
	case since < 3*time.Second:
		return 24_000
	}
	return 500
}

func shareScreen(c *call, frames func(time.Duration, bool) int) *peer {
	p := c.join(0)
	p.screen, p.rates, p.up.Rate, p.up.Queue = frames, []uint32{2_500_000}, 5*mbit, time.Minute
	return p.publish(true, false)
}

// readingTimes plays some pages, and returns how long after it was shown each reached the viewer's first slot.
func readingTimes(c *call, v *peer, count int) (times []time.Duration) {
	for range count {
		shown, took := c.now, pageTime
		for c.now < shown+pageTime {
			c.run(100 * ms)
			if v.slots[index.FirstVideo].newest >= shown {
				took = min(took, c.now-shown)
			}
		}
		times = append(times, took)
	}
	return times
}

func TestAViewerOnAThinLinkReadsEachPageWithinFiveSeconds(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		// Two cameras take a quarter of the link.
		for cameras, limit := range map[int]time.Duration{0: 5 * time.Second, 2: 6 * time.Second} {
			t.Run(fmt.Sprint("cameras=", cameras), func(t *testing.T) {
				t.Parallel()
				c := newCall(seed)
				v := c.join(0)
				v.down.Rate = mbit
				v.watch(0, shareScreen(c, pages), 0)
				for slot := range cameras {
					v.watch(1+slot, c.join(0).publish(false, true), 0)
				}
				times := readingTimes(c, v, 3)
				c.handOff(true)
				times = append(times, readingTimes(c, v, 2)...)
				c.handOff(false)
				times = append(times, readingTimes(c, v, 2)...)
				t.Log(times)
				for page, took := range times {
					if took > limit {
						t.Errorf("page %d took %v", page, took)
					}
				}
			})
		}
	})
}

func TestAScreenThatIsTooHeavyForALinkIsSlowButNeverBlank(t *testing.T) {
	c := newCall(1)
	v := c.join(0)
	v.down.Rate = 500_000
	v.watch(0, shareScreen(c, pages), 0)
	c.run(2 * pageTime)
	for range 6 {
		c.run(pageTime)
		if c.now-v.slots[index.FirstVideo].newest > 2*pageTime || len(v.member.Paused()) > 0 {
			t.Fatalf("the picture is %v old, and tiles %v are paused", c.now-v.slots[index.FirstVideo].newest, v.member.Paused())
		}
	}
}

func TestALateViewerSeesAStillScreen(t *testing.T) {
	for _, rate := range []int{0, mbit} {
		c := newCall(1)
		screen := shareScreen(c, func(now time.Duration, key bool) int {
			if now < start+time.Second {
				return pages(now, key) / 4
			}
			return 0
		})
		v := c.join(0)
		c.run(30 * time.Second)
		v.down.Rate = rate
		v.watch(0, screen, 0)
		c.run(4 * time.Second)
		if v.slots[index.FirstVideo].newest != start+800*ms {
			t.Errorf("at %d bit/s the viewer has the frame of %v", rate, v.slots[index.FirstVideo].newest-start)
		}
	}
}

func TestAScreensOldFramesDoNotRunAheadOfTheClock(t *testing.T) {
	s := newStudio(t)
	presenter, viewer := s.join(0), s.join(0)
	camera, screen := presenter.publish(vp8Camera), presenter.publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera)
	const frames = 200
	for frame := range uint16(frames) {
		presenter.send(screen.frame(s.ticks(90), frame, frame == 0))
		s.wait(500 * ms)
	}
	viewer.watch(0, camera)
	presenter.send(camera.frame(s.ticks(90), 0, true))
	s.wait(20 * ms)
	viewer.watch(0, screen)
	for waited := 0; len(viewer.from(screen)) < frames; waited++ {
		s.wait(10 * ms)
		if waited > 300 {
			t.Fatal("the screen did not come")
		}
	}
	got := viewer.from(screen)
	for i := 1; i < frames; i++ {
		if got[i].Timestamp == got[i-1].Timestamp {
			t.Fatalf("frame %d has the timestamp of the one before", i)
		}
	}
	first := got[0]
	viewer.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: first.SSRC, Nacks: []rtcp.NackPair{{PacketID: first.SequenceNumber}}})
	if repairs := viewer.got[first.SSRC+1]; repairs == nil || repairs.ordered()[0].Timestamp != first.Timestamp {
		t.Error("the keyframe is not sent again as it was")
	}
	s.crash(100 * ms)
	s.wait(20 * ms)
	presenter.send(screen.frame(s.ticks(90), frames, true))
	s.wait(20 * ms)
	if len(viewer.from(screen)) != frames+1 {
		t.Error("no frame came after the crash")
	}
	viewer.checkOrder()
}

// lateViewer has been sent the pictures of a padded still screen. Each run of padding begins a segment, and a still screen makes no other keyframe.
func lateViewer(t *testing.T, pictures int) (viewer *guest, screen *feed) {
	s := newStudio(t)
	screen, viewer = s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN, h264Camera), s.join(0)
	for _, picture := range append([][]byte{aggregate(sps, pps, idr)}, slices.Repeat([][]byte{interSlice}, pictures-1)...) {
		screen.send(screen.next(rtp.Header{Timestamp: s.ticks(90), Marker: true}, picture), screen.next(rtp.Header{Timestamp: s.ticks(90)}, nil))
		s.wait(33 * ms)
	}
	s.wait(5 * time.Second)
	viewer.watch(0, screen)
	s.wait(5 * time.Second)
	if got := len(viewer.from(screen)); got != pictures {
		t.Fatalf("%d pictures of %d came", got, pictures)
	}
	return viewer, screen
}

// A handoff state holds only a slot's last segments.
func TestAStillScreenIsSentAnewIfADrainForgotWhatItsViewerLacks(t *testing.T) {
	const pictures = 100
	viewer, screen := lateViewer(t, pictures)
	viewer.drain()
	first := viewer.from(screen)[0]
	for range 50 {
		viewer.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: first.SSRC, Nacks: []rtcp.NackPair{{PacketID: first.SequenceNumber}}})
		viewer.wait(100 * ms)
	}
	if again := viewer.from(screen)[pictures:]; len(again) != pictures || !slices.Equal(again[0].Payload, first.Payload) {
		t.Errorf("%d pictures of %d were sent anew", len(again), pictures)
	}
	viewer.checkOrder()
}

func TestALateViewerOfAPaddedStillScreenCanAskForAnyPacketAgain(t *testing.T) {
	const pictures = 100
	viewer, screen := lateViewer(t, pictures)
	got := viewer.from(screen)
	for _, p := range got {
		viewer.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: p.SSRC, Nacks: []rtcp.NackPair{{PacketID: p.SequenceNumber}}})
	}
	// The last is also repeated unasked.
	if repairs := len(viewer.got[got[0].SSRC+1].ordered()); repairs < pictures {
		t.Errorf("%d packets of %d were sent again", repairs, pictures)
	}
}

func TestNobodyIsSentASlideThatLeftTheScreenBeforeSheCouldReceiveIt(t *testing.T) {
	for name, c := range map[string]struct {
		slides, want int
		still        time.Duration
		present      bool
		then         func(*guest)
	}{
		"a newcomer":                         {slides: 8, still: 10 * time.Second},
		"who comes just after the last turn": {slides: 2},
		"and whose room is drained":          {slides: 8, still: time.Second, then: (*guest).drain},
		"who is given the right to subscribe": {slides: 8, still: time.Second, present: true, then: func(g *guest) {
			g.member.Listen(false, g.now)
			g.member.Listen(true, g.now)
		}},
		"but the only slide is still there": {slides: 1, want: 1, still: 10 * time.Second},
		"but she was there":                 {slides: 8, want: 8, still: time.Second, present: true},
		"but she was there, before a drain": {slides: 8, want: 8, still: time.Second, present: true, then: (*guest).drain},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			screen, viewer := s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera), s.join(0)
			for slide := range c.slides {
				screen.send(screen.frame(s.ticks(90), uint16(slide), slide == 0))
				s.wait(100 * ms)
			}
			s.wait(c.still)
			if !c.present {
				viewer = s.join(0)
			}
			if c.then != nil {
				c.then(viewer)
			}
			viewer.watch(0, screen)
			s.wait(5 * time.Second)
			if len(viewer.from(screen)) != c.want || screen.keyframeRequests == 0 {
				t.Fatalf("she got %d slides, want %d, and the presenter had %d requests for a keyframe", len(viewer.from(screen)), c.want, screen.keyframeRequests)
			}
			screen.send(screen.frame(s.ticks(90), uint16(c.slides), true))
			s.wait(50 * ms)
			if len(viewer.from(screen)) != c.want+1 {
				t.Error("the present picture did not come")
			}
		})
	}
}

func TestAViewerWhoWaitsForAStillScreenDelaysNoOther(t *testing.T) {
	s := newStudio(t)
	screen, early := s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera), s.join(0)
	screen.film(3)
	s.join(0).watch(0, screen)
	s.wait(time.Minute)
	early.watch(0, screen)
	s.wait(100 * ms)
	if len(early.from(screen)) != 3 {
		t.Errorf("%d frames of 3 came", len(early.from(screen)))
	}
}

func TestNobodyIsSentAnEarlierSlideFromALayerThatWasStopped(t *testing.T) {
	for _, turnedAfter := range []time.Duration{100 * ms, 5 * time.Second} {
		s := newStudio(t)
		layers, early := s.join(0).publishLayers(signalpb.Source_SOURCE_SCREEN, vp8Camera, 2), s.join(0)
		small, large := layers[0], layers[1]
		small.send(small.frame(s.ticks(90), 0, true), large.frame(s.ticks(90), 0, true))
		s.wait(turnedAfter)
		small.send(small.frame(s.ticks(90), 1, false))
		s.wait(time.Second)
		newcomer := s.join(0)
		newcomer.watch(0, large)
		early.watch(0, large)
		s.wait(5 * time.Second)
		if len(newcomer.from(large)) > 0 || turnedAfter > time.Second && len(early.from(large)) != 2 {
			t.Errorf("turned after %v: the newcomer got %d frames, and somebody who was there %d", turnedAfter, len(newcomer.from(large)), len(early.from(large)))
		}
	}
}

// A page of dense text takes a browser most of two seconds to send, and a crash wastes the part that has left.
func TestAPageThatACrashHasCutIsShownWithinTwoSeconds(t *testing.T) {
	knownbug.Expect(t, "the page took")
	c := newCall(1)
	v, presenter := c.join(0), shareScreen(c, pages)
	presenter.up.Rate = 2 * mbit
	v.watch(0, presenter, 0)
	c.run(pageTime + 200*ms)
	c.handOff(false)
	if took := readingTimes(c, v, 1)[0]; took > 2*time.Second {
		t.Errorf("the page took %v", took)
	}
}

// libwebrtc keeps 2,048 packets by their sequence numbers, and drops them all if one falls on the cut frame's.
func TestWhatFollowsACutPageKeepsClearOfItInABrowsersBuffer(t *testing.T) {
	const buffer, sent = 2048, 250
	// The rest of a page that is older than a successor fetches is refused.
	for name, age := range map[string]time.Duration{"a keyframe": 0, "the rest, and then a keyframe": 10 * ms, "an old rest, and then a keyframe": time.Second} {
		for earlier := range 8 {
			s := newStudio(t)
			c, viewer := s.simulcast(signalpb.Source_SOURCE_SCREEN, 10), s.join(0, resumes)
			viewer.watch(0, c.layers[0])
			c.run(time.Duration(90+26*earlier) * frameInterval)
			c.packets[0] = 300
			page := c.shoot()[0]
			c.send(page[:sent]...)
			s.wait(age)
			before := viewer.from(c.layers[0])
			c.logged.Progress.CrashedUs, viewer.logged.Progress.CrashedUs = s.now.Microseconds(), s.now.Microseconds()
			s.crash(10 * ms)
			if age > 0 {
				c.send(page[sent:]...)
			}
			s.wait(100 * ms)
			c.asked[0], c.packets[0] = true, 600
			c.run(frameInterval)
			after := viewer.from(c.layers[0])[len(before):]
			onCutFrame := func(p *rtp.Packet) bool { return (before[len(before)-1].SequenceNumber-p.SequenceNumber)%buffer < sent }
			if len(after) < 600 || slices.ContainsFunc(after, onCutFrame) {
				t.Errorf("%s, in call %d: of %d packets, number %d falls on the cut frame", name, earlier, len(after), slices.IndexFunc(after, onCutFrame))
			}
		}
	}
}

// Nothing may follow a screen's frame for a second, so no hole shows that its end is lost.
func TestTheLostEndOfAScreensFrameIsAskedFor(t *testing.T) {
	s := newStudio(t)
	presenter, viewer := s.join(0), s.join(0)
	screen := presenter.publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera)
	viewer.watch(0, screen)
	var asked []uint16
	presenter.onControl = func(p feedback.Packet) {
		if p.Kind() == feedback.Nack {
			asked = slices.AppendSeq(asked, p.Nacked())
		}
	}
	header := rtp.Header{Timestamp: s.ticks(90)}
	presenter.send(screen.next(header, vp8Packet(true, true, 1, 0, 100)))
	s.wait(100 * ms)
	if !slices.Equal(asked, []uint16{2}) {
		t.Fatalf("the presenter was asked for %v", asked)
	}
	repairs := &feed{guest: presenter, ssrc: screen.ssrc + 1, payloadType: vp8 + 1}
	header.Marker = true
	presenter.send(repairs.next(header, append([]byte{0, 2}, vp8Packet(false, false, 1, 0, 100)...)))
	s.wait(time.Second)
	if got := viewer.from(screen); len(got) != 2 || !got[1].Marker || len(asked) != 1 {
		t.Errorf("the viewer has %d packets, after requests for %v", len(got), asked)
	}
}

// lossyPresenter has shown a viewer a screen, and lost a packet on the way.
func lossyPresenter(s *studio) (screen, repairs *feed, viewer *guest) {
	screen, viewer = s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera), s.join(0)
	repairs = &feed{guest: screen.guest, ssrc: screen.ssrc + 1, payloadType: vp8RTX}
	viewer.watch(0, screen)
	header := rtp.Header{Timestamp: s.ticks(90)}
	screen.send(screen.next(header, vp8Packet(true, true, 1, 0, 100)))
	screen.index++
	screen.send(screen.next(rtp.Header{Timestamp: header.Timestamp, Marker: true}, vp8Packet(false, false, 1, 0, 100)))
	screen.send(repairs.next(header, append([]byte{0, 2}, vp8Packet(false, false, 1, 0, 100)...)))
	s.wait(time.Second)
	return screen, repairs, viewer
}

func TestAScreensFrameThatIsLostWholeIsAskedFor(t *testing.T) {
	s := newStudio(t)
	screen, repairs, viewer := lossyPresenter(s)
	header := rtp.Header{Timestamp: s.ticks(90), Marker: true}
	var asked []uint16
	screen.onControl = func(p feedback.Packet) { asked = slices.AppendSeq(asked, p.Nacked()) }
	s.wait(250 * ms)
	if !slices.Equal(asked, []uint16{4}) {
		t.Fatalf("the presenter was asked for %v", asked)
	}
	screen.send(repairs.next(header, append([]byte{0, 4}, vp8Packet(true, false, 2, 0, 100)...)))
	s.wait(3 * time.Second)
	asked = nil
	s.wait(time.Minute)
	if got := viewer.from(screen); len(got) != 4 || len(asked) > 0 {
		t.Errorf("the viewer has %d packets of 4, and a still screen was asked for %v", len(got), asked)
	}
}

// A screen's request is repeated only after a second.
func TestALossyPresenterIsAskedForAKeyframeTwiceAtOnce(t *testing.T) {
	s := newStudio(t)
	screen, _, _ := lossyPresenter(s)
	screen.keyframeRequests = 0
	s.join(0).watch(0, screen)
	s.wait(100 * ms)
	if screen.keyframeRequests != 2 {
		t.Errorf("she got %d requests", screen.keyframeRequests)
	}
}

func TestOnlyALossyViewerGetsTheEndOfAScreensFrameTwice(t *testing.T) {
	s := newStudio(t)
	screen, clean, lossy := s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera), s.join(0), s.join(0)
	clean.watch(0, screen)
	lossy.watch(0, screen)
	s.drainWith(func(state *clusterpb.HandoffState) { state.Members[2].LossyUntil = int64(s.now + time.Minute) })
	header := rtp.Header{Timestamp: s.ticks(90)}
	screen.send(screen.next(header, vp8Packet(true, true, 1, 0, 100)))
	header.Marker = true
	screen.send(screen.next(header, vp8Packet(false, false, 1, 0, 100)))
	s.wait(20 * ms)
	repairs := index.InitialSSRC(index.FirstVideo) + 1
	if got := lossy.got[repairs]; clean.got[repairs] != nil || got == nil || len(got.ordered()) != 1 || !got.ordered()[0].Marker {
		t.Errorf("the clean viewer got the repairs %v, and the lossy one %v", clean.got[repairs], got)
	}
}

// After a drain every viewer of a large room asks for the start of the page that was on its way. Their sound would wait behind all of that.
func TestTheRepairsOfAWholePageAreSpreadOverSomeTicks(t *testing.T) {
	const packets, mostAtOnce = 200, 32
	s := newStudio(t)
	screen, viewer := s.join(0).publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera), s.join(0)
	viewer.watch(0, screen)
	header := rtp.Header{Timestamp: s.ticks(90)}
	for i := range packets {
		screen.send(screen.next(header, vp8Packet(i == 0, true, 1, 0, 1000)))
	}
	s.wait(20 * ms)
	s.drain()
	var sequences []uint16
	for _, p := range viewer.from(screen) {
		sequences = append(sequences, p.SequenceNumber)
	}
	ssrc, before := index.InitialSSRC(index.FirstVideo), s.sent
	viewer.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(sequences)})
	for range 15 {
		if s.sent-before > mostAtOnce {
			t.Fatalf("%d packets were sent at once", s.sent-before)
		}
		before = s.sent
		s.wait(10 * ms)
	}
	if got := len(viewer.got[ssrc+1].ordered()); got != packets {
		t.Errorf("%d packets of %d came again in 150 ms", got, packets)
	}
}

func TestAScreensPacketThatIsMissingAtADrainIsStillRepaired(t *testing.T) {
	s := newStudio(t)
	presenter, viewer := s.join(0), s.join(0)
	screen := presenter.publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera)
	viewer.watch(0, screen)
	screen.send(screen.frame(s.ticks(90), 1, true))
	s.wait(900 * ms)
	header := rtp.Header{Timestamp: s.ticks(90)}
	screen.send(screen.next(header, vp8Packet(true, false, 2, 0, 100)))
	screen.index++
	screen.send(screen.next(rtp.Header{Timestamp: header.Timestamp, Marker: true}, vp8Packet(false, false, 2, 0, 100)))
	s.wait(10 * ms)
	s.drain()
	var asked []uint16
	presenter.onControl = func(p feedback.Packet) { asked = slices.AppendSeq(asked, p.Nacked()) }
	s.wait(20 * ms)
	if !slices.Equal(asked, []uint16{3}) {
		t.Fatalf("the successor asked for %v", asked)
	}
	repairs := &feed{guest: presenter, ssrc: screen.ssrc + 1, payloadType: vp8RTX}
	presenter.send(repairs.next(header, append([]byte{0, 3}, vp8Packet(false, false, 2, 0, 100)...)))
	if got := viewer.got[index.InitialSSRC(index.FirstVideo)+1]; got == nil || len(got.ordered()) != 1 {
		t.Errorf("the viewer got the repairs %v", got)
	}
}

func TestDrainsCostALossyScreenNoKeyframe(t *testing.T) {
	linktest.EachSeed(t, seeds, func(t *testing.T, seed uint64) {
		c := newCall(seed)
		scrolling := func(now time.Duration, _ bool) int { return min(pages(now, true), 24_000) }
		v, presenter := c.join(0.02), shareScreen(c, scrolling)
		presenter.up.Loss = 0.02
		v.watch(0, presenter, 0)
		c.run(3 * time.Second)
		for drain := range 8 {
			c.handOff(true)
			c.run(1330 * ms)
			if presenter.keyframes > 0 {
				t.Fatalf("drain %d cost a keyframe", drain)
			}
		}
	})
}
