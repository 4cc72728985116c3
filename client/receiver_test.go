package client

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/internal/media/red"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// vp8 returns one packet's payload. Text that starts a frame starts with K for a keyframe, or D.
func vp8(picture uint16, text string) []byte {
	payload := []byte{0x80, 0x80, 0x80 | byte(picture>>8), byte(picture)}
	switch text[0] {
	case 'K':
		payload = append(payload, 0)
	case 'D':
		payload = append(payload, 1)
	default:
		return append(payload, text...)
	}
	payload[0] |= 0x10
	return append(payload, text...)
}

// video returns a packet, which ends its frame if text ends in a full stop.
func (r *rig) video(epoch, index uint64, picture uint16, text string) []byte {
	return r.protect(epoch, videoSSRC, index, text[len(text)-1] == '.', vp8(picture, text))
}

func TestIndexesAreEstimatedAsInRFC3711(t *testing.T) {
	inCall(t, func(r *rig) {
		for _, index := range []uint64{
			1<<16 + 5, // a first packet is taken for rollover count 0
			65_000, 66_000, 66_000, 65_001, 64_976, 64_977,
			66_000 + 32_768, 66_000 + 32_767,
		} {
			r.arrive(r.audio(1, index))
		}
		r.wantGiven("epoch 1 frame 65000", "epoch 1 frame 66000", "epoch 1 frame 65001", "epoch 1 frame 64977", "epoch 1 frame 98767")
	})
}

func (r *rig) redundant(epoch, index uint64) []byte {
	previous, primary := red.Frame{Data: fmt.Append([]byte{0}, index-1)}, red.Frame{Timestamp: 960, Data: fmt.Append([]byte{0}, index)}
	r.payloadType = redType
	defer func() { r.payloadType = 0 }()
	return r.protect(epoch, audioSSRC, index, false, red.Append(nil, opusType, previous, primary))
}

func TestRedundancyGivesEachFrameOnceAndInOrder(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.audio(1, 1), r.redundant(1, 2), r.redundant(1, 4), r.redundant(1, 3), r.redundant(1, 7))
		r.wantGiven("epoch 1 frame 1", "epoch 1 frame 2", "epoch 1 frame 3", "epoch 1 frame 4", "epoch 1 frame 6", "epoch 1 frame 7")
	})
}

func TestALateFrameComesOnceUnderItsOwnIndex(t *testing.T) {
	inCall(t, func(r *rig) {
		late := func(index, back uint64) []byte {
			r.payloadType = redType
			defer func() { r.payloadType = 0 }()
			frame := red.Frame{Data: fmt.Append([]byte{0}, index-back)}
			return r.protect(1, audioSSRC, index, false, red.AppendBack(nil, opusType, frame, red.Frame{Timestamp: 1920}, int(back)))
		}
		r.arrive(r.audio(1, 1), r.audio(1, 3), r.audio(1, 4), late(5, 3), late(6, 3), late(7, 5), r.audio(1, 8))
		r.wantGiven("epoch 1 frame 1", "epoch 1 frame 3", "epoch 1 frame 4", "epoch 1 frame 2", "epoch 1 frame 8")
	})
}

func TestARecoveredFrameWaitsAtTheGate(t *testing.T) {
	inCall(t, func(r *rig) {
		first, overtaken, _, next := r.audio(1, 1), r.audio(1, 2), r.audio(2, 3), r.redundant(2, 4)
		r.arrive(first, next, overtaken)
		r.wantGiven("epoch 1 frame 1", "epoch 1 frame 2")
		time.Sleep(drainHold)
		r.wantGiven("epoch 2 frame 3", "epoch 2 frame 4")
	})
}

func TestTheWindowAgreesWithASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w window
		seen, highest := map[uint64]bool{}, 0
		for _, step := range rapid.SliceOf(rapid.IntRange(-1100, 1100)).Draw(t, "steps") {
			index := max(0, highest+step)
			want := !seen[uint64(index)] && index > highest-replayWindow
			if w.fresh(uint64(index)) != want {
				t.Fatalf("with %d the highest, fresh(%d) is %v", highest, index, !want)
			}
			if want {
				w.add(uint64(index))
				seen[uint64(index)], highest = true, max(highest, index)
			}
		}
	})
}

func TestALossIsRepairedBeforeLaterFramesAreReleased(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.video(1, 1, 32767, "Ka"), r.video(1, 3, 32767, "c."), r.video(1, 4, 0, "Dd."))
		time.Sleep(nackInterval)
		if nacks := takeRTCP[*rtcp.TransportLayerNack](r); len(nacks) != 1 || !slices.Equal(nacks[0].Nacks[0].PacketList(), []uint16{2}) {
			r.t.Errorf("the NACKs were %v", nacks)
		}
		r.wantGiven()
		r.arrive(r.protect(1, videoSSRC+1, 9, false, append([]byte{0, 2}, vp8(32767, "b")...)), r.video(1, 2, 32767, "b"))
		r.wantGiven("epoch 1 frame Kabc.", "epoch 1 frame Dd.")

		time.Sleep(promptReport)
		reports := takeRTCP[*rtcp.ReceiverReport](r)
		if len(reports) != 1 || len(reports[0].Reports) != 2 || reports[0].Reports[1].LastSequenceNumber != 9 {
			r.t.Errorf("the reports were %v", reports)
		}
	})
}

func TestOneLateAnswerToACheckDoesNotDelayASecondNack(t *testing.T) {
	inCall(t, func(r *rig) {
		r.step(r.transport.ice.check)
		time.Sleep(90 * time.Millisecond)
		r.answerCheck(1)
		r.arrive(r.video(1, 1, 1, "Ka."), r.video(1, 3, 3, "Dc."))
		time.Sleep(80 * time.Millisecond)
		if nacks := takeRTCP[*rtcp.TransportLayerNack](r); len(nacks) < 2 {
			r.t.Errorf("the NACKs were %v", nacks)
		}
	})
}

func TestFramesThatADrainLeftWaitingAreFetchedAgain(t *testing.T) {
	inCall(t, func(r *rig) {
		repair := func(index uint64, original byte, text string) []byte {
			return r.protect(2, videoSSRC+1, index, true, append([]byte{0, original}, vp8(uint16(original), text)...))
		}
		r.arrive(r.video(1, 1, 1, "Ka."), r.video(1, 3, 3, "Dc."))
		r.attach(2, true)
		r.arrive(r.video(2, 4, 4, "Dd."))
		time.Sleep(drainHold)
		takeRTCP[*rtcp.TransportLayerNack](r)
		r.arrive(repair(1, 2, "Db."))
		time.Sleep(drainHold)
		if nacks := takeRTCP[*rtcp.TransportLayerNack](r); len(nacks) == 0 || !slices.Equal(nacks[0].Nacks[0].PacketList(), []uint16{3}) {
			r.t.Errorf("the NACKs were %v", nacks)
		}
		r.arrive(repair(2, 3, "Dc."))
		r.wantGiven("epoch 1 frame Ka.", "epoch 2 frame Db.", "epoch 2 frame Dc.", "epoch 2 frame Dd.")
		if asked := r.Stats().KeyframeRequests; asked != 0 {
			r.t.Errorf("it asked for %d keyframes", asked)
		}
	})
}

func TestALossBeyondRepairAsksForAKeyframe(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.video(1, 1, 1, "Ka."), r.video(1, 3, 3, "Dc."))
		time.Sleep(repairTimeout)
		r.arrive(r.video(1, 4, 4, "Dd."))
		if n := len(takeRTCP[*rtcp.PictureLossIndication](r)); n != 1 {
			r.t.Errorf("%d PLIs, want 1", n)
		}
		r.arrive(r.video(1, 5, 5, "Ke."))
		r.wantGiven("epoch 1 frame Ka.", "epoch 1 frame Ke.")
	})
}

func TestAFrameThatTakesSecondsToComeAsksForNoKeyframe(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.video(1, 1, 1, "Ka"))
		for index := range uint64(4) {
			time.Sleep(repairTimeout / 2)
			r.arrive(r.video(1, 2+index, 1, "b"))
		}
		r.arrive(r.video(1, 6, 1, "c."))
		if asked := r.Stats().KeyframeRequests; asked != 0 {
			r.t.Errorf("it asked for %d keyframes", asked)
		}
		r.wantGiven("epoch 1 frame Kabbbbc.")
	})
}

func TestAJumpAsksForAKeyframeAndNoRepair(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.video(1, 1, 1, "Ka."), r.video(1, 2, 2, "Db"))
		r.attach(2, false)
		r.arrive(r.video(2, 3000, 50, "Dc."), r.video(2, 3001, 51, "Kd."))
		time.Sleep(feedbackInterval)
		if s := r.Stats(); s.KeyframeRequests != 1 || s.Nacked != 0 {
			r.t.Errorf("got %+v", s)
		}
		r.wantGiven("epoch 1 frame Ka.", "epoch 2 frame Kd.")
	})
}

func TestASlotChangesSSRCAndNeverGoesBack(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.video(1, 40_000, 1, "Ka."))
		route := routeOf(1)
		route.Ssrcs[3], route.Confirm = 300, true
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}})
		if confirm := r.one().GetConfirm(); !slices.Equal(confirm.GetSsrcs(), route.Ssrcs) {
			r.t.Errorf("the client confirmed %v", confirm)
		}
		r.arrive(r.video(1, 40_001, 2, "Db."), r.protect(1, 300, 5, true, vp8(3, "Kc.")), r.video(1, 40_002, 4, "Kd."))
		r.wantGiven("epoch 1 frame Ka.", "epoch 1 frame Db.", "epoch 1 frame Kc.")
	})
}

func TestTheFramesThatANewSSRCRepeatsArePlayedOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.video(1, 1, 1, "Ka."), r.video(1, 2, 2, "Db."))
		route := routeOf(1)
		route.Ssrcs[3] = 300
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}})
		for i, text := range []string{"Ka.", "Db.", "Dc.", "Db.", "Ka."} {
			r.arrive(r.protect(1, 300, uint64(5+i), true, vp8(uint16(3+i), text)))
		}
		r.wantGiven("epoch 1 frame Ka.", "epoch 1 frame Db.", "epoch 1 frame Dc.", "epoch 1 frame Db.", "epoch 1 frame Ka.")
	})
}

func TestALossInAStreamThatKeepsItsOrderIsAskedForAtOnce(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.video(1, 1, 1, "Ka."))
		time.Sleep(2 * time.Second)
		r.arrive(r.video(1, 3, 3, "Dc."))
		time.Sleep(time.Millisecond)
		if nacks := takeRTCP[*rtcp.TransportLayerNack](r); len(nacks) != 1 {
			r.t.Errorf("the NACKs were %v", nacks)
		}
	})
}

func TestAllThatANewSSRCRepeatsOfAStillScreenIsPlayedOnce(t *testing.T) {
	const cached = 1024
	var o overlap
	for ssrc := range uint32(2) {
		for number := range cached + int(ssrc) {
			f := Frame{Origin: Origin{SSRC: 1 + ssrc, Track: 1}, Keyframe: number == 0, Data: fmt.Append(nil, number)}
			if want := ssrc == 1 && number < cached; o.repeats(&f) != want {
				t.Fatalf("frame %d of SSRC %d: taken for a repeat: %v", number, f.SSRC, !want)
			}
		}
	}
}

func TestAClipThatStartsOverOnANewSSRCIsPlayed(t *testing.T) {
	const frames, step = 100, videoRate / 30
	for epoch, mostLost := range map[uint64]int{1: 15, 2: 0} {
		played := 0
		inCall(t, func(r *rig) {
			var index uint64
			// show plays the clip from its keyframe, and goes back to that when it is asked for one.
			show := func(epoch uint64, ssrc uint32) {
				for sent, at := 0, 0; sent < frames; sent, at = sent+1, at+1 {
					if len(takeRTCP[*rtcp.PictureLossIndication](r)) > 0 {
						at = 0
					}
					index, r.timestamp = index+1, r.timestamp+step
					r.receiver(r.protect(epoch, ssrc, index, true, vp8(uint16(index), fmt.Sprintf("%c%d.", "KD"[min(at, 1)], at))), workerOf(epoch))
				}
			}
			show(1, videoSSRC)
			route := routeOf(epoch)
			route.Ssrcs[audioSlots] += 2
			r.attachWith(epoch, route, false)
			show(epoch, videoSSRC+2)
		}, func(cfg *Config) { cfg.OnFrame = func(*Frame) { played++ } })
		if lost := 2*frames - played; lost > mostLost {
			t.Errorf("in epoch %d, %d frames were lost", epoch, lost)
		}
	}
}

// FuzzReceive gives the client any datagram, and any payload from a worker that has the keys.
func FuzzReceive(f *testing.F) {
	f.Add(vp8(1, "Ka."))
	f.Add([]byte{0x81, 201, 0, 1, 0, 0, 0, 1, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		inCall(t, func(r *rig) {
			r.cfg.OnFrame = func(*Frame) {}
			r.arrive(data, r.protect(1, videoSSRC, 1, true, data), r.protect(1, videoSSRC+1, 1, false, data))
			if control, err := r.toClient.EncryptRTCP(nil, data, nil); err == nil {
				r.arrive(control)
			}
			time.Sleep(reportInterval)
			if r.Err() != nil {
				r.t.Error(r.Err())
			}
		})
	})
}

type nullSocket struct{}

func (nullSocket) Send([][]byte, netip.AddrPort) {}
func (nullSocket) Close() error                  { return nil }

// keyedClient returns a client with keys and no connections.
func keyedClient(b *testing.B) *Client {
	b.Helper()
	c := must(New(Config{
		Gateways: []string{"http://g"}, Token: "t", OnFrame: func(*Frame) {},
		Listen: func(Receiver) (Socket, error) { return nullSocket{}, nil },
	}))
	b.Cleanup(c.Close)
	c.useTransport(c.newTransport(false))
	c.gate.mark = 1
	c.transport.receiver.expect(routeOf(1).Ssrcs)
	c.transport.finishHandshake(testKeys)
	return c
}

func BenchmarkReceive(b *testing.B) {
	c, worker := keyedClient(b), &rig{toClient: newContext(testKeys.WorkerKey, testKeys.WorkerSalt)}
	text, from := string(make([]byte, 1000)), workerOf(1)
	var batch [][]byte
	b.ReportAllocs()
	for index := uint64(0); b.Loop(); batch = batch[1:] {
		if len(batch) == 0 {
			b.StopTimer()
			for ; len(batch) < 256; index += 2 {
				batch = append(batch, worker.video(1, index, uint16(index/2), "K"+text), worker.video(1, index+1, uint16(index/2), text+"."))
			}
			b.StartTimer()
		}
		c.transport.receive(batch[0], from)
	}
	if s := c.Stats(); s.Rejected > 0 {
		b.Errorf("%+v", s)
	}
}
