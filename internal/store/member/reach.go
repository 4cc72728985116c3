package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/store/replication"
)

// reachEvery paces a node that is waiting for its peers to reach it.
const reachEvery = 100 * time.Millisecond

// errSuperseded travels as text, at the end of the leader's refusal.
var errSuperseded = errors.New("another machine has taken this node's place; stop one of the two")

// reachTimeout is longer than a quick survey. A peer behind a proxy is further away than its dial shows,
// and taking it for absent would let a rival in, or keep this node unready for ever.
const reachTimeout = 500 * time.Millisecond

// checkApplicant runs on the leader, before it adds a node. Two machines under one
// name would otherwise unseat each other for ever.
func (m *Member) checkApplicant(ctx context.Context, current replication.Members, request membershipRequest) error {
	addresses := []string{m.cfg.Peers[request.Name]}
	for _, s := range current {
		if s.Name == request.Name && !slices.Contains(addresses, s.Address) {
			addresses = append(addresses, s.Address)
		}
	}
	var asking errgroup.Group
	for _, address := range addresses {
		asking.Go(func() error {
			rival, err := m.peers.at(map[string]string{request.Name: address}).ask(ctx, reachTimeout, request.Name, statusPath, nil)
			if err == nil && rival.ID != request.ID && rival.Phase == running && current.Has(rival.ID) {
				return fmt.Errorf("%s is running at %s: %w", request.Name, address, errSuperseded)
			}
			return nil
		})
	}
	return asking.Wait()
}

// checkReplaced says why a node must not ask a leader for its name's vote, or is nil. Its disk once had that vote, and
// another disk at another address has it now. That machine may only be restarting, so its silence is no reason to unseat it.
func checkReplaced(self, leader status) error {
	if self.DiskID == 0 || self.Disk.Disks[self.Name] != self.DiskID {
		return nil
	}
	var replaced error
	for _, s := range leader.Members {
		switch {
		case s.Name != self.Name:
		case s.Disk == self.DiskID || s.Disk == 0 || s.Address == self.Addresses[self.Name]:
			return nil
		default:
			replaced = fmt.Errorf("this machine has been replaced by the %s at %s; stop it, or empty its --data to have it take that one's place", s.Name, s.Address)
		}
	}
	return replaced
}

func isSuperseded(refusal error) bool {
	return strings.HasSuffix(refusal.Error(), errSuperseded.Error())
}

// reach returns the voters that answer at the addresses that Raft dials.
func (m *Member) reach(ctx context.Context, members replication.Members) view {
	ctx, cancel := context.WithTimeout(ctx, m.peers.within(reachTimeout))
	defer cancel()
	v := m.peers.at(members.Addresses()).survey(ctx, m.cfg.Name, nil)
	maps.DeleteFunc(v, func(_ string, s status) bool { return !members.Votes(s.ID) })
	return v
}

// Unreached says why this node could not yet stand in for another, or is nil. A node
// that has a new address can vote while some peers still dial the old one, and
// restarting the next node then would stop the store.
func (m *Member) Unreached() error {
	if m.status().Follows == 0 {
		return errors.New("this node has no leader, or is copying what it has missed")
	}
	return *m.unreached.Load()
}

// awaitReach keeps Unreached up to date until it is nil.
func (m *Member) awaitReach(ctx context.Context) {
	for {
		err := m.checkReach(ctx)
		m.unreached.Store(&err)
		if err == nil || !pause(ctx, reachEvery) {
			return
		}
	}
}

// checkReach ignores a node that nobody reaches, which is down.
func (m *Member) checkReach(ctx context.Context) error {
	self := m.status()
	reached := m.reach(ctx, self.Members)
	if leader := m.Leader(); leader != self.Name && reached[leader].Name == "" {
		return errors.New("this node does not reach a leader yet")
	}
	for name, peer := range reached {
		if m.status().lags(peer) { // A node that goes on from a receipt votes before it has caught up.
			return fmt.Errorf("this node has yet to catch up with %s", name)
		}
		var theirs []string
		if err := m.peers.at(self.Members.Addresses()).call(ctx, answerTimeout, name, reachPath, nil, &theirs); err != nil {
			return err
		}
		if !slices.Contains(theirs, self.Name) {
			return fmt.Errorf("%s does not reach this node at %s yet", name, m.cfg.Peers[self.Name])
		}
		for _, other := range theirs {
			if other != self.Name && reached[other].Name == "" {
				return fmt.Errorf("this node does not reach %s yet", other)
			}
		}
	}
	return nil
}
