package member

import (
	"context"
	"maps"
)

// A node that goes on from a receipt may be at an address that its peers have yet to be given.
// Raft needs only one end to dial, but a peer that is far behind must fetch a copy from it.

// move says where a member now runs.
type move struct {
	ID      uint64
	Address string
}

// announceMove tells the nodes that have just answered. A build that does not know the request refuses it.
func (m *Member) announceMove(ctx context.Context, v view) {
	own := move{v[m.cfg.Name].ID, m.cfg.Peers[m.cfg.Name]}
	for name := range v {
		if name != m.cfg.Name {
			_, _ = m.peers.ask(ctx, answerTimeout, name, movedPath, own) // It is repeated at each survey.
		}
	}
}

func (r *run) noteMove(peer move) error {
	r.moves.Store(peer.ID, peer.Address)
	return nil
}

// movedAddresses returns where the members that have moved are, by name.
func (m *Member) movedAddresses() map[string]string {
	addresses := map[string]string{}
	if r := m.running(); r != nil {
		for _, peer := range r.Status().Members {
			if address, ok := r.moves.Load(peer.ID); ok {
				addresses[peer.Name] = address.(string)
			}
		}
	}
	return addresses
}

// addMovedPeers looks for the silent nodes of a view where a waiting peer dials them, if that is elsewhere. That peer may have been given
// a new address that this node lacks. Its word only lets this run end: the node that leads a comparison goes by its own --peers.
func (m *Member) addMovedPeers(ctx context.Context, v view) {
	elsewhere := map[string]string{}
	for _, name := range v.missing(m.names, ruling{}) {
		for _, peer := range v {
			if address := peer.Addresses[name]; peer.Phase == waiting && address != "" && address != m.cfg.Peers[name] {
				elsewhere[name] = address
			}
		}
	}
	if v[m.cfg.Name].Follows == 0 {
		found := m.peers.at(elsewhere).survey(ctx, "", nil)
		maps.DeleteFunc(found, func(_ string, s status) bool { return s.Phase != waiting })
		maps.Copy(v, found)
	}
}
