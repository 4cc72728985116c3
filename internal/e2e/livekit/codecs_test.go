//go:build faults

package livekit

import (
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// A camera of ours is sent in VP9 to the clients that decode it, and in VP8 while one that may not is in the room.
func TestACameraChangesItsCodecUnderLiveKitsViewers(t *testing.T) {
	each(t, []sdk{chromium, firefox, node, {"chromium", 2}, {"node", 2}}, func(t *testing.T, kind sdk) {
		s := newStudio(t, cluster.Config{Gateways: 1, Workers: 2})
		eve := s.enter("eve", token.Grants{Publish: true})
		sends := eve.playInBestCodec()
		ada := s.invite(kind, "ada")
		isShownIn := func(codec signalpb.Codec, viewers ...*guest) {
			t.Helper()
			s.await("the camera to be sent in "+codec.String(), func() bool { return sends() == codec })
			from := time.Now()
			for _, viewer := range viewers {
				viewer.sees(from, 3*settled, "picture eve")
			}
			if now := sends(); now != codec {
				t.Fatalf("the camera has changed from %v to %v while the room stayed as it was", codec, now)
			}
		}
		isShownIn(signalpb.Codec_CODEC_VP9, ada)

		s.handOff((*cluster.Process).Kill)
		s.flows(ada)
		isShownIn(signalpb.Codec_CODEC_VP9, ada)

		isShownIn(signalpb.Codec_CODEC_VP8, ada, s.invite(golang, "bob"))
	})
}

// playInBestCodec sends the film as a camera, in the codec that the room asks for. It returns a function that says which that is.
func (h *host) playInBestCodec() func() signalpb.Codec {
	f, err := makeFilm()
	h.check(err)
	var mu sync.Mutex
	codec, next := signalpb.Codec_CODEC_VP8, 0
	locked := func(do func()) {
		mu.Lock()
		defer mu.Unlock()
		do()
	}
	track, published := h.Publish(client.TrackConfig{
		Source:            camera,
		OnKeyframeRequest: func(int) { locked(func() { next = 0 }) },
		OnCodec:           func(asked signalpb.Codec) { locked(func() { codec, next = asked, 0 }) },
	})
	h.does(published)
	go h.pace(time.Second/30, func(at time.Duration) {
		sample := client.Sample{Time: at}
		locked(func() {
			frames := f.Pictures
			sample.VP9 = codec == signalpb.Codec_CODEC_VP9
			if sample.VP9 {
				frames = f.vp9
			}
			sample.Data = frames[next%len(frames)]
			next++
		})
		_ = track.Write(sample) // What is not sent is seen not to arrive.
	})
	return func() (now signalpb.Codec) {
		locked(func() { now = codec })
		return now
	}
}
