package store

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// siblingQuiet is four keepalives. After a partition, TCP's own back-off would take far longer.
	siblingQuiet  = 4 * keepaliveEvery
	siblingRedial = 100 * time.Millisecond
)

// siblings keeps a link to each other node of the shard, for suspicion reports, and for the leader to check this node's clock.
// As writes to the log, reports would each cost a commit, and make the leader send
// its batches in flight again, just when a failure has it busiest.
type siblings struct {
	tunnels *tunnels
	// port is where this node serves workers and gateways.
	port uint32
	// conns maps a node's name to its *link.Conn.
	conns sync.Map
}

// connect keeps the links until ctx ends.
func (s *siblings) connect(ctx context.Context) {
	var links sync.WaitGroup
	defer links.Wait()
	for name := range s.tunnels.cfg.Peers {
		if name == s.tunnels.cfg.Name {
			continue
		}
		links.Go(func() {
			for ctx.Err() == nil {
				s.serve(ctx, name)
				select {
				case <-time.After(siblingRedial):
				case <-ctx.Done():
				}
			}
		})
	}
}

// serve makes one link and answers its keepalives until it ends. The member
// reports on nodes that are out of reach, so errors need no word here.
func (s *siblings) serve(ctx context.Context, name string) {
	raw, err := s.tunnels.dial(name)
	if err != nil {
		return
	}
	dialling, cancel := context.WithTimeout(ctx, tunnelDialLimit)
	defer cancel()
	conn, err := link.Open(dialling, raw, s.tunnels.cfg.Credentials.ClientTLS(credentials.Store))
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, conn.Close)()
	nodeState, clock := &s.tunnels.links.nodeState, s.tunnels.links.clock
	hello := &clusterpb.Hello{Version: version.Current, Node: s.tunnels.cfg.Name, Port: s.port, Store: nodeState.store.Load()}
	conn.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Hello{Hello: hello}})
	defer conn.Close()
	s.conns.Store(name, conn)
	for {
		conn.SetReadDeadline(time.Now().Add(siblingQuiet))
		var m clusterpb.FromStore
		if conn.Receive(&m) != nil || storeid.ID(nodeState.store.Load()).Conflicts(storeid.ID(m.GetNode().GetStore())) {
			return
		}
		if ahead := m.GetAheadUs(); ahead > 0 {
			clock.ahead.Store(ahead)
			continue
		}
		conn.Send(&clusterpb.ToStore{TimeUs: clock.at(time.Now())})
	}
}

// send drops a report for a node that has no link. Reports are repeated, or else lapse.
func (s *siblings) send(report *clusterpb.SuspicionReport) {
	m := &clusterpb.ToStore{Kind: &clusterpb.ToStore_SuspicionReport{SuspicionReport: report}}
	for _, conn := range s.conns.Range {
		conn.(*link.Conn).Send(m)
	}
}
