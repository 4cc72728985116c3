package client

import (
	"bytes"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAClientLeavesARoomThatHasNotTakenItsEncryption(t *testing.T) {
	inRig(t, func(r *rig) {
		r.Publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		r.one()
		r.attach(1, false)
		if sent := r.one(); sent.GetGoodbye() == nil || !strings.Contains(r.Err().Error(), "upgrade finish") {
			r.t.Errorf("the client sent %v, and ends with %v", sent, r.Err())
		}
	}, func(cfg *Config) { cfg.EncryptionKeys = [][]byte{bytes.Repeat([]byte{1}, 32)} })
}
