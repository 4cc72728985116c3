package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/lanternwork/lantern/internal/sframe"
)

// A still screen sends no further frame that could show the need.
func TestALateKeyAsksForAKeyframeUntilOneHasCome(t *testing.T) {
	old, next := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	for answered, want := range map[bool]int{true: 1, false: 2} {
		inCall(t, func(r *rig) {
			r.step(func(time.Duration) {
				r.encryption.keys.Store(must(sframe.NewKeys([][]byte{old})))
				r.encryption.failures = map[trackOfSession]*failure{}
			})
			var sender sframe.Sender
			slide := func(index uint64) {
				sealed := sender.Seal(nil, must(sframe.NewKeys([][]byte{next})), make([]byte, 20), true)
				r.arrive(r.protect(1, videoSSRC, index, true, append([]byte{0x10}, sealed...)))
			}
			slide(1)
			time.Sleep(300 * time.Millisecond)
			must(0, r.SetEncryptionKeys(next))
			if answered {
				slide(2)
			}
			time.Sleep(2 * time.Second)
			if got := len(takeRTCP[*rtcp.PictureLossIndication](r)); got != want {
				r.t.Errorf("%d keyframes were asked for, want %d", got, want)
			}
		})
	}
}
