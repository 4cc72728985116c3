package member

import (
	"sync"
	"sync/atomic"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
	"github.com/lanternwork/lantern/internal/storeid"
)

// origin is what a node needs, besides a log and a checkpoint, to run in a cluster.
type origin struct {
	storeEra
	Cluster uint64
	// Term is the least that the node may start at. Lower ones may have had a leader.
	Term uint64
	// Past ends with the comparison that began the cluster, unless an early release wrote the stamp.
	Past comparisons
}

// run is the life of one Raft member, under one ID.
type run struct {
	*replication.Node
	id     uint64
	origin origin
	// first means that this node began the cluster, which has yet to have a leader.
	first bool
	// resumed means that it goes on from a receipt or a mark, and moved that the others dial its ID at another address.
	resumed, moved bool
	// moves maps the ID of each such peer to where it is now.
	moves sync.Map
	// copying is held while a copy may take the place of its log.
	copying longLock
	// deleted means that its log is no longer on the disk.
	deleted atomic.Bool
	// fetched counts the bytes of log that peers have sent for this run, other than through Raft.
	fetched atomic.Int64
	keeper  *keeper
}

// longLock is a mutex that is held across waits for the network. Unlike sync.Mutex, it lets a test's virtual time pass meanwhile.
type longLock chan struct{}

func (l longLock) Lock()   { l <- struct{}{} }
func (l longLock) Unlock() { <-l }

// startRun takes over the log, and the receipts that the run kept in an earlier process.
func (m *Member) startRun(id uint64, from origin, log *logfile.File, at replication.Checkpoint, inherited []receipt) (*run, error) {
	keeper := newKeeper(m.mark, inherited)
	node := replication.New(replication.Config{
		ID: id, Cluster: from.Cluster, Client: m.peers.client, BeforeWrite: m.cfg.BeforeWrite,
		AfterWrite: func(log *logfile.File, at replication.Checkpoint) error {
			return keeper.mark(mark{receipt: receiptFor(id, log), Cluster: from.Cluster, Term: from.Term, Checkpoint: at})
		},
	})
	r := &run{Node: node, id: id, origin: from, copying: make(longLock, 1), keeper: keeper}
	if err := r.Resume(log, at); err != nil {
		r.Close()
		log.Close()
		return nil, err
	}
	m.belongTo(from.Store)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.run, m.own, m.self.WantsEra = r, stored{}, false
	m.self.ID, m.self.Phase, m.self.Disk = id, running, evidence{storeEra: from.storeEra}
	return r, nil
}

// resumeRun goes on with the run that last had a disk.
func (m *Member) resumeRun(own stored, from origin, at replication.Checkpoint, inherited []receipt) error {
	r, err := m.startRun(own.member, from, own.log, at, inherited)
	if err == nil {
		r.resumed, r.moved = true, at.Members.Find(r.id).Address != m.cfg.Peers[m.cfg.Name]
	}
	return err
}

// belongTo reports the id of the store whose log this node has.
func (m *Member) belongTo(store uint64) {
	if store != 0 && m.cfg.OnStore != nil {
		m.cfg.OnStore(storeid.ID(store))
	}
}

func (m *Member) stopRun() {
	m.mu.Lock()
	r := m.run
	m.run, m.self.Phase = nil, busy
	m.mu.Unlock()
	if r != nil {
		r.Close()
		r.keeper.close()
		r.Status().File.Close()
	}
}
