package media_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// mustEnd ends the test binary if the test hangs, since nothing can stop a goroutine that spins.
func mustEnd(t *testing.T) {
	timer := time.AfterFunc(time.Minute, func() { panic(t.Name() + ": the forwarder hangs") })
	t.Cleanup(func() { timer.Stop() })
}

func TestAKeyframeInAnUpperTemporalLayerHangsNothing(t *testing.T) {
	mustEnd(t)
	s := newStudio(t)
	bot, other, viewer := s.join(0), s.join(0), s.join(400_000)
	camera, voice := bot.publish(vp8Camera), other.publish(microphone)
	viewer.watch(0, camera)
	for burst := range 10 {
		for frame := range 24 {
			picture := uint16(24*burst + frame)
			for i := range 3 {
				header := rtp.Header{Timestamp: 3000 * uint32(picture), Marker: i == 2}
				bot.send(camera.next(header, vp8Packet(i == 0, frame == 0, picture, uint8(1-frame%2), 500)))
			}
		}
		for range 40 {
			other.send(voice.sound(s.ticks(48), loud))
			s.wait(20 * ms)
		}
	}
	if heard := len(viewer.from(voice)); heard != 400 {
		t.Errorf("%d of another's 400 audio frames were heard", heard)
	}
}

// Each case acts every millisecond for ten seconds, in front of one viewer.
func TestWhatOneParticipantCanCostIsBounded(t *testing.T) {
	type stage struct {
		*studio
		viewer                *guest
		voice, camera, screen *feed
	}
	film := func(s stage, packets int, key bool) {
		for i := range packets {
			s.camera.send(s.camera.next(rtp.Header{Timestamp: s.ticks(90), Marker: i == packets-1}, vp8Packet(i == 0, key, 0, 0, 1)))
		}
	}
	for name, c := range map[string]struct {
		act  func(s stage, step int)
		most int // indexes of the viewer's, for packets or holes
	}{
		"a flood of video": {func(s stage, step int) { film(s, 5, step%100 == 0) }, 19_000},
		"a flood of video on each of two tracks": {func(s stage, step int) {
			film(s, 2, step%100 == 0)
			s.camera = s.screen
			film(s, 2, step%100 == 0)
		}, 24_500},
		"a flood of audio": {func(s stage, step int) { s.voice.send(s.voice.sound(uint32(step), loud)) }, 2_000},
		"holes": {func(s stage, step int) {
			s.camera.index += 400
			film(s, 1, step%100 == 0)
		}, 19_000},
		"subscribing again and again": {func(s stage, step int) {
			film(s, 1, step%300 == 0)
			if step%10 == 0 {
				s.viewer.watch(0, nil)
				s.viewer.watch(0, s.camera)
			}
		}, 25_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustEnd(t)
			s := stage{studio: newStudio(t)}
			publisher := s.join(0)
			s.viewer, s.voice, s.camera = s.join(0), publisher.publish(microphone), publisher.publish(vp8Camera)
			s.screen = publisher.publish(vp8Camera)
			s.viewer.watch(0, s.camera)
			s.viewer.watch(1, s.screen)
			for step := range 10_000 {
				c.act(s, step)
				s.wait(ms)
			}
			used := 0
			for _, stream := range s.viewer.got {
				used += int(stream.highest) - int(index.DefaultSettings().FirstIndex)
			}
			if used > c.most || used == 0 {
				t.Errorf("%d indexes were used, want at most %d", used, c.most)
			}
		})
	}
}

func TestEachNumberInANackIsPaidFor(t *testing.T) {
	s := newStudio(t)
	g := s.join(0)
	g.watch(0, g.publishFrom(signalpb.Source_SOURCE_SCREEN, vp8Camera))
	nack := &rtcp.TransportLayerNack{MediaSSRC: index.InitialSSRC(index.FirstVideo)}
	for i := range uint16(250) {
		nack.Nacks = append(nack.Nacks, rtcp.NackPair{PacketID: i % 10 * 17, LostPackets: 0xffff})
	}
	for range 500 {
		g.sendRTCP(nack)
		s.wait(2 * ms)
	}
	if q := g.member.Quality(); q.Nacked > 26_000 || q.Throttled == 0 {
		t.Errorf("%d numbers were looked at in a second, and %d packets were throttled", q.Nacked, q.Throttled)
	}
}

// script hands out a fuzzer's bytes, and then zeros.
type script []byte

func (s *script) byte() (b byte) {
	if len(*s) > 0 {
		b, *s = (*s)[0], (*s)[1:]
	}
	return b
}

func choice[T any](s *script, values ...T) T { return values[int(s.byte())%len(values)] }

// vandal is a feed whose every flag and number is the fuzzer's.
type vandal struct {
	*feed
	timestamp uint32
	picture   uint16
	held      [][]byte
}

func (v *vandal) act(in *script) {
	flags, count := in.byte(), choice(in, 1, 1, 2, 5, 30, 200)
	skip, leap := choice[uint64](in, 0, 0, 0, 1, 9, 499, 600, 40_000), choice[int32](in, 3000, 960, 0, 1, -1, -3000, 40_000, 100_000, -1<<30, 1<<30)
	pictures, size := choice[uint16](in, 1, 1, 0, 200, 1<<15-1), choice(in, 1, 100, 1100)
	for i := range count {
		header := rtp.Header{Timestamp: v.timestamp, Marker: flags&1 != 0 || flags&2 != 0 && i%3 == 2}
		payload := vp8Packet(flags&2 == 0 || i%3 == 0, flags&4 != 0 && i == 0 || flags&0x0c == 0x0c, v.picture, (flags>>4+byte(i))&3*(flags>>3&1), size)
		switch {
		case flags == 0xff:
			payload = nil
		case v.payloadType == h264:
			payload = choice(in, interSlice, idr, sps, pps, aggregate(sps, pps, idr), fragments(idr)[0], fragments(sps)[0], nil)
		case v.payloadType == opus:
			_ = header.SetExtension(levelID, []byte{flags >> 2})
		}
		if datagram := v.next(header, payload); flags&0x40 != 0 && i%2 == 1 {
			v.held = append(v.held, datagram)
		} else {
			v.send(datagram)
		}
		if header.Marker || v.payloadType == opus {
			v.timestamp, v.picture = v.timestamp+uint32(leap), v.picture+pictures
		}
		if i < 3 {
			v.index += skip
		}
	}
	if flags&0x80 != 0 {
		v.send(v.held...)
		v.held = nil
	}
}

// complain sends the feedback of a viewer that tells any story.
func complain(g *guest, in *script) {
	ssrcs, _ := g.member.SSRCs()
	ssrc := choice(in, ssrcs...)
	var newest uint16
	if c := g.got[ssrc]; c != nil {
		newest = uint16(c.highest)
	}
	arrivals := []byte{0x8f, 205, 0, 7, 0, 0, 0, 1, 0, 0, 0, 0, in.byte(), in.byte(), 0, 10, 0, 0, in.byte(), 0, 0x20, 10}
	for range 10 {
		arrivals = append(arrivals, in.byte())
	}
	raw := rtcp.RawPacket(arrivals)
	g.sendRTCP(choice[rtcp.Packet](in, &raw, &rtcp.PictureLossIndication{MediaSSRC: ssrc},
		&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: []rtcp.NackPair{{PacketID: newest - uint16(in.byte()), LostPackets: 0xffff}}}))
}

// FuzzRoom plays a whole room, in which one participant publishes anything at all. Every step must
// end, within a bounded number of datagrams. No viewer's numbers may go back, and an honest
// participant must lose nothing.
func FuzzRoom(f *testing.F) {
	for seed := range linktest.Seeds(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var data []byte
		for range 100 {
			data = binary.BigEndian.AppendUint64(data, random.Uint64())
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		t.Parallel()
		mustEnd(t)
		in, s := script(data[:min(len(data), 2000)]), newStudio(t)
		attacker, honest := s.join(0), s.join(0)
		viewers := []*guest{s.join(0), s.join(400_000), s.join(150_000)}
		voice := honest.publish(microphone)
		var vandals []*vandal
		for i, codec := range []signalpb.Codec{vp8Camera, h264Camera, microphone} {
			vandals = append(vandals, &vandal{feed: attacker.publish(codec)})
			for _, viewer := range viewers {
				viewer.watch(uint32(i), vandals[i].feed)
			}
		}
		for len(in) > 0 {
			before := s.sent
			switch v := choice(&in, vandals...); in.byte() % 16 {
			case 0:
				choice(&in, viewers...).watch(choice[uint32](&in, 0, 1, 2), choice(&in, vandals[0].feed, vandals[1].feed, nil))
			case 1:
				complain(choice(&in, viewers...), &in)
			case 2:
				v.sendRTCP(&rtcp.SenderReport{SSRC: v.ssrc, NTPTime: uint64(in.byte()) << 30, RTPTime: v.timestamp + uint32(int8(in.byte()))<<12})
			case 3:
				choice(&in, s.drain, func() { s.crash(20 * ms) }, func() { s.room.Shed(int(in.byte()%7), s.now) })()
			default:
				v.act(&in)
			}
			pause := choice(&in, 0, 0, 1, 1, 5, 40)
			for range pause {
				s.wait(20 * ms)
				honest.send(voice.sound(s.ticks(48), loud))
			}
			// Three slots of each viewer may start on a full cache.
			s.wait(0)
			if s.sent-before > len(viewers)*3*1024+100*pause {
				t.Fatalf("one step sent %d datagrams", s.sent-before)
			}
		}
		for _, viewer := range viewers {
			viewer.checkOrder()
		}
		if heard := len(viewers[0].from(voice)); heard != int(voice.index) {
			t.Errorf("%d of an honest talker's %d frames were heard", heard, voice.index)
		}
	})
}
