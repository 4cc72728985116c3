package index

// Unreported says that the receiver has reported so little that a crash's jump would soon pass its reach, and rotate the slot.
func (s *Slot) Unreported() bool {
	return s.Media().unreported() || s.RTX().unreported()
}

func (s *Stream) unreported() bool {
	// The margin is for the packets that follow while a new SSRC is offered.
	const margin = 4096
	size := s.blockSize()
	return size > 0 && s.next+size+size/6+uint64(s.slot.sender.settings.Guard)+margin > s.known+reach
}
