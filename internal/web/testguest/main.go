// Testguest is the Go participant of the browser tests. It joins through the
// gateways in its arguments with $TOKEN, sends a picture and a tone, watches
// every camera, and answers each line of input with what it has seen, as JSON.
// $KEYS may have encryption keys, in hexadecimal and with spaces between them. With $SILENT it sends no tone.
// With several tokens in $CROWD, it only sends a camera for each.
package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Real encoder output, so that browsers decode it: a plain 64x36 VP8 keyframe,
// a frame that may follow it any number of times, and 20 ms of Opus at 400 Hz.
const (
	keyframe = "5003009d012a4000240000c708858588998488040201d807f00410422a5e6107ef9d" +
		"1000feec49dffffbb27fb64ff6c9ffbc67fffef903f7c81fbe40ffdf0a56278b00"
	interframe = "11020003106414600068e83fd00005b8241100fee0257ff2535fe36e5abffbbcdfb79bf6f37fbf20"
	tone       = "489ab2b3d1f2e969ddeb13fd9961812722fe9459b72b8f54ba336f9272113368c01458e857dab4a91e99dfb9f48d80"

	videoSlots = 4
	tick       = 20 * time.Millisecond
)

type guest struct {
	client *client.Client
	self   uint32
	names  map[uint32]string // Of participants.
	labels map[uint32]string // Of tracks.
	slot   int

	mu   sync.Mutex
	seen struct {
		Frames        map[string]int `json:"frames"`
		VideoIndex    uint64         `json:"videoIndex"`
		Comings       int            `json:"comings"`
		Goings        int            `json:"goings"`
		Undecryptable uint64         `json:"undecryptable"`
	}
}

func main() {
	if crowd := strings.Fields(os.Getenv("CROWD")); len(crowd) > 0 {
		for number, token := range crowd {
			go film(os.Args[1:], token, number)
		}
		_, err := io.Copy(io.Discard, os.Stdin) // It ends with its parent.
		check(err)
		return
	}
	g := &guest{names: map[uint32]string{}, labels: map[uint32]string{}}
	g.seen.Frames = map[string]int{}
	var keys [][]byte
	for text := range strings.FieldsSeq(os.Getenv("KEYS")) {
		key, err := hex.DecodeString(text)
		check(err)
		keys = append(keys, key)
	}
	var err error
	g.client, err = client.New(client.Config{
		Gateways: os.Args[1:], Token: os.Getenv("TOKEN"), VideoSlots: videoSlots, EncryptionKeys: keys,
		OnJoined: g.joined, OnEvent: g.event, OnFrame: g.frame, OnPacket: g.packet,
		OnClose: func(err error) { log.Fatal(err) },
	})
	check(err)
	check(g.client.Join(context.Background()))
	go g.send()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		g.mu.Lock()
		g.seen.Undecryptable = g.client.Stats().Undecryptable
		check(json.NewEncoder(os.Stdout).Encode(g.seen))
		g.mu.Unlock()
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (g *guest) send() {
	var wantKey atomic.Bool
	microphone, _ := g.client.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
	camera, _ := g.client.Publish(client.TrackConfig{
		Source:            signalpb.Source_SOURCE_CAMERA,
		Layers:            []client.Layer{{Width: 64, Height: 36, Bitrate: 50_000}},
		OnKeyframeRequest: func(int) { wantKey.Store(true) },
	})
	write := func(track *client.Track, frame string, at time.Duration) {
		data, err := hex.DecodeString(frame)
		check(err)
		check(track.Write(client.Sample{Data: data, Time: at, Level: 30}))
	}
	for start, at := time.Now(), time.Duration(0); ; at += tick {
		time.Sleep(at - time.Since(start))
		if os.Getenv("SILENT") == "" {
			write(microphone, tone, at)
		}
		switch {
		case at%(3*tick) != 0:
		case wantKey.Swap(false):
			write(camera, keyframe, at)
		default:
			write(camera, interframe, at)
		}
	}
}

func (g *guest) joined(self uint32, roster *signalpb.Roster) {
	g.self = self
	for _, p := range roster.Participants {
		g.names[p.Id] = p.Name
	}
	for _, track := range roster.Tracks {
		g.published(track)
	}
}

func (g *guest) event(event *signalpb.Event) {
	if track := event.GetPublished(); track != nil {
		g.published(track)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p := event.GetJoined(); p != nil {
		g.names[p.Id] = p.Name
		g.seen.Comings++
	} else if event.GetLeft() != nil {
		g.seen.Goings++
	}
}

func (g *guest) published(track *signalpb.Track) {
	switch {
	case track.Source == signalpb.Source_SOURCE_MICROPHONE:
		g.labels[track.Id] = g.names[track.Participant] + " microphone"
	case track.Participant != g.self && track.Codec == signalpb.Codec_CODEC_VP8:
		g.labels[track.Id] = g.names[track.Participant] + " camera"
		g.client.Subscribe(g.slot%videoSlots, track.Id, 0)
		g.slot++
	}
}

func (g *guest) frame(frame *client.Frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seen.Frames[g.labels[frame.Track]]++
}

func (g *guest) packet(packet *client.Packet) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if packet.Video {
		g.seen.VideoIndex = max(g.seen.VideoIndex, packet.Index)
	}
}
