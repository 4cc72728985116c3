package client

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestResumedVideoIsPlayedOnlyIfItFollowsOn(t *testing.T) {
	played := media.VideoTag(signalpb.Codec_CODEC_VP8, 1, 5, 0)
	for tag, follows := range map[media.Tag]bool{played: true, media.VideoTag(signalpb.Codec_CODEC_VP8, 0, 5, 0): false, media.VideoTag(signalpb.Codec_CODEC_VP8, 1, 6, 0): false} {
		inCall(t, func(r *rig) {
			send := func(epoch, index uint64, picture uint16, tag media.Tag, text string) {
				r.timestamp, r.tag = 3000*uint32(picture), tag
				r.arrive(r.video(epoch, index, picture, text))
			}
			send(1, 1, 1, played, "Ka.")
			send(1, 2, 2, 0, "Db.")
			send(1, 3, 3, 0, "Dc")
			r.wantGiven("epoch 1 frame Ka.", "epoch 1 frame Db.")
			r.attach(2, false)
			for i, text := range []string{"Ka.", "Db.", "Dc.", "Dd."} {
				send(2, 3000+uint64(i), uint16(1+i), tag|media.Resumed, text)
				time.Sleep(keyframeTimeout / 2)
			}
			if requests := r.Stats().KeyframeRequests; follows != (requests == 1) {
				r.t.Errorf("tag %x: %d requests for a keyframe", tag, requests)
			}
			if follows {
				r.wantGiven("epoch 2 frame Dc.", "epoch 2 frame Dd.")
			}
			r.wantGiven()
		})
	}
}

// A screen's next frame can be a second away.
func TestAResumedFrameThatCannotBeDecodedBringsARequestThoughNoPacketFollows(t *testing.T) {
	for picture, requests := range map[uint16]uint64{2: 1, 3: 2} { // The jump itself brings one.
		inCall(t, func(r *rig) {
			r.timestamp, r.tag = 3000, media.VideoTag(signalpb.Codec_CODEC_VP8, 1, 5, 0)
			r.arrive(r.video(1, 1, 1, "Ka."))
			r.attach(2, false)
			r.timestamp, r.tag = 3000*uint32(picture), r.tag|media.Resumed
			r.arrive(r.video(2, 3000, picture, "Db."))
			time.Sleep(keyframeTimeout + 10*time.Millisecond)
			if got := r.Stats().KeyframeRequests; got != requests {
				r.t.Errorf("picture %d brought %d requests for a keyframe", picture, got)
			}
		})
	}
}

// Nobody asks for the first packet after a jump, so the worker sends it twice.
func TestTheFirstResumedPacketMayComeAsARepair(t *testing.T) {
	inCall(t, func(r *rig) {
		r.timestamp, r.tag = 3000, media.VideoTag(signalpb.Codec_CODEC_VP8, 1, 5, 0)
		r.arrive(r.video(1, 1, 1, "Ka."))
		r.attach(2, false)
		r.timestamp, r.tag = 6000, r.tag|media.Resumed
		r.arrive(r.protect(2, videoSSRC+1, 5000, true, append([]byte{3000 >> 8, 3000 & 0xff}, vp8(2, "Db.")...)))
		r.wantGiven("epoch 1 frame Ka.", "epoch 2 frame Db.")
	})
}

func TestResumedSoundIsHeardOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		send := func(epoch uint64, ssrc, offset uint32, resumed media.Tag, frames ...uint32) {
			for _, frame := range frames {
				r.timestamp, r.tag = 960*frame+offset, media.AudioTag(offset)|resumed
				r.arrive(r.protect(epoch, ssrc, 3000*epoch+uint64(frame), false, fmt.Append([]byte{0}, frame)))
			}
		}
		send(1, audioSSRC, 1<<32-2000, 0, 1, 2, 3)
		r.wantGiven("epoch 1 frame 1", "epoch 1 frame 2", "epoch 1 frame 3")
		r.attach(2, false)
		send(2, audioSSRC+2, 5000, media.Resumed, 5, 2, 3, 4)
		r.wantGiven("epoch 2 frame 5", "epoch 2 frame 4")
		// These are stamped a frame earlier than before, so one of them would take the slot back.
		r.attach(3, false)
		send(3, audioSSRC+2, 5000-960, media.Resumed, 5, 6, 7)
		r.wantGiven("epoch 3 frame 7")
	})
}

func TestAudioIsSentAgainAsTheSameDatagram(t *testing.T) {
	inCall(t, func(r *rig) {
		isRTP := func(d []byte) bool { return d[0]>>6 == 2 && d[1] < 192 }
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE, Layers: []Layer{{Start: &Start{Sequence: 7}}}})
		r.write(track, Sample{Data: []byte("one")})
		first, ssrc := r.takeDatagrams(isRTP)[0].data, track.encodings[0].media.ssrc
		// From here on a packet that was built anew would lack the MID.
		r.sendRTCP(&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: ssrc}}})
		r.sendRTCP(&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: []rtcp.NackPair{{PacketID: 1, LostPackets: 0xffff}}})
		if again := r.takeDatagrams(isRTP); len(again) != 1 || !bytes.Equal(again[0].data, first) {
			r.t.Errorf("%x was followed by %v", first, again)
		}
	})
}

func TestVideoThatFeedbackHasCoveredIsNotSentAgain(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
		for _, frame := range []string{"a", "b", "c", "d"} {
			r.write(track, Sample{Data: []byte(frame)})
		}
		first := r.takeRTP()[0]
		var arrivals feedback.Arrivals
		arrivals.Record(1, 0)
		arrivals.Record(3, 0)
		r.sendRTCP(new(rtcp.RawPacket(arrivals.AppendFeedback(nil, 0, first.SSRC))))
		r.sendRTCP(new(rtcp.RawPacket(feedback.AppendNackRange(nil, 0, first.SSRC, first.SequenceNumber-100, 104))))
		again := ""
		for _, p := range r.takeRTP() {
			again += string(p.Payload[len(p.Payload)-1:])
		}
		if again != "bd" {
			r.t.Errorf("%q were sent again", again)
		}
	})
}
