package capture

import (
	"slices"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Director chooses a programme's video.
type Director interface {
	// Direct returns the layer of each track that is to be shown now. Loudest is the loudest talker's track, or 0.
	// It is called like a Sink's methods, and its result is not modified.
	Direct(roster *signalpb.Roster, loudest uint32) map[uint32]int
	// KeyframesWanted returns the tracks that have come to need one since the last call.
	KeyframesWanted() []uint32
}

// shot is what one of a programme's video slots was last pointed at.
type shot struct {
	track uint32
	layer int
	// refused says that the request must be made again.
	refused bool
}

// shots are the first connection's video slots.
type shots [room.MaxVideoSlots]shot

func (s *shots) slotOf(track uint32) int {
	return slices.IndexFunc(s[:], func(each shot) bool { return each.track == track })
}

// assign points the slots at some layers and at nothing else. A track keeps its slot.
func (s *shots) assign(layers map[uint32]int) (changed []int) {
	before := *s
	for slot := range s {
		if _, wanted := layers[s[slot].track]; !wanted {
			s[slot] = shot{}
		}
	}
	for track, layer := range layers {
		slot := s.slotOf(track)
		if slot < 0 {
			slot = s.slotOf(0) // No layout has more tiles than there are slots.
		}
		s[slot] = shot{track: track, layer: layer}
	}
	for slot := range s {
		if s[slot] != before[slot] {
			changed = append(changed, slot)
		}
	}
	return changed
}

// direct returns the subscriptions that the director's choice now takes.
func (c *capture) direct() (subscriptions []subscription) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Director == nil || c.roster == nil {
		return nil
	}
	for _, slot := range c.shots.assign(c.Director.Direct(c.roster, c.loudest.Load())) {
		subscriptions = append(subscriptions, subscription{slot: slot, track: c.shots[slot].track, layer: c.shots[slot].layer, conn: c.connections[0]})
	}
	return subscriptions
}

// requestKeyframes passes on the director's wishes.
func (c *capture) requestKeyframes() {
	if c.Director == nil {
		return
	}
	for _, track := range c.Director.KeyframesWanted() {
		c.mu.Lock()
		slot, first := c.shots.slotOf(track), c.connections[0]
		c.mu.Unlock()
		first.RequestKeyframe(slot)
	}
}
