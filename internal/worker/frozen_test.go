//go:build !race

package worker

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
)

func newestShortBlocks() *logpb.Settings {
	settings := proto.CloneOf(shortBlocks)
	settings.Version = room.Version
	return settings
}

func inRoomsOldAndNew(t *testing.T, script func(*world, *simRoom), reached ...string) {
	t.Parallel()
	for _, settings := range []*logpb.Settings{shortBlocks, newestShortBlocks()} {
		t.Run(fmt.Sprint("version ", settings.Version), func(t *testing.T) { schedule(t, settings, script, reached...) })
	}
}

// restoreDisks begins a history, and returns a check that the log's next blocks, and the SSRCs of its next claims, stay
// unused. No owner can tell whether a successor had them, in a history that the store has lost.
func restoreDisks(w *world, r *simRoom) (check func()) {
	w.until(func() bool { return r.running().media.Checkpointing() }) // That proposal is sent again.
	w.store.pipeline = nil
	w.store.depose(second)
	w.store.history++
	logged := r.replay(uint64(len(r.records)))
	lost := struct{ from, to uint32 }{index.InitialSSRC(0) + 1<<12, index.InitialSSRC(0) + 1000<<12}
	return func() {
		for _, c := range r.clients {
			for ssrc := range c.transport.streams {
				w.require(ssrc < lost.from || ssrc >= lost.to, "P4", "to %s, SSRC %d is of one of the next claims", c.name, ssrc)
			}
			for _, slot := range logged.Member(c.id).Progress.Slots[index.FirstAudio:] {
				if sent := c.transport.streams[slot.Ssrc]; sent != nil {
					w.require(sent.last < slot.Media.Ceiling, "P4", "to %s, slot %d has come to %d, past %d", c.name, slot.Number, sent.last, slot.Media.Ceiling)
				}
			}
		}
	}
}

func TestAnOwnerLeavesTheBlocksOfASuccessorThatTheStoreMayHaveLost(t *testing.T) {
	schedule(t, newestShortBlocks(), func(w *world, r *simRoom) {
		check := restoreDisks(w, r)
		w.run(30 * second)
		check()
	}, "rolls")
}

func TestADrainHandsFrozenCeilingsOn(t *testing.T) {
	inRoomsOldAndNew(t, func(w *world, r *simRoom) {
		check := restoreDisks(w, r)
		w.run(2 * second)
		r.owner().drain()
		w.run(30 * second)
		check()
	}, "rolls", "CAUSE_DRAINED")
}

func TestAnOwnerLearnsOfAHistoryFromItsSuccessor(t *testing.T) {
	schedule(t, newestShortBlocks(), func(w *world, r *simRoom) {
		check := restoreDisks(w, r)
		r.owner().shards.onLeader = func(int) {} // It sends no Sync, and so commits nothing.
		r.owner().drain()
		w.run(30 * second)
		check()
	}, "rolls", "CAUSE_DRAINED")
}

func TestASuccessorLeavesTheBlocksAndSSRCsOfOneThatTheStoreMayHaveLost(t *testing.T) {
	inRoomsOldAndNew(t, func(w *world, r *simRoom) {
		check := restoreDisks(w, r)
		w.run(1500 * ms)
		transport := r.clients[0].transport
		r.owner().kill()
		w.until(func() bool { return r.owner() != nil && !r.owner().dead })
		r.crash() // Before the first successor has logged its new SSRCs.
		r.owner().drain()
		w.run(2 * second)
		r.crash()
		check()
		w.require(r.clients[0].transport == transport, "P6", "the crash cost a handshake")
	}, "CAUSE_FAILED")
}
