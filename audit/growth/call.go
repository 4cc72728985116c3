//go:build linux

package growth

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// silenceLimit is P6's, for a crash. The plays hold media to the tighter limits, since only they can tell when the machine stalled.
const silenceLimit = 2 * time.Second

// ear is what a call's listener has got.
type ear struct {
	mu     sync.Mutex
	topics []string
	heard  time.Time
}

func (e *ear) frame(*client.Frame) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.heard = time.Now()
}

func (e *ear) event(event *signalpb.Event) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if m := event.GetMessage(); m != nil {
		e.topics = append(e.topics, m.Topic)
	}
}

func (e *ear) read() (topics []string, silence time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.topics, time.Since(e.heard)
}

// holdCall has one person talk and count in messages throughout, and another listen.
func (u *users) holdCall(ctx context.Context, name string, struck func(worker string) bool) {
	e := new(ear)
	talker, talkerErr := u.join(ctx, token.Claims{Room: name, Identity: "talker"}, client.Config{Gateways: u.gateways})
	listener, err := u.join(ctx, token.Claims{Room: name, Identity: "listener"}, client.Config{Gateways: u.gateways[1:], OnFrame: e.frame, OnEvent: e.event})
	if err = errors.Join(err, talkerErr); !u.check(err == nil, "people get in", "%s: %v", name, err) {
		return
	}
	defer talker.Close()
	defer listener.Close()
	go talk(talker)
	u.check(crowd.Await(ctx, timeout, func() bool { _, silence := e.read(); return silence < silenceLimit }), "sound starts", "%s", name)

	var acknowledged []string
	home, spared := listener.Session().Worker, true
	for i := 0; u.rest(200 * time.Millisecond); i++ {
		if topic := strconv.Itoa(i); talker.SendMessage(0, topic, nil).Wait(ctx) == nil {
			acknowledged = append(acknowledged, topic)
		}
		_, silence := e.read()
		spared = spared && !struck(home) && listener.Session().Worker == home
		if spared {
			u.check(silence < silenceLimit, "sound goes on at healthy workers", "%s: silent for %v", name, silence)
		}
	}
	crowd.Await(ctx, timeout, func() bool { got, _ := e.read(); return len(got) >= len(acknowledged) })
	got, silence := e.read()
	u.check(len(got) > 0 && slices.Equal(got, acknowledged), "a feed has what was acknowledged", "%s: %v of %v", name, got, acknowledged)
	err = errors.Join(talker.Err(), listener.Err())
	u.check(err == nil && silence < silenceLimit, "calls are kept", "%s: silent for %v: %v", name, silence, err)
}

func talk(c *client.Client) {
	const frame = 20 * time.Millisecond
	microphone, _ := c.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
	for start, ticks := time.Now(), time.Tick(frame); c.Err() == nil; <-ticks {
		_ = microphone.Write(client.Sample{Data: []byte("xspeech"), Time: time.Since(start).Round(frame), Level: 20}) // The listener notices a failure.
	}
}
