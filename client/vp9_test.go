package client

import "testing"

func TestTheSpatialLayersOfAPictureComeAsASuperframe(t *testing.T) {
	const hasLayers, flexible, begins, ends, secondLayer = 0x20, 0x10, 0x08, 0x04, 1 << 1
	var r *rig
	inCall(t, func(rig *rig) {
		r = rig
		packet := func(index uint16, marker bool, flags, layer byte, data ...byte) []byte {
			return r.stamped(videoSSRC, vp9Type, index, 0, marker, append([]byte{hasLayers | flexible | flags, layer}, data...)...)
		}
		r.arrive(packet(3, true, ends, secondLayer, 4), packet(1, false, begins|ends, 0, 1), packet(2, false, begins, secondLayer, 2, 3))
		r.wantGiven("01020304" + "d9" + "01000000" + "03000000" + "d9")
	}, func(cfg *Config) {
		cfg.VP9, cfg.OnFrame = true, func(f *Frame) { r.note("%x", f.Data) }
	})
}
