package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestAGoClientAddsSlotsAndIsToldWhoIsLoudestAndWhyItFroze(t *testing.T) {
	c := startCall(t, 2)
	var loudest atomic.Uint32
	ada, bob := c.join("ada"), c.join("bob", func(cfg *client.Config, _ *token.Claims) { cfg.AudioSlots, cfg.OnLoudest = 1, loudest.Store })
	camera, microphone := ada.camera(), ada.microphone()
	if bob.Subscribe(4, camera.ID(), 0).Wait(c.context()) == nil {
		t.Error("a slot that was never added takes a subscription")
	}
	bob.must(bob.GrowSlots(5, 2))
	bob.must(bob.GrowSlots(64, 0))
	bob.must(bob.SubscribeAudio(1, microphone.ID()))
	bob.watch(63, camera, 0)
	bob.plays(camera, 0)

	camera.mu.Lock() // This holds its frames up.
	time.Sleep(2 * time.Second)
	camera.mu.Unlock()
	c.await(func() error {
		s, err := bob.Summary(c.context())
		// If the machine stands still meanwhile, the worker rightly blames itself.
		explained := func(f *signalpb.Freeze) bool { return f.LengthMs > 1000 && (f.Sender == "ada" || f.Cause == "server") }
		if err == nil && (!slices.ContainsFunc(s.GetFreezes().GetLongest(), explained) || loudest.Load() != microphone.ID()) {
			return fmt.Errorf("the loudest track is %d, and the summary is %v", loudest.Load(), s)
		}
		return err
	})
	bob.handOff((*cluster.Process).Kill)
	bob.plays(camera, 0)
	bob.plays(microphone, 0)
}
