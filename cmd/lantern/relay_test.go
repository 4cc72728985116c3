package main

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestTheRelaysSecretIsFollowedWithNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const first, second = "the first of two secrets", "the second of two secrets"
		file := filepath.Join(t.TempDir(), "relay.secret")
		write := func(text string) {
			if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		write(first)
		key, err := readRelayKey(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, text := range []string{second, "cut short"} {
			write(text)
			if tunnel.NewKey([]byte(second)).Open(key.Seal(&clusterpb.Announcement{})) == nil {
				t.Errorf("with %q in the file, a worker does not seal with the second secret", text)
			}
		}
		if key.Open(tunnel.NewKey([]byte(first)).Seal(&clusterpb.Announcement{})) == nil {
			t.Error("a relay that shares the file refuses the workers that the change has yet to reach")
		}
	})
}
