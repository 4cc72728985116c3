package check

import (
	"testing"
	"time"
)

func TestAnyCutOfAFrameIsIdentified(t *testing.T) {
	const now = 3 * time.Hour // Past the wrap of the 32-bit times.
	want := Frame{Room: 5, Track: 6, Number: 7, Layer: 2, Size: 3000, Video: true, Key: true, Captured: now - time.Second, Sent: now}
	data := want.Append(nil)
	if len(data) != want.Size || data[0]&1 != 0 {
		t.Fatalf("a keyframe of %d bytes starts with %#x", len(data), data[0])
	}
	for offset := range len(data) - leastPacket {
		if got, at, ok := identify(data[offset:offset+leastPacket], now); !ok || got != want || at != offset {
			t.Fatalf("at offset %d: %+v, %d, %v", offset, got, at, ok)
		}
	}
}

func TestEveryBitIsChecked(t *testing.T) {
	for _, size := range []int{MinFrame, 80, 700} {
		frame := Frame{Room: 5, Track: 6, Number: 7, Size: size}
		data := frame.Append(nil)
		for bit := range 8 * size {
			data[bit/8] ^= 1 << (bit % 8)
			if _, _, ok := identify(data, 0); ok {
				t.Fatalf("bit %d of %d bytes is not checked", bit, size)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func FuzzIdentify(f *testing.F) {
	f.Add((&Frame{Size: 100, Video: true}).Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if frame, offset, ok := identify(payload, 0); ok && string(frame.Append(nil)[offset:][:len(payload)]) != string(payload) {
			t.Errorf("%x passed for a part of %+v", payload, frame)
		}
	})
}
