package media_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// scalableCamera sends VP9 in three spatial layers, of two packets each, and has a viewer for each.
type scalableCamera struct {
	*feed
	viewers []*guest
	// full has every picture's layers depend on each other, as in L3T3. In L3T3_KEY only a keyframe's do.
	full bool
	// apart has no layer depend on another, as in S3T1.
	apart bool
	// active is how many layers it sends.
	active  int
	picture uint16
	// late has the datagrams that others are to overtake.
	late [][]byte
}

func newScalableCamera(t testing.TB, full bool) *scalableCamera {
	const payloadType = 98
	s := newStudio(t)
	join := func() *guest {
		return s.join(0, func(t *signalpb.Transport) { t.Vp9PayloadType, t.Vp9RtxPayloadType = payloadType, payloadType+1 })
	}
	c := &scalableCamera{feed: &feed{guest: join(), id: 1, ssrc: 2, payloadType: payloadType}, full: full, active: 3}
	c.keyframeRequests = 1
	s.tracks = append(s.tracks, &signalpb.Track{
		Id: 1, Participant: 1, Codec: signalpb.Codec_CODEC_VP8, BetterCodecs: []signalpb.Codec{signalpb.Codec_CODEC_VP9}, Mid: "0",
		Scalable: true, Layers: []*signalpb.Layer{{Ssrc: 2, RtxSsrc: 3}, {}, {}},
	})
	s.room.Publish(s.tracks[0])
	for layer := range uint32(3) {
		c.viewers = append(c.viewers, join())
		c.viewers[layer].watch(0, &feed{id: 1, layer: layer})
	}
	return c
}

// film sends pictures, of whose packets overtaken picks some to come after the next picture.
func (c *scalableCamera) film(pictures int, overtaken func() bool) {
	for range pictures {
		key, earlier := c.keyframeRequests > 0, c.late
		c.keyframeRequests, c.late, c.picture = 0, nil, c.picture+1
		for i := range 2 * c.active {
			header := rtp.Header{Timestamp: c.ticks(90), Marker: i == 2*c.active-1}
			if datagram := c.next(header, c.payload(i/2, i%2 == 0, key)); !key && overtaken() {
				c.late = append(c.late, datagram)
			} else {
				c.send(datagram)
			}
		}
		c.wait(30 * ms)
		c.send(earlier...)
	}
}

func never() bool { return false }

// payload ends in the picture's own number.
func (c *scalableCamera) payload(spatial int, begins, key bool) []byte {
	const always, predicted, beginning, end, unreferenced = 0xb0, 0x40, 0x08, 0x04, 0x01
	flags, indices, layered := byte(always|end), byte(spatial<<1), (key || c.full) && !c.apart
	if begins {
		flags = always | beginning
	}
	if !layered || spatial == c.active-1 {
		flags |= unreferenced
	}
	if layered && spatial > 0 {
		indices++
	}
	payload := []byte{flags, 0x80 | byte(c.picture>>8), byte(c.picture), indices}
	if !key {
		payload = append(payload, 1<<1)
		payload[0] |= predicted
	}
	return binary.BigEndian.AppendUint16(payload, c.picture)
}

// shown returns the spatial layer of each picture that a viewer has had, by its number. It fails for one that a decoder could not take.
func (c *scalableCamera) shown(viewer *guest) map[uint16]int {
	c.Helper()
	shown, layers, last, lastID := map[uint16]int{}, "", uint16(0), uint16(0)
	packets := viewer.from(c.feed)
	for i, p := range packets {
		var vp9 codecs.VP9Packet
		number := binary.BigEndian.Uint16(must(vp9.Unmarshal(p.Payload)))
		if layers != "" && p.Timestamp != packets[i-1].Timestamp {
			c.Fatalf("picture %d has two timestamps, or no marker", number)
		}
		layers += fmt.Sprint(vp9.SID)
		if !p.Marker {
			continue
		}
		want := "001122"[:2*vp9.SID+2]
		if vp9.P && !c.full {
			want = want[2*vp9.SID:]
		}
		follows := number == last+1 && vp9.PictureID == lastID+1 && shown[last] == int(vp9.SID)
		if layers != want || vp9.P && !follows {
			c.Fatalf("picture %d has the layers %s and the id %d, after picture %d with the id %d", number, layers, vp9.PictureID, last, lastID)
		}
		shown[number], layers, last, lastID = int(vp9.SID), "", number, vp9.PictureID
	}
	return shown
}

func TestEachViewerOfAScalableStreamGetsHerOwnLayerThroughLossADrainAndACrash(t *testing.T) {
	linktest.EachSeed(t, 10, func(t *testing.T, seed uint64) {
		c, random := newScalableCamera(t, seed%2 == 0), rand.New(rand.NewPCG(seed, 0))
		sometimes := func() bool { return random.IntN(8) == 0 }
		c.film(10, never)
		for _, handOff := range []func(){c.drain, func() { c.crash(100 * ms) }} {
			c.film(40, sometimes)
			c.film(1, never)
			handOff()
			c.film(3, never)
		}
		c.film(10, never)
		for layer, viewer := range c.viewers {
			shown := c.shown(viewer)
			if layers := slices.Compact(slices.Collect(maps.Values(shown))); len(shown) < int(c.picture)-2 || !slices.Equal(layers, []int{layer}) {
				t.Errorf("the viewer of layer %d has had %d pictures of %d, in the layers %v", layer, len(shown), c.picture, layers)
			}
			viewer.checkOrder()
		}
	})
}

func TestAViewerOfAScalableStreamChangesLayersAndFollowsItsTopOne(t *testing.T) {
	c := newScalableCamera(t, false)
	viewer := c.viewers[0]
	for _, step := range []struct{ want, active, shown int }{{0, 3, 0}, {2, 3, 2}, {2, 2, 1}, {2, 3, 2}, {1, 3, 1}} {
		viewer.watch(0, &feed{id: 1, layer: uint32(step.want)})
		if step.active > c.active { // An encoder adds a layer with a keyframe.
			c.keyframeRequests = 1
		}
		c.active = step.active
		c.film(int(2*time.Second/(30*ms)), never)
		c.film(30, never)
		shown := c.shown(viewer)
		for picture := c.picture - 30; picture <= c.picture; picture++ {
			if layer, came := shown[picture]; !came || layer != step.shown {
				t.Fatalf("at %+v, picture %d is in layer %d (%v)", step, picture, layer, came)
			}
		}
	}
}

// A WHIP encoder announces no sizes.
func TestATrackOfOneSizeCarriesOnlyTheLargestOfSeveralStreams(t *testing.T) {
	c := newScalableCamera(t, false)
	c.tracks[0].Scalable, c.tracks[0].Layers = false, c.tracks[0].Layers[:1]
	c.crash(100 * ms)
	viewer := c.viewers[0]
	for _, step := range []struct {
		active int
		apart  bool
	}{{2, true}, {3, true}, {2, true}, {1, true}, {3, true}, {3, false}} {
		if step.active > c.active || step.apart != c.apart {
			c.keyframeRequests = 1
		}
		c.active, c.apart, c.full = step.active, step.apart, !step.apart
		c.film(40, never)
		c.drain()
		c.film(10, never)
		for _, stream := range viewer.got {
			clear(stream.packets)
		}
		c.film(10, never)
		var layers []uint8
		for _, p := range viewer.from(c.feed) {
			layers = append(layers, p.Payload[3]>>1)
		}
		top := uint8(c.active - 1)
		want := map[bool][]uint8{true: {top, top}, false: {0, 0, 1, 1, 2, 2}}[c.apart]
		if !slices.Equal(layers, slices.Repeat(want, 10)) {
			t.Fatalf("at %+v she has the layers %v", step, layers)
		}
	}
}
