package codec

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/pion/rtp/codecs"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const vp8, h264, vp9, av1 = signalpb.Codec_CODEC_VP8, signalpb.Codec_CODEC_H264, signalpb.Codec_CODEC_VP9, signalpb.Codec_CODEC_AV1

var payloads = []struct {
	name    string
	codec   signalpb.Codec
	payload []byte
	want    Info
}{
	{"a bare keyframe", vp8, []byte{0x10, 0x00}, Info{Start: true, Key: true}},
	{"a bare interframe", vp8, []byte{0x10, 0x01}, Info{Start: true}},
	{"the middle of a frame", vp8, []byte{0x00, 0x00}, Info{}},
	{"a later partition", vp8, []byte{0x11, 0x00}, Info{}},
	{"a 7-bit picture id", vp8, []byte{0x90, 0x80, 0x11, 0x00}, Info{Start: true, Key: true}},
	{"a key index alone", vp8, []byte{0x90, 0x10, 0xe1, 0x00}, Info{Start: true, Key: true}},
	{"every field", vp8, []byte{0x90, 0xf0, 0xff, 0xfe, 0x07, 0xa0, 0x01}, Info{Start: true, Picture: 0x7ffe, Base: 7, Temporal: 2, Sync: true, pictureAt: 2, baseAt: 4, temporalAt: 5, temporalShift: 6}},
	{"a descriptor and no frame", vp8, []byte{0x90, 0xe0, 0x80, 0x01, 0x07, 0x00}, Info{}},
	{"nothing", vp8, nil, Info{}},
	{"an SPS", h264, []byte{0x67, 0x42}, Info{Units: SPS}},
	{"an SPS after an SEI", h264, []byte{0x78, 0, 2, 0x06, 0x00, 0, 2, 0x67, 0x42}, Info{Units: SPS}},
	{"a PPS alone", h264, []byte{0x78, 0, 2, 0x68, 0x67}, Info{Units: PPS}},
	{"the start of an IDR picture", h264, []byte{0x7c, 0x85, 0x88}, Info{Units: Slice | IDR}},
	{"a later fragment of it", h264, []byte{0x7c, 0x05, 0x88}, Info{Units: Slice}},
	{"a later slice of it", h264, []byte{0x65, 0x40}, Info{Units: Slice}},
	{"a length past the end", h264, []byte{0x78, 0xff, 0xff, 0x06, 0x67}, Info{}},
	{"a bare keyframe of VP9", vp9, []byte{0x0c, 0x82}, Info{Start: true, Key: true}},
	{"flexible mode", vp9, []byte{0xfc, 0x81, 0x02, 0x50, 0x02, 0x86}, Info{Start: true, Picture: 0x102, Temporal: 2, Sync: true, End: true, Supports: true, pictureAt: 1, temporalAt: 3, temporalShift: 5}},
	{"a TL0PICIDX", vp9, []byte{0xa8, 0x81, 0x02, 0x00, 0x09, 0x82}, Info{Start: true, Supports: true, Key: true, Picture: 0x102, Base: 9, pictureAt: 1, temporalAt: 3, baseAt: 4, temporalShift: 5}},
	{"a keyframe's second spatial layer", vp9, []byte{0x38, 0x03, 0x86}, Info{Spatial: 1, Supports: true, temporalAt: 1, temporalShift: 5}},
	{"a descriptor of VP9 and no frame", vp9, []byte{0xa8, 0x81, 0x02, 0x00, 0x09}, Info{}},
	{"a new sequence of AV1", av1, []byte{0x28, 0x0b}, Info{Start: true, Key: true}},
	{"any other AV1", av1, []byte{0x10, 0x30}, Info{}},
	{"audio", signalpb.Codec_CODEC_OPUS, []byte{0x10, 0x00}, Info{}},
}

func TestInspect(t *testing.T) {
	for _, c := range payloads {
		if got := Inspect(c.codec, c.payload); got != c.want {
			t.Errorf("%s: got %+v, want %+v", c.name, got, c.want)
		}
	}
}

// Each new parameter set is compared with all that are kept, so both counts must be small.
func TestOnlyAFewParameterSetsAreKeptOrLookedAt(t *testing.T) {
	packet := func(pictures int, id func(int) byte) []byte {
		payload := []byte{0x78, 0, 2, 0x67, 0x42}
		for i := range pictures {
			payload = append(payload, 0, 2, 0x68, id(i))
		}
		return payload
	}
	distinct, same := func(i int) byte { return byte(i) }, func(int) byte { return 0 }
	for name, c := range map[string]struct {
		payloads [][]byte
		kept     bool
	}{
		"as many as may be":      {[][]byte{packet(31, distinct), packet(31, distinct)}, true},
		"too many in one packet": {[][]byte{packet(250, same)}, false},
		"too many in all":        {[][]byte{packet(31, distinct), {0x68, 0xff}}, false},
		"and then a few again":   {[][]byte{packet(250, distinct), packet(2, distinct)}, true},
	} {
		var sets ParameterSets
		for _, payload := range c.payloads {
			sets.Observe(payload, Inspect(h264, payload).Units)
		}
		if got := sets.Payload(); c.kept && !bytes.Equal(got, c.payloads[len(c.payloads)-1]) || !c.kept && got != nil {
			t.Errorf("%s: %x is kept", name, got)
		}
	}
}

func TestOpusDuration(t *testing.T) {
	for payload, want := range map[string]int64{
		"\xf8": 20_000, "\x80": 2_500, "\x18": 60_000, "\x60": 10_000, "\x79": 40_000, "\xfb\x03": 60_000, "\x1b\x3f": 120_000,
	} {
		if got := OpusDuration([]byte(payload)); got.Microseconds() != want {
			t.Errorf("%x lasts %v, want %d µs", payload, got, want)
		}
	}
}

// VP8 reads as pion reads it, and renumbering changes the counters and nothing else.
func FuzzInspect(f *testing.F) {
	for _, c := range payloads {
		f.Add(c.payload, uint16(3), uint8(250))
	}
	f.Fuzz(func(t *testing.T, payload []byte, picture uint16, base uint8) {
		var sets ParameterSets
		sets.Observe(payload, Inspect(h264, payload).Units)
		if len(sets.Payload()) > maxParameterSets || OpusDuration(payload) > MaxOpusDuration {
			t.Fatalf("%d bytes of parameter sets, and %v of audio", len(sets.Payload()), OpusDuration(payload))
		}
		info, changed := Inspect(vp8, payload), bytes.Clone(payload)
		info.Renumber(changed, picture, base)

		var before, after codecs.VP8Packet
		if frame, err := before.Unmarshal(payload); err != nil || len(frame) == 0 {
			if info != (Info{}) {
				t.Fatalf("a malformed payload reads as %+v", info)
			}
			return
		}
		start := before.S == 1 && before.PID == 0
		if info.Start != start || info.Key != (start && before.Payload[0]&1 == 0) || info.Temporal != before.TID ||
			info.Sync != (before.Y == 1) || info.Base != before.TL0PICIDX || info.Numbered() && info.Picture != before.PictureID {
			t.Fatalf("got %+v, and pion %+v", info, before)
		}
		if _, err := after.Unmarshal(changed); err != nil || !bytes.Equal(after.Payload, before.Payload) ||
			info.Numbered() && after.PictureID != (before.PictureID+picture)&PictureMask || before.L == 1 && after.TL0PICIDX != before.TL0PICIDX+base {
			t.Fatalf("%+v is renumbered to %+v", before, after)
		}
		Inspect(vp8, changed).Renumber(changed, -picture, -base)
		if !bytes.Equal(changed, payload) {
			t.Fatalf("renumbering back gives %x", changed)
		}
	})
}

// VP9 reads as pion reads it, and renumbering changes the counters and nothing else.
func FuzzInspectVP9(f *testing.F) {
	for _, c := range payloads {
		f.Add(c.payload, uint16(3), uint8(250))
	}
	f.Add([]byte{0xcc, 0x05, 0x86}, uint16(0x7fff), uint8(0))
	f.Fuzz(func(t *testing.T, sent []byte, picture uint16, base uint8) {
		payload := FormatOf(vp9).Normalize(nil, sent)
		info, changed := Inspect(vp9, payload), bytes.Clone(payload)
		info.Renumber(changed, picture, base)

		var before, after codecs.VP9Packet
		if frame, err := before.Unmarshal(sent); err != nil || len(frame) == 0 {
			return
		}
		start := before.B && before.SID == 0
		got := [...]any{info.Start, info.Key, info.Temporal, info.Sync, info.Base, info.Numbered(), info.Picture}
		want := [...]any{start, start && !before.P, min(before.TID, MaxTemporal), before.U, before.TL0PICIDX, before.I, before.PictureID}
		if got != want {
			t.Fatalf("got %+v, and pion %+v", info, before)
		}
		if _, err := after.Unmarshal(changed); err != nil {
			t.Fatal(err)
		}
		if before.I {
			before.PictureID = (before.PictureID + picture) & PictureMask
		}
		if before.L && !before.F {
			before.TL0PICIDX += base
		}
		if !reflect.DeepEqual(before, after) {
			t.Fatalf("it is renumbered to %+v, want %+v", after, before)
		}
	})
}
