package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func withVP9(cfg *client.Config, _ *token.Claims) { cfg.VP9 = true }

// cameraWithVP9 changes its codec when it is told to.
func (p *person) cameraWithVP9() *source {
	p.t.Helper()
	return p.publish(client.TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, Layers: simulcast(), OnCodec: func(signalpb.Codec) {}}, frameInterval)
}

// lastPicture returns the newest frame that somebody has played of a camera.
func (p *person) lastPicture(camera *source) (last stampedFrame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slot := range p.slots {
		if slot.last().Track == camera.ID() {
			last = slot.last()
		}
	}
	return last
}

func (p *person) playsIn(codec signalpb.Codec, camera *source, limit time.Duration) {
	p.t.Helper()
	p.call.awaitWithin(limit, func() error {
		if got := p.lastPicture(camera).Codec; got != codec {
			return fmt.Errorf("the camera is played in %v, want %v", got, codec)
		}
		return nil
	})
}

func TestVP9GivesWayToVP8WhileSomebodyLacksIt(t *testing.T) {
	c := startCall(t, 3)
	ada, bob := c.join("ada", withVP9), c.join("bob", withVP9)
	camera := ada.cameraWithVP9()
	bob.watch(0, camera, 2)
	bob.playsIn(signalpb.Codec_CODEC_VP9, camera, 10*time.Second)

	old := c.join("old")
	old.watch(0, camera, 1)
	bob.playsIn(signalpb.Codec_CODEC_VP8, camera, 10*time.Second)
	for _, fault := range []func(*cluster.Process) error{(*cluster.Process).Kill, (*cluster.Process).Drain} {
		bob.handOff(fault)
		old.plays(camera, 1)
	}

	old.must(old.Leave())
	bob.playsIn(signalpb.Codec_CODEC_VP9, camera, 30*time.Second)
	bob.plays(camera, 2)
}

func TestEncryptedVP9NeedsNoKeyframeAfterADrain(t *testing.T) {
	c := startCall(t, 3)
	ada, bob := c.join("ada", withVP9, withKeys(oldKey)), c.join("bob", withVP9, withKeys(oldKey))
	camera := ada.cameraWithVP9()
	bob.watch(0, camera, 2)
	bob.playsIn(signalpb.Codec_CODEC_VP9, camera, 10*time.Second)
	bob.playsFrames(camera, 2, 30)
	_, before := camera.counts()
	bob.handOff((*cluster.Process).Drain)
	bob.plays(camera, 2)
	if _, after := camera.counts(); after != before {
		t.Errorf("the drain cost %d keyframes", after-before)
	}
	bob.handOff((*cluster.Process).Kill)
	bob.plays(camera, 2)
	bob.playsIn(signalpb.Codec_CODEC_VP9, camera, time.Second)
}
