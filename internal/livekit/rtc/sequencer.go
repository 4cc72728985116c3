package rtc

import (
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

// A sequencer is crowded once this many packets or bytes wait behind a gap, and gives the gap up at fullFactor times that.
// The difference is for what a client has queued ahead of her repeats: SCTP's window, and the 1 MiB that livekit-client buffers.
const crowdedPackets, crowdedBytes, fullFactor = 4096, 1 << 20, 3

// sequencer puts a client's reliable packets in order, and drops copies. livekit-client holds packets back during each attempt
// to resume, and sends later ones between attempts. Once it has resumed, it repeats all that follow the number that it is told.
type sequencer struct {
	// last is the number up to which no packet is awaited.
	last       uint32
	early      map[uint32]*livekitpb.DataPacket
	earlyBytes int
	// restart is nil unless the client has restarted its association.
	restart *livekitpb.Restart
}

// inDoubt reports that the next packet may have been lost in a restart.
func (s *sequencer) inDoubt() bool { return s.restart != nil && s.restart.Sequence == s.last }

func (s *sequencer) isCopy(packet *livekitpb.DataPacket) bool {
	number := packet.GetSequence()
	return number != 0 && (number <= s.last || s.early[number] != nil)
}

// take returns the packets whose turn has come.
func (s *sequencer) take(packet *livekitpb.DataPacket) (due []*livekitpb.DataPacket) {
	number := packet.GetSequence()
	switch {
	case number == 0:
		return []*livekitpb.DataPacket{packet}
	case s.isCopy(packet):
		return nil
	case s.last == 0 && !s.inDoubt(): // A client may count on from an earlier call.
		s.last = number - 1
	}
	if s.early == nil {
		s.early = map[uint32]*livekitpb.DataPacket{}
	}
	s.early[number], s.earlyBytes = packet, s.earlyBytes+proto.Size(packet)
	for s.early[s.last+1] != nil {
		due = append(due, s.release(s.last+1))
	}
	if s.full() && !s.inDoubt() {
		return append(due, s.skipBelow(math.MaxUint32)...)
	}
	return due
}

func (s *sequencer) crowded() bool {
	return len(s.early) > crowdedPackets || s.earlyBytes > crowdedBytes
}

func (s *sequencer) full() bool {
	return len(s.early) > fullFactor*crowdedPackets || s.earlyBytes > fullFactor*crowdedBytes
}

// followsGap reports that a packet waits, and that the one before it has not come.
func (s *sequencer) followsGap(number uint32) bool {
	return s.early[number] != nil && s.early[number-1] == nil
}

// highest returns the highest number that has come.
func (s *sequencer) highest() uint32 {
	return slices.Max(slices.AppendSeq([]uint32{s.last}, maps.Keys(s.early)))
}

// skipBelow gives up on the gaps below a number, and returns what has waited behind them.
func (s *sequencer) skipBelow(limit uint32) (due []*livekitpb.DataPacket) {
	for _, number := range slices.Sorted(maps.Keys(s.early)) {
		if number > limit && number != s.last+1 {
			break
		}
		due = append(due, s.release(number))
	}
	return due
}

func (s *sequencer) release(number uint32) *livekitpb.DataPacket {
	packet := s.early[number]
	delete(s.early, number)
	s.last, s.earlyBytes = number, s.earlyBytes-proto.Size(packet)
	return packet
}
