package e2e

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

var oldKey, newKey = bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)

func withKeys(keys ...[]byte) option {
	return func(cfg *client.Config, _ *token.Claims) { cfg.EncryptionKeys = keys }
}

func TestAnEncryptedCallHoldsThroughAKillAChangeOfKeyAndADrain(t *testing.T) {
	c := startCall(t, 3)
	ada := c.join("ada", withKeys(oldKey))
	bob := c.join("bob", withKeys(oldKey, newKey), func(cfg *client.Config, _ *token.Claims) {
		cfg.OnPacket = func(p *client.Packet) {
			// A stamp has the small numbers of a track and a layer.
			if p.First && bytes.Contains(p.Payload, []byte{0, 0, 0, byte(p.Track), 0, 0, 0}) {
				t.Errorf("the worker could read %x", p.Payload)
			}
		}
	})
	camera, microphone := ada.camera(simulcast()...), ada.microphone()
	for layer, fault := range []func(*cluster.Process) error{(*cluster.Process).Kill, (*cluster.Process).Drain} {
		bob.watch(0, camera, layer)
		bob.handOff(fault)
		c.check(ada.SetEncryptionKeys(newKey, oldKey))
		bob.plays(camera, layer)
		bob.plays(microphone, 0)
	}
	c.join("newcomer", withKeys(newKey)).watch(0, camera, 0)
	if dropped := bob.Stats().Undecryptable; dropped > 0 {
		t.Errorf("bob could not decrypt %d frames", dropped)
	}
}

func TestNothingIsPlayedWithoutItsKeyOrInTheClear(t *testing.T) {
	c := startCall(t, 1)
	told := make(chan error, 16)
	ada, keyless := c.join("ada", withKeys(oldKey)), c.join("keyless")
	wrong := c.join("wrong", withKeys(newKey), func(cfg *client.Config, _ *token.Claims) {
		cfg.OnDecryption = func(_ uint32, err error) { told <- err }
	})
	camera, microphone, open := ada.camera(), ada.microphone(), keyless.microphone()
	wrong.must(wrong.Subscribe(0, camera.ID(), 0))
	for range 3 {
		if err := receive(t, told); !errors.Is(err, client.ErrUndecryptable) {
			t.Fatalf("somebody with a wrong key was told %v", err)
		}
	}
	if refusal, ok := errors.AsType[*client.Error](keyless.Subscribe(0, camera.ID(), 0).Wait(c.context())); !ok || refusal.Code != signalpb.Error_CODE_INVALID {
		t.Errorf("a subscription without keys got %v", refusal)
	}
	if keyless.SetEncryptionKeys(oldKey) == nil || ada.SetEncryptionKeys() == nil {
		t.Error("encryption was turned on or off in a call")
	}

	c.check(wrong.SetEncryptionKeys(oldKey))
	wrong.plays(camera, 0)
	wrong.plays(microphone, 0)
	c.check(errors.Join(receive(t, told), receive(t, told)))
	// Any ciphertext that was played has failed the test as corrupt.
	for _, p := range []*person{ada, wrong} {
		clearSound := view{open.ID(), 0, p.Session().Epoch}
		p.mu.Lock()
		if p.played[clearSound] > 0 {
			t.Errorf("%s played sound that came in the clear", p.name)
		}
		p.mu.Unlock()
	}
}
