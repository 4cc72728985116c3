// Goclient is the tests' client on server-sdk-go. Its arguments are a film, the URL, a token, and the number of peer connections.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/livekit/protocol/livekit"
	"github.com/livekit/protocol/logger"
	lk "github.com/livekit/server-sdk-go/v2"
	"github.com/pion/rtcp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"
)

func say(words ...any) { fmt.Println(append([]any{"@", time.Now().UnixMilli()}, words...)...) }

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	logger.InitFromConfig(&logger.Config{Level: "warn"}, "goclient")
	lk.SetLogger(logger.GetLogger())
	var film struct{ Pictures, Sounds [][]byte }
	text, err := os.ReadFile(os.Args[1])
	check(err)
	check(json.Unmarshal(text, &film))
	room := join(os.Args[2], os.Args[3], os.Args[4] == "1")
	me := room.LocalParticipant
	publishCamera := func() {
		publish(me, webrtc.MimeTypeVP8, livekit.TrackSource_CAMERA, film.Pictures, time.Second/30)
	}
	if me.Permissions().GetCanPublish() {
		publish(me, webrtc.MimeTypeOpus, livekit.TrackSource_MICROPHONE, film.Sounds, 20*time.Millisecond)
		publishCamera()
	}
	say("joined")

	lines := bufio.NewScanner(os.Stdin)
	for lines.Buffer(nil, 4<<20); lines.Scan(); {
		var err error
		name, word, _ := strings.Cut(lines.Text(), " ")
		switch name {
		case "send":
			err = me.PublishDataPacket(lk.UserData([]byte(word)), lk.WithDataPublishTopic("note"), lk.WithDataPublishReliable(true))
		case "toss":
			err = me.PublishDataPacket(lk.UserData([]byte(word)), lk.WithDataPublishTopic("cursor"), lk.WithDataPublishReliable(false))
		case "chat":
			size, _ := strconv.Atoi(word)
			me.SendText(strings.Repeat("x", size), lk.StreamTextOptions{Topic: "chat"})
		case "greet":
			var answer *string
			if answer, err = me.PerformRpc(lk.PerformRpcParams{DestinationIdentity: word, Method: "greet"}); err == nil {
				say("answer", *answer)
			}
		case "attribute":
			me.SetAttributes(map[string]string{"mood": word})
		case "metadata":
			me.SetMetadata(word)
		case "microphone":
			me.GetTrackPublication(livekit.TrackSource_MICROPHONE).(*lk.LocalTrackPublication).SetMuted(word == "off")
		case "camera":
			if word == "on" {
				publishCamera()
			} else {
				err = me.UnpublishTrack(me.GetTrackPublication(livekit.TrackSource_CAMERA).SID())
			}
		case "watch":
			for _, other := range room.GetRemoteParticipants() {
				err = other.GetTrackPublication(livekit.TrackSource_CAMERA).(*lk.RemoteTrackPublication).SetSubscribed(word == "on")
			}
		case "resume":
			room.Simulate(lk.SimulateSignalReconnect)
		case "losses":
			say("lost", missing.Load())
		case "leave":
			room.Disconnect()
		}
		if err != nil {
			say("failed", name, err)
		}
	}
}

func join(url, token string, oneConnection bool) (room *lk.Room) {
	room = lk.NewRoom(&lk.RoomCallback{
		OnReconnecting:            func() { say("reconnecting") },
		OnReconnected:             func() { say("reconnected") },
		OnDisconnected:            func() { say("disconnected", int(room.DisconnectReason())) },
		OnParticipantDisconnected: func(p *lk.RemoteParticipant) { say("left", p.Identity()) },
		OnRoomMetadataChanged:     func(metadata string) { say("room-metadata", metadata) },
		OnActiveSpeakersChanged: func(all []lk.Participant) {
			for _, p := range all {
				say("speaking", p.Identity())
			}
		},
		ParticipantCallback: lk.ParticipantCallback{
			OnTrackSubscribed: func(track *webrtc.TrackRemote, publication *lk.RemoteTrackPublication, from *lk.RemoteParticipant) {
				say("subscribed", from.Identity(), track.Kind())
				go play(track, publication.Receiver(), from)
			},
			OnTrackUnsubscribed: func(track *webrtc.TrackRemote, _ *lk.RemoteTrackPublication, from *lk.RemoteParticipant) {
				say("unsubscribed", from.Identity(), track.Kind())
			},
			OnTrackMuted:        func(track lk.TrackPublication, of lk.Participant) { say("muted", of.Identity(), track.Kind()) },
			OnAttributesChanged: func(changed map[string]string, of lk.Participant) { say("attribute", of.Identity(), changed["mood"]) },
			OnMetadataChanged:   func(_ string, of lk.Participant) { say("metadata", of.Identity(), of.Metadata()) },
			OnDataPacket: func(packet lk.DataPacket, about lk.DataReceiveParams) {
				if user, ok := packet.(*lk.UserDataPacket); ok {
					say("data", about.SenderIdentity, user.Topic, string(user.Payload))
				}
			},
		},
	})
	check(room.RegisterRpcMethod("greet", func(call lk.RpcInvocationData) (string, error) { return "hello " + call.CallerIdentity, nil }))
	check(room.RegisterTextStreamHandler("chat", func(text *lk.TextStreamReader, from string) { say("chat", from, len(text.ReadAll())) }))
	var options []lk.ConnectOption
	if oneConnection {
		options = append(options, lk.WithSinglePeerConnection())
	}
	check(room.JoinWithToken(url, token, options...))
	return room
}

// publish plays frames in a loop, which starts again when a keyframe is asked for.
func publish(me *lk.LocalParticipant, codec string, source livekit.TrackSource, frames [][]byte, interval time.Duration) {
	var next atomic.Int64
	track, err := lk.NewLocalTrack(webrtc.RTPCodecCapability{MimeType: codec}, lk.WithRTCPHandler(func(packet rtcp.Packet) {
		if _, asked := packet.(*rtcp.PictureLossIndication); asked {
			next.Store(0)
		}
	}))
	check(err)
	_, err = me.PublishTrack(track, &lk.TrackPublicationOptions{Source: source, VideoWidth: 320, VideoHeight: 180})
	check(err)
	go func() {
		for due := time.Now(); ; due = due.Add(interval) {
			time.Sleep(time.Until(due))
			frame := frames[int(next.Add(1)-1)%len(frames)]
			_ = track.WriteSample(media.Sample{Data: frame, Duration: interval}, nil) // It fails while the client reconnects.
		}
	}()
}

// missing counts the sequence numbers that have been skipped.
var missing atomic.Int64

// play reports each packet of sound, and each picture that a decoder could show. It asks for keyframes as one would.
func play(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver, from *lk.RemoteParticipant) {
	var last, highest uint16
	var asked time.Time
	for intact := false; ; {
		packet, _, err := track.ReadRTP()
		if err != nil {
			return
		}
		if step := int16(packet.SequenceNumber - highest); highest == 0 {
			highest = packet.SequenceNumber
		} else if step > 0 {
			highest = packet.SequenceNumber
			missing.Add(int64(step - 1))
		}
		if track.Kind() == webrtc.RTPCodecTypeAudio {
			say("sound", from.Identity())
			continue
		}
		if intact && last-packet.SequenceNumber < 1000 {
			continue // It has been sent again, as a probe.
		}
		var vp8 codecs.VP8Packet
		payload, _ := vp8.Unmarshal(packet.Payload) // Padding has none.
		keyframe := len(payload) > 0 && vp8.S == 1 && vp8.PID == 0 && payload[0]&1 == 0
		intact, last = keyframe || intact && packet.SequenceNumber == last+1, packet.SequenceNumber
		if intact && packet.Marker {
			say("picture", from.Identity())
		} else if !intact && time.Since(asked) > 300*time.Millisecond {
			asked = time.Now()
			// The SDK's WritePLI does nothing with one peer connection.
			_, _ = receiver.Transport().WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: uint32(track.SSRC())}})
		}
	}
}
