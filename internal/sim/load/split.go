package load

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// sessionsPerProcess is what a generator aims for. A session takes three files, and up
// to six after crashes. A room is never split, so this leaves a margin under a limit of
// 20,000 open files.
const sessionsPerProcess = 3000

// split deals the rooms out to generators, largest first to the emptiest.
func split(job Job) [][]scenario.Room {
	rooms := slices.Clone(job.Rooms)
	slices.SortStableFunc(rooms, func(a, b scenario.Room) int { return cmp.Compare(b.Size, a.Size) })
	people := 0
	for _, room := range rooms {
		people += room.Size
	}
	shares := make([][]scenario.Room, min(len(rooms), (people+sessionsPerProcess-1)/sessionsPerProcess))
	sizes := make([]int, len(shares))
	for _, room := range rooms {
		emptiest := slices.Index(sizes, slices.Min(sizes))
		shares[emptiest] = append(shares[emptiest], room)
		sizes[emptiest] += room.Size
	}
	return shares
}

// packetRate estimates how many packets a second a room's people send and
// receive with their group's media.
func packetRate(room scenario.Room, group *scenario.Group) int {
	if group.Media.Kind == scenario.None {
		return 0
	}
	const packetSize, feedback = 1100, 12
	sizes, perFrame := frameSizes(group.Media), 0
	for _, size := range sizes {
		perFrame += size/packetSize + 1
	}
	received := int(time.Second/audioPeriod)*room.Talkers + frameRate*min(group.Tiles, room.Cameras)*perFrame/max(1, len(sizes))
	received += room.Screens * scenario.ScreenBitrate / 8 / packetSize
	rate := room.Size*(received+feedback) + room.Cameras*frameRate*perFrame
	return int(float64(rate) * (1 + group.LiveKit)) // A phone decrypts each packet again, and costs about twice as much.
}

// signallingRate estimates what a room's signalling costs a loop, in packets a second.
func signallingRate(room scenario.Room, group *scenario.Group) int {
	const perSession, bytesPerPacket = 8, 4000
	messages := float64(room.Messengers) * group.Messages.PerSecond
	return room.Size * (perSession + int(messages*float64(1+group.Messages.Bytes/bytesPerPacket)))
}
