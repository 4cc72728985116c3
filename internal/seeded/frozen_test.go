//go:build !race

package seeded

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
)

func newestShortBlocks() *logpb.Settings {
	settings := proto.CloneOf(ShortBlocks)
	settings.Version = room.Version
	return settings
}

func inRoomsOldAndNew(t *testing.T, script func(*World, *Room), reached ...string) {
	t.Parallel()
	for _, settings := range []*logpb.Settings{ShortBlocks, newestShortBlocks()} {
		t.Run(fmt.Sprint("version ", settings.Version), func(t *testing.T) { schedule(t, settings, script, reached...) })
	}
}

// restoreDisks begins a lineage, and returns a check that the log's next blocks, and the SSRCs of its next claims, stay
// unused. No owner can tell whether a successor had them, in a lineage that the store has lost.
func restoreDisks(w *World, r *Room) (check func()) {
	w.Until(func() bool { return r.running().Media().Checkpointing() }) // That proposal is sent again.
	w.Store.pipeline = nil
	w.Store.Depose(second)
	w.Store.lineage++
	logged := r.replay(uint64(len(r.records)))
	lost := struct{ from, to uint32 }{index.InitialSSRC(0) + 1<<12, index.InitialSSRC(0) + 1000<<12}
	return func() {
		for _, c := range r.Clients {
			for ssrc := range c.transport.streams {
				w.Require(ssrc < lost.from || ssrc >= lost.to, "P4", "to %s, SSRC %d is of one of the next claims", c.name, ssrc)
			}
			for _, slot := range logged.Member(c.id).Progress.Slots[index.FirstAudio:] {
				if sent := c.transport.streams[slot.Ssrc]; sent != nil {
					w.Require(sent.last < slot.Media.Ceiling, "P4", "to %s, slot %d has come to %d, past %d", c.name, slot.Number, sent.last, slot.Media.Ceiling)
				}
			}
		}
	}
}

func TestAnOwnerLeavesTheBlocksOfASuccessorThatTheStoreMayHaveLost(t *testing.T) {
	schedule(t, newestShortBlocks(), func(w *World, r *Room) {
		check := restoreDisks(w, r)
		w.Run(30 * second)
		check()
	}, "rolls")
}

func TestADrainHandsFrozenCeilingsOn(t *testing.T) {
	inRoomsOldAndNew(t, func(w *World, r *Room) {
		check := restoreDisks(w, r)
		w.Run(2 * second)
		r.Owner().Drain()
		w.Run(30 * second)
		check()
	}, "rolls", "CAUSE_DRAINED")
}

func TestAnOwnerLearnsOfALineageFromItsSuccessor(t *testing.T) {
	schedule(t, newestShortBlocks(), func(w *World, r *Room) {
		check := restoreDisks(w, r)
		r.Owner().shards.onLeader = func(int) {} // It sends no Sync, and so commits nothing.
		r.Owner().Drain()
		w.Run(30 * second)
		check()
	}, "rolls", "CAUSE_DRAINED")
}

func TestASuccessorLeavesTheBlocksAndSSRCsOfOneThatTheStoreMayHaveLost(t *testing.T) {
	inRoomsOldAndNew(t, func(w *World, r *Room) {
		check := restoreDisks(w, r)
		w.Run(1500 * ms)
		transport := r.Clients[0].transport
		r.Owner().Kill()
		w.Until(func() bool { return r.Owner() != nil && !r.Owner().dead })
		r.crash() // Before the first successor has logged its new SSRCs.
		r.Owner().Drain()
		w.Run(2 * second)
		r.crash()
		check()
		w.Require(r.Clients[0].transport == transport, "P6", "the crash cost a handshake")
	}, "CAUSE_FAILED")
}

// After these restarts and drains, the log has no range of SSRCs left to give under the clients' keys.
func TestADrainAfterRestartsOfMostStoreNodesNeedsNoHandshake(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ restarts, drains int }{{4, 3}, {1, 18}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			schedule(t, newestShortBlocks(), func(w *World, r *Room) {
				transport := r.Clients[0].transport
				for range c.restarts {
					restoreDisks(w, r)
					w.Run(5 * second)
				}
				for range c.drains {
					old := r.Owner()
					old.Drain()
					w.Until(func() bool { return r.Owner() != old })
					w.Run(2 * second)
				}
				// Each slot must now change SSRC, into what is left of the last range that the log gave.
				for i := 0; i < 2 && r.Clients[0].transport == transport && w.broken == ""; i++ {
					ssrcChanges, check := w.Seen["rolls"], restoreDisks(w, r)
					w.Run(30 * second)
					check()
					w.Require(w.Seen["rolls"] > ssrcChanges, "P7", "no slot has rolled")
					r.Owner().Drain()
					w.Run(3 * second)
				}
				w.Require(r.Clients[0].transport == transport, "P6", "a drain cost a handshake")
			}, "CAUSE_DRAINED")
		})
	}
}
