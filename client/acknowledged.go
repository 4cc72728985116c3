package client

import "github.com/lanternwork/lantern/internal/media/feedback"

// acknowledgedSpan is two seconds of the most that a publisher may send.
const acknowledgedSpan = 4096

// acknowledged knows which recent packets transport-wide feedback has shown to have arrived. As in a browser, those are not sent
// again, so a crashed worker's successor can ask for far more than it lacks.
type acknowledged struct {
	last uint16 // the last transport-wide number sent
	bits [acknowledgedSpan / 64]uint64
}

// next returns the number for a new packet.
func (a *acknowledged) next() uint16 {
	a.last++
	word, bit := a.at(a.last)
	*word &^= bit
	return a.last
}

func (a *acknowledged) take(p feedback.Packet) {
	for status := range p.Statuses() {
		word, bit := a.at(status.Sequence)
		*word |= bit
	}
}

func (a *acknowledged) has(sequence uint16) bool {
	word, bit := a.at(sequence)
	return a.last-sequence < acknowledgedSpan && *word&bit != 0
}

func (a *acknowledged) at(sequence uint16) (word *uint64, bit uint64) {
	return &a.bits[sequence%acknowledgedSpan/64], 1 << (sequence % 64)
}
