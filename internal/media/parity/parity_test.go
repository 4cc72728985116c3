package parity_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/internal/media/parity"
)

const vp8, red, sequenceID = 96, 116, 3

func marshal(t rapid.TB, p *rtp.Packet) []byte {
	packet, err := p.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return packet
}

// drawPacket varies all that makes one packet's header longer than another's.
func drawPacket(t *rapid.T, index uint64) *rtp.Packet {
	p := &rtp.Packet{
		Header: rtp.Header{
			Version: 2, PayloadType: vp8, SequenceNumber: uint16(index), Timestamp: rapid.Uint32().Draw(t, "timestamp"),
			Marker: rapid.Bool().Draw(t, "marker"), CSRC: rapid.SliceOfN(rapid.Uint32(), 0, 3).Draw(t, "CSRCs"),
			PaddingSize: rapid.ByteRange(0, 2).Draw(t, "padding"), Extension: true,
			ExtensionProfile: rapid.SampledFrom([]uint16{rtp.ExtensionProfileOneByte, rtp.ExtensionProfileTwoByte}).Draw(t, "form"),
		},
		Payload: rapid.SliceOfN(rapid.Byte(), 1, 40).Draw(t, "payload"),
	}
	p.Padding = p.Header.PaddingSize > 0
	if mid := rapid.SliceOfN(rapid.Byte(), 0, 3).Draw(t, "MID"); len(mid) > 0 {
		_ = p.SetExtension(1, mid)
	}
	_ = p.SetExtension(sequenceID, rapid.SliceOfN(rapid.Byte(), 2, 2).Draw(t, "sequence"))
	return p
}

func keep(t rapid.TB, d *parity.Decoder, index uint64, packet []byte) {
	wrapped := parity.Wrap(packet, red)
	var header rtp.Header
	size, err := header.Unmarshal(wrapped)
	if err != nil || header.PayloadType != red {
		t.Fatalf("the wrapped packet has the header %v: %v", header, err)
	}
	d.Keep(index, wrapped, wrapped[size:])
}

func TestOneLostPacketOfAGroupComesBackAsItWas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoder parity.Encoder
		decoder, index := parity.Decoder{SequenceID: sequenceID}, uint64(65_500)
		for range 3 {
			lost := map[uint64]*rtp.Packet{}
			for range rapid.IntRange(1, 16).Draw(t, "packets") {
				index += rapid.Uint64Range(1, 3).Draw(t, "step")
				p := drawPacket(t, index)
				encoder.Add(index, marshal(t, p), sequenceID, 0)
				if rapid.IntRange(0, 7).Draw(t, "fate") == 7 {
					lost[index] = p
				} else {
					keep(t, &decoder, index, marshal(t, p))
				}
			}
			index++
			got, at := decoder.Recover(index, slices.Collect(encoder.Take())[0])
			if (got != nil) != (len(lost) == 1) {
				t.Fatalf("of %d lost packets, %v came back", len(lost), got)
			}
			if got != nil {
				_ = lost[at].SetExtension(sequenceID, []byte{0, 0})
				if !bytes.Equal(marshal(t, got), marshal(t, lost[at])) {
					t.Fatalf("%v came back as %v", lost[at], got)
				}
			}
		}
	})
}

func TestParityIsDueAfterTenPacketsOrFourFrames(t *testing.T) {
	packet := marshal(t, &rtp.Packet{Header: rtp.Header{Version: 2}, Payload: []byte{1}})
	for packets, want := range map[int][2]int{1: {4, 1}, 7: {2, 1}, 20: {1, 2}, 100: {1, 3}} {
		var e parity.Encoder
		frames, index := 0, uint64(0)
		for now := time.Duration(0); !e.Due(now - time.Second/30); now += time.Second / 30 {
			for range packets {
				index++
				e.Add(index, packet, 0, now)
			}
			frames++
		}
		if got := [2]int{frames, len(slices.Collect(e.Take()))}; got != want {
			t.Errorf("frames of %d packets make so many frames and groups: %v, want %v", packets, got, want)
		}
	}
}

// Sequence numbers come round again, after crashes' jumps within minutes.
func TestAPacketOfAnEarlierLapIsNoPartOfAGroup(t *testing.T) {
	var e parity.Encoder
	var d parity.Decoder
	packet := func(b byte) []byte {
		return marshal(t, &rtp.Packet{Header: rtp.Header{Version: 2}, Payload: []byte{b}})
	}
	keep(t, &d, 10, packet(1))
	e.Add(1<<16+10, packet(2), 0, 0)
	e.Add(1<<16+11, packet(3), 0, 0)
	if got, _ := d.Recover(1<<16+12, slices.Collect(e.Take())[0]); got != nil {
		t.Errorf("%v came back", got)
	}
}

func FuzzRecover(f *testing.F) {
	f.Add([]byte{0x40, 0, 0, 10, 0, 0, 0, 0, 0, 3, 0, 2, 0xc0, 0, 0, 0, 0, 0, 1, 2})
	f.Add([]byte{0x3f, 0, 0, 10, 0, 0, 0, 0, 0xff, 0xff, 0, 2, 0xc0, 0, 1, 2})
	f.Add([]byte{0x30, 0, 0, 11, 0, 0, 0, 0, 0, 2, 0, 2, 0x80, 0, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, payload []byte) {
		d := parity.Decoder{SequenceID: sequenceID}
		keep(t, &d, 10, marshal(t, &rtp.Packet{Header: rtp.Header{Version: 2}, Payload: []byte{1}}))
		if got, index := d.Recover(12, payload); got != nil && (index >= 12 || len(got.Payload) > len(payload)) {
			t.Errorf("index %d came back as %v", index, got)
		}
	})
}
