package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This participant watches the newest video in the room, and sends ten seconds of silence.
func Example() {
	if err := attend(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func attend(ctx context.Context) error {
	var c *client.Client
	watch := func(track *signalpb.Track) {
		if track.GetCodec() == signalpb.Codec_CODEC_VP8 {
			c.Subscribe(0, track.Id, len(track.Layers)-1)
		}
	}
	c, err := client.New(client.Config{
		Gateways:   []string{"https://meet-1.example.com", "https://meet-2.example.com"},
		Token:      os.Getenv("TOKEN"),
		VideoSlots: 1,
		OnJoined: func(_ uint32, roster *signalpb.Roster) {
			for _, track := range roster.Tracks {
				watch(track)
			}
		},
		OnEvent: func(e *signalpb.Event) { watch(e.GetPublished()) },
		OnFrame: func(f *client.Frame) { fmt.Printf("track %d: %d bytes\n", f.Track, len(f.Data)) },
	})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Join(ctx); err != nil {
		return err
	}

	microphone, published := c.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
	if err := published.Wait(ctx); err != nil {
		return err
	}
	silence := []byte{0xf8, 0xff, 0xfe}
	for start, at := time.Now(), time.Duration(0); at < 10*time.Second; at += 20 * time.Millisecond {
		time.Sleep(at - time.Since(start))
		if err := microphone.Write(client.Sample{Data: silence, Time: at, Level: 127}); err != nil {
			return err
		}
	}
	return c.Leave().Wait(ctx)
}
