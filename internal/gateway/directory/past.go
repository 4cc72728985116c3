package directory

import (
	"maps"
	"time"

	"github.com/lanternwork/lantern/internal/room"
)

// Past is what shows that a meeting of an earlier era had ended, and so was not lost. It never changes, and may be nil.
type Past struct {
	// through is the store's word. It knows only what its copy had.
	through room.Epoch
	// rooms is a list as the gateway once had it, and deleted the highest epoch of any deletion before that.
	// A room that was made later has higher epochs.
	rooms   map[string]Owner
	deleted room.Epoch
}

// Outlasts reports whether the gateway has seen the store without the log of a meeting, after that began.
func (p *Past) Outlasts(name string, life room.Epoch) bool {
	return p != nil && life <= p.deleted && life.Era() == p.deleted.Era() && p.rooms[name] == Owner{}
}

// Covers reports whether the store knows that a meeting has ended, given that it has no log.
func (p *Past) Covers(life room.Epoch, now time.Duration) bool {
	return p != nil && p.through.Covers(life, now)
}

// Past returns what is known of earlier eras.
func (s *Shard) Past() *Past { return new(s.past) }

// keepList comes before a copy, which may be of a store that has gone back.
func (s *Shard) keepList() {
	if s.deleted != 0 && s.whole {
		s.past.rooms, s.past.deleted = maps.Clone(s.rooms), s.deleted
	}
	s.deleted, s.whole = 0, false
}
