package client

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const trackID = 42

func (r *rig) acknowledge(publish *Request) {
	r.feed(1, 11, 11, &signalpb.Event{Position: 11, Actor: self, Counter: publish.Counter, Kind: &signalpb.Event_Published{Published: &signalpb.Track{Id: trackID}}})
}

func (r *rig) publish(cfg TrackConfig) *Track {
	track, request := r.Publish(cfg)
	r.acknowledge(request)
	r.conn().take()
	return track
}

func (r *rig) write(track *Track, s Sample) {
	r.t.Helper()
	if err := track.Write(s); err != nil {
		r.t.Fatal(err)
	}
}

func TestAFrameIsSplitEvenly(t *testing.T) {
	inCall(t, func(r *rig) {
		start := &Start{Sequence: 65_534, Timestamp: 1000, PictureID: 77}
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, Layers: []Layer{{}, {Start: start}}, TemporalLayers: true})
		frame := bytes.Repeat([]byte("ab"), 2*maxPayload-1)
		r.write(track, Sample{Data: frame, Layer: 1, Time: time.Hour, Temporal: 2, LayerSync: true})

		var sizes []int
		var joined []byte
		for i, p := range r.takeRTP() {
			var vp8 codecs.VP8Packet
			payload := must(vp8.Unmarshal(p.Payload))
			sizes, joined = append(sizes, len(payload)), append(joined, payload...)
			if p.SequenceNumber != start.Sequence+uint16(i) || p.Timestamp != 1000 || p.Marker != (i == 3) ||
				vp8.PictureID != 77 || vp8.TID != 2 || vp8.Y != 1 || (vp8.S == 1) != (i == 0) || string(p.GetExtension(ridExtension)) != "1" {
				r.t.Errorf("packet %d is %v", i, p)
			}
		}
		if !slices.Equal(sizes, []int{maxPayload - 1, maxPayload - 1, maxPayload, maxPayload}) || !bytes.Equal(joined, frame) {
			r.t.Errorf("the sizes are %v", sizes)
		}
		if reports := takeRTCP[*rtcp.SenderReport](r); len(reports) != 1 || reports[0].RTPTime != 1000 || reports[0].PacketCount != 4 {
			r.t.Errorf("the sender reports are %v", reports)
		}
	})
}

func TestAudioRepeatsTheLastFrameWhereThatFits(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		long := string(make([]byte, maxPayload))
		for i, data := range []string{"one", "two", long, "four"} {
			r.write(track, Sample{Data: []byte(data), Time: time.Duration(i) * 20 * time.Millisecond})
		}
		var got []string
		for _, p := range r.takeRTP() {
			got = append(got, string(rune(p.PayloadType))+string(p.Payload))
		}
		if want := []string{"\x6fone", "\x3f\xef\x0f\x00\x03\x6fonetwo", "\x6f" + long, "\x6ffour"}; !slices.Equal(got, want) {
			r.t.Errorf("the payload types and payloads are %.20q", got)
		}
	})
}

func TestFeedbackToAPublisher(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, OnKeyframeRequest: func(int) { r.note("keyframe") }})
		r.wantGiven("event 11", "keyframe")
		for range 200 {
			r.write(track, Sample{Data: []byte("frame")})
			time.Sleep(historyAge / 200)
		}
		first := r.takeRTP()[0]

		nack := &rtcp.TransportLayerNack{MediaSSRC: first.SSRC, Nacks: []rtcp.NackPair{{PacketID: first.SequenceNumber}}}
		r.sendRTCP(nack)
		r.sendRTCP(nack)
		again := r.takeRTP()
		if len(again) != 2 || again[0].PayloadType != vp8RTXType || !bytes.Equal(again[0].Payload[2:], first.Payload) ||
			again[1].SequenceNumber != again[0].SequenceNumber+1 {
			r.t.Errorf("the retransmissions are %v", again)
		}

		r.sendRTCP(&rtcp.PictureLossIndication{MediaSSRC: first.SSRC})
		r.wantGiven("keyframe")

		r.sendRTCP(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: first.SSRC}}})
		r.write(track, Sample{Data: []byte("frame")})
		if first.GetExtension(midExtension) == nil || r.takeRTP()[0].GetExtension(midExtension) != nil {
			r.t.Error("the MID should be sent until the first receiver report")
		}
	})
}

func TestACameraStartsAfreshAfterACrashThatFollowsAKeyframe(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{
			Source: signalpb.Source_SOURCE_CAMERA,
			OnLive: func() { r.note("live") }, OnKeyframeRequest: func(int) { r.note("keyframe") },
		})
		r.wantGiven("event 11", "live", "keyframe")
		r.write(track, Sample{Data: []byte{0}})
		r.attach(2, true)
		r.answerCheck(2)
		r.wantGiven()
		r.attach(3, false)
		r.wantGiven("live", "keyframe")
		r.attach(4, true) // A drain cannot hand over a keyframe that its worker never had.
		r.answerCheck(4)
		r.wantGiven("live", "keyframe")
		r.attach(5, true)
		r.answerCheck(5)
		time.Sleep(recentKeyframe)
		r.attach(6, false)
		r.answerCheck(6)
		r.wantGiven()
	})
}

func TestNoKeyframeRepeatsAnInstantThatACrashedWorkerHasHad(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, Layers: make([]Layer, 2), OnLive: func() { r.note("live") }})
		r.wantGiven("event 11", "live")
		delta, key := []byte{1}, []byte{0}
		r.write(track, Sample{Data: delta, Time: time.Second})
		r.attach(2, false)
		r.answerCheck(2)
		r.write(track, Sample{Data: key, Time: time.Second, Layer: 1})
		r.wantGiven("live")
		r.write(track, Sample{Data: key, Time: 2 * time.Second, Layer: 1})
		if sent := r.Stats().PacketsSent; sent != 2 {
			t.Errorf("%d packets were sent of two instants", sent)
		}
	})
}

func TestAKeyframeThatWentAheadIsRepeatedOnlyIfTheFirstCheckWasLost(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, OnLive: func() { r.note("live") }})
		r.wantGiven("event 11", "live")
		r.write(track, Sample{Data: []byte{0}})
		r.attach(2, false)
		r.answerCheck(2)
		r.wantGiven("live")
		r.attach(3, false)
		time.Sleep(firstRetry)
		r.answerCheck(3)
		r.wantGiven("live", "live")
	})
}

func TestMutingActsAtOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		track, publish := r.Publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		r.conn().take()
		muted := track.SetMuted(true)
		r.acknowledge(publish)
		request := r.one().GetRequest()
		if request.GetChange().GetMute().GetTrack() != trackID {
			r.t.Errorf("the request is %v", request)
		}
		r.refuse(request.Counter)
		r.wantState(muted, "refused")
		r.write(track, Sample{Data: []byte("private")})

		r.feed(1, 12, 12, &signalpb.Event{Position: 12, Actor: self + 1, Kind: &signalpb.Event_Muted{Muted: &signalpb.Mute{Track: trackID}}})
		r.write(track, Sample{Data: []byte("still private")})
		if sent := r.takeRTP(); len(sent) > 0 {
			r.t.Errorf("a muted track sent %v", sent)
		}
	})
}

func TestMediaMovesAtOnceAfterACrashButNotInADrain(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		wantTo := func(epoch uint64) {
			r.t.Helper()
			r.write(track, Sample{Data: []byte("sound")})
			if to := r.takeDatagrams(isRTP)[0].to; to != workerOf(epoch) {
				r.t.Errorf("media went to %v, want %v", to, workerOf(epoch))
			}
		}
		r.attach(2, true)
		wantTo(1)
		r.answerCheck(2)
		wantTo(2)
		r.attach(3, false)
		wantTo(3)
	})
}

func BenchmarkWrite(b *testing.B) {
	c := keyedClient(b)
	track, _ := c.Publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
	track.id = trackID
	track.goLive()
	sample := Sample{Data: make([]byte, 1000)}
	b.ReportAllocs()
	for b.Loop() {
		if err := track.Write(sample); err != nil {
			b.Fatal(err)
		}
	}
}

func TestWhatIsWrittenOnceAcknowledgedWaitsForTheHandshake(t *testing.T) {
	for name, c := range map[string]struct {
		frames int
		mute   bool
		want   int
	}{"a short handshake": {6, false, 6}, "a long one": {80, false, 50}, "a mute meanwhile": {6, true, 0}} {
		inRig(t, func(r *rig) {
			r.step(func(time.Duration) { r.transport.certificate = nil })
			r.attach(1, false)
			r.answerCheck(1)
			track := r.publish(microphone)
			data := make([]byte, 3)
			for i := range c.frames {
				data[2] = byte(i)
				r.write(track, Sample{Data: data, Time: time.Duration(i) * 20 * time.Millisecond})
				time.Sleep(20 * time.Millisecond)
			}
			if c.mute {
				track.SetMuted(true)
				track.SetMuted(false)
			}
			r.transport.finishHandshake(testKeys)
			sent := r.takeRTP()
			if len(sent) != c.want {
				r.t.Fatalf("with %s, %d frames were sent, want %d", name, len(sent), c.want)
			}
			for i, p := range sent {
				if int(p.Payload[len(p.Payload)-1]) != c.frames-c.want+i || p.Timestamp-sent[0].Timestamp != uint32(960*i) {
					r.t.Errorf("with %s, packet %d is %v", name, i, p)
				}
			}
		})
	}
}

// A worker would take the first for live, and drop those that then run ahead of its clock.
func TestAReportDatesHeldSamplesBeforeTheyLeave(t *testing.T) {
	inRig(t, func(r *rig) {
		r.step(func(time.Duration) { r.transport.certificate = nil })
		r.attach(1, false)
		r.answerCheck(1)
		r.write(r.publish(microphone), Sample{Data: []byte{0xf8}, Time: time.Minute})
		time.Sleep(400 * time.Millisecond)
		r.transport.finishHandshake(testKeys)
		synctest.Wait()
		ahead := slices.IndexFunc(r.datagrams, func(d sentDatagram) bool { return isRTCP(d.data) }) <
			slices.IndexFunc(r.datagrams, func(d sentDatagram) bool { return isRTP(d.data) })
		reports, sent := takeRTCP[*rtcp.SenderReport](r), r.takeRTP()
		if !ahead || len(reports) != 1 || reports[0].RTPTime-sent[0].Timestamp != 48*400 || reports[0].NTPTime != feedback.NTP(clock()) {
			r.t.Errorf("%v is dated by %v, which comes first: %v", sent, reports, ahead)
		}
	})
}

func TestNoCallbackFollowsOnClose(t *testing.T) {
	var r *rig
	inCall(t, func(rig *rig) {
		r = rig
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, Muted: true, OnKeyframeRequest: func(int) { r.note("keyframe") }})
		r.Close()
		r.wantGiven("event 11", "keyframe", "closed")
		track.SetMuted(false)
		r.wantGiven()
	}, func(cfg *Config) { cfg.OnClose = func(error) { r.note("closed") } })
}

func TestOnlyTheFirstFrameOfASilenceIsSent(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		for i, data := range []string{"one", "x", "x", "x", "two"} {
			r.write(track, Sample{Data: []byte(data), Time: time.Duration(i) * 20 * time.Millisecond})
		}
		sent := r.takeRTP()
		if len(sent) != 3 || sent[2].SequenceNumber-sent[0].SequenceNumber != 2 || sent[2].Timestamp-sent[0].Timestamp != 4*960 {
			r.t.Errorf("the packets are %v", sent)
		}
	})
}
