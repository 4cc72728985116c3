package member

import (
	"sync"

	"github.com/lanternwork/lantern/internal/storeid"
)

// A mark shows that a disk has all that its node had, and not that the store has stayed on that disk. Most nodes may have gone
// on elsewhere, which takes a comparison, and so a later lineage. Whoever has been in that is a witness: a peer, a worker or a gateway.
//
// A run ends as soon as a witness shows a later lineage, and no node follows a leader of an earlier one than it knows.
// The nodes then compare logs. That names its lineage above every witness's, so not even a wrong clock makes them do it twice.
// testdata/witness.pml has these rules.

// Witnesses has the latest lineage of each store that servers have told a process of. It outlasts a Member.
type Witnesses struct {
	mu      sync.Mutex
	byStore map[storeid.ID]uint64
}

// NewWitnesses returns those of a process that has heard nobody.
func NewWitnesses() *Witnesses {
	return &Witnesses{byStore: map[storeid.ID]uint64{}}
}

// Note takes a server's word that it was served in a lineage of a store.
func (w *Witnesses) Note(store storeid.ID, lineage uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.byStore[store] = max(w.byStore[store], lineage)
}

// latest returns a store's, or that of any store for a node that belongs to none yet.
func (w *Witnesses) latest(store storeid.ID) (lineage uint64) {
	if w == nil {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, heard := range w.byStore {
		if !id.Conflicts(store) {
			lineage = max(lineage, heard)
		}
	}
	return lineage
}

// latestLineage returns the latest that a node knows its store to have begun.
func (s status) latestLineage() uint64 {
	latest := max(s.Lineage, s.Witnessed)
	for _, name := range s.Disk.Lineages {
		latest = max(latest, name)
	}
	return latest
}

// outdates reports whether a node knows that a store has left a lineage.
func (s status) outdates(store, lineage uint64) bool {
	return s.store() == storeid.ID(store) && s.latestLineage() > lineage
}

// mayFollow reports whether a node knows of nothing that came after a leader's run. An earlier era may still be
// running, on nodes that were only cut off. A leader of the previous release does not name its lineage.
func (s status) mayFollow(leader status) bool {
	earlierEra := leader.Disk.Store == s.Disk.Store && leader.Disk.Era < s.Disk.Era
	earlierLineage := leader.Lineage != 0 && s.outdates(leader.Disk.Store, leader.Lineage) //mutant:follow-no-earlier-lineage
	return !earlierEra && !earlierLineage
}

// Outdated reports whether a server has shown a later lineage than the node's. It must then answer nobody, until its next survey ends the run.
func (m *Member) Outdated() bool {
	r := m.running()
	return r != nil && m.cfg.Witnesses.latest(storeid.ID(r.origin.Store)) > r.origin.Term //mutant:outdated-serves-nobody
}
