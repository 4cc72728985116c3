package forward

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAFrameIsPaddedToOneSizeWhereThatIsCheap(t *testing.T) {
	l := newTrack(&Room{}, &signalpb.Track{Codec: signalpb.Codec_CODEC_VP8, Layers: []*signalpb.Layer{{}}}).layers[0]
	for frame, c := range []struct{ sizes, want []int }{
		{[]int{1000, 1000, 1001, 1001}, []int{1001, 1001, 1001, 1001}},
		{[]int{980, 1000, 990}, []int{1000, 1000, 990}}, // A train may end short.
		{[]int{20, 1000, 1000}, []int{20, 1000, 1000}},
		{[]int{999}, []int{999}},
	} {
		first := l.next + 1
		for i, size := range c.sizes {
			l.keep(&Packet{Index: first + uint64(i), Timestamp: uint32(frame), Marker: i == len(c.sizes)-1, Payload: make([]byte, size)}, 0)
		}
		var got []int
		for i := first; i < l.next; i++ {
			got = append(got, len(l.at(i).Payload)+int(l.segmentPadding(l.at(i))))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("packets of %v bytes leave as %v, want %v", c.sizes, got, c.want)
		}
	}
}
