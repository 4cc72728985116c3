package worker

import (
	"log/slog"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
)

// upStore is a store that has a quorum, and that nobody calls.
type upStore struct{ store }

func (upStore) Available(int) bool { return true }

// barePartition returns a partition whose owner never runs.
func barePartition(w *worker, l *loop) *partition {
	w.store = upStore{}
	o := &owner{worker: w, name: "room", epoch: 1, inbox: newMailbox[func()](), log: slog.Default()}
	part := &partition{owner: o, loop: l, peers: map[uint32]*peer{}}
	part.media = forward.NewRoom(part, index.DefaultSettings(), o.epoch, w.now())
	return part
}
