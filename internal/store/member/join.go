package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// pollEvery paces a node that is waiting on its peers.
	pollEvery = 20 * time.Millisecond
	// explainEvery paces the log lines that say what for.
	explainEvery = 5 * time.Second
)

var errForeign = errors.New("--data holds another store's data")

func newID() uint64 { return rand.Uint64() | 1 }

// join waits for a seat, and starts etcd in it.
func (m *Member) join(ctx context.Context) error {
	disk, own, err := m.data.examine()
	if err != nil {
		damageFound.Inc()
		m.log.Error("cannot read the log on this disk; counting it as lost", "err", err)
	}
	self := status{Name: m.cfg.Name, Phase: waiting, ID: newID(), Peers: m.names, Found: m.cfg.Found, Disk: disk}
	m.mu.Lock()
	m.self = self
	m.mu.Unlock()

	// An earlier era may still be running, on nodes that were only cut off.
	offersMembership := func(s status) bool { return s.Seats.has(self.ID) }
	leads := func(s status) bool { return s.Leading && (s.Disk.Era >= disk.Era || s.Disk.Store != disk.Store) }

	keepsReceipt := func(s status) bool { return slices.Contains(s.Receipts, own.receipt()) }

	explainAt := time.Now().Add(time.Second)
	for {
		v := m.survey(ctx, func(s status) bool { return offersMembership(s) || leads(s) || keepsReceipt(s) && s.Follows == 0 })
		var obstacle error
		if source, ok := v.find(offersMembership); ok {
			return m.takeMembership(ctx, self, source, own)
		} else if keeper, ok := v.find(keepsReceipt); ok && m.lacksQuorum(ctx, keeper) {
			return m.resume(ctx, keeper, own)
		} else if leader, ok := v.find(leads); ok {
			if disk.Store != 0 && disk.Store != leader.Disk.Store {
				return fmt.Errorf("%w: empty %s to join the store that %s leads", errForeign, m.cfg.Data, leader.Name)
			}
			if obstacle = m.askForMembership(ctx, leader, false); obstacle == nil {
				continue
			} else if isSuperseded(obstacle) {
				return obstacle
			}
		} else if result, err := compare(v, m.names, m.currentRuling(), time.Now()); err != nil {
			obstacle = err
		} else if result.leader != self.Name {
			obstacle = fmt.Errorf("%s has the most complete log, and has yet to start", result.leader)
		} else if m.stillHolds(ctx, v) {
			return m.lead(ctx, self, result, own)
		}

		if obstacle != nil && ctx.Err() == nil && time.Now().After(explainAt) {
			m.log.Warn("store node is waiting", "because", obstacle)
			explainAt = time.Now().Add(explainEvery)
		}
		if !pause(ctx, pollEvery) {
			return ctx.Err()
		}
	}
}

// stillHolds asks again. A survey's answers come from different moments, but if
// two agree then there was one moment between them when all were true, and no
// etcd ran anywhere. Any cluster decided on earlier can then still gather only
// IDs that this one seats too, and an ID starts once: at most one gets a quorum.
func (m *Member) stillHolds(ctx context.Context, v view) bool {
	return maps.EqualFunc(v, m.survey(ctx, nil), func(a, b status) bool { return a.ID == b.ID && b.Phase == waiting })
}

// lead starts a new cluster from this node's log. The others find their seats in it.
func (m *Member) lead(ctx context.Context, self status, result verdict, own *stored) error {
	m.setPhase(busy)
	switch {
	case result.lineage.Store == 0:
		result.lineage.Store = newID()
		m.log.Info("founding a new store")
	case result.lineage.Era != self.Disk.Era:
		m.log.Warn("the store may have lost acknowledged changes; starting a new era", "era", result.lineage.Era, "previous", self.Disk.Era)
	default:
		m.log.Info("this node has the most complete log", "term", self.Disk.Term, "index", self.Disk.Index)
	}
	origin := origin{lineage: result.lineage, Cluster: newID(), Term: result.term}
	var members []*etcdMember
	for _, s := range result.raftMembers {
		if s.ID == 0 {
			s.ID = newID()
		}
		members = append(members, newEtcdMember(s, m.cfg.Peers[s.Name]))
	}
	copied, err := m.data.reseat(self.ID, origin, m.names, members, own)
	if err != nil {
		return err
	}
	return m.startEtcd(ctx, copied, origin)
}

func (m *Member) currentRuling() ruling {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Now().After(m.ruling.expires) {
		return ruling{}
	}
	return m.ruling
}
