package sim

import (
	"math"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// packetsPerLoop is the rate that a forwarding loop is sized for. It leaves
// room for uneven placement, and for a burst of keyframes.
const packetsPerLoop = 40_000

// loopsFor sizes the workers as an operator would: to carry the load with one
// of them gone. In production a worker has its machine to itself and takes a
// loop for each core, but here many share one, and idle loops are not free.
func loopsFor(s *scenario.Scenario, rooms []scenario.Room) int {
	if s.Cluster.Loops > 0 {
		return s.Cluster.Loops
	}
	var packets float64
	for _, room := range rooms {
		packets += packetRate(room, s.Groups[room.Group].Tiles)
	}
	return min(max(int(math.Ceil(packets/float64(max(s.Cluster.Workers-1, 1))/packetsPerLoop)), 1), scenario.MaxLoops)
}

// packetRate estimates how many packets a room's people receive each second.
func packetRate(room scenario.Room, tiles int) float64 {
	const frames, audioPackets, audioSlots, packetKbit = 30, 50, 3, 1200 * 8 / 1000.0
	var video float64
	switch room.Media.Kind {
	case scenario.None:
		return 0
	case scenario.Audio:
	case scenario.Light:
		video = frames
	case scenario.HD:
		video = 3 * frames
	case scenario.Fixed:
		video = frames * math.Ceil(float64(room.Media.Kbit)/frames/packetKbit)
	}
	others, screens := room.Size-1, float64(room.Screens)*scenario.ScreenBitrate/1000/packetKbit
	return float64(room.Size) * (screens + video*float64(min(tiles, room.Cameras, others)) + audioPackets*float64(min(room.Talkers, audioSlots, others)))
}
