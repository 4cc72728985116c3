package lead

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/store/bulk"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Link is the sending side of a link.Conn.
type Link interface {
	bulk.Link
	SendWithin(m proto.Message, wait time.Duration)
}

// Peer is a link whose sender may send what it does: the caller checks roles.
type Peer struct {
	// heardLost means that the peer has heard of a commit after the point from which this history goes on.
	heardLost bool
	// writtenOff means that the log has served in a later lineage than the last that the peer was served in.
	writtenOff bool
	Link
	Hello *clusterpb.Hello
	heard time.Time
	// acksAt is where in a round's acks this peer last had some.
	acksAt int
	// told is the standing that it was last sent since its Sync, or nil.
	told *standing
}

func (p *Peer) worker() uint64 { return p.Hello.GetWorker().GetId() }

func (p *Peer) gone() bool {
	select {
	case <-p.Done():
		return true
	default:
		return false
	}
}

// sender is a Peer or a subscriber.
type sender interface{ Send(proto.Message) }

// subscriber is a worker that has sent a Sync in this term. It listens on the link of
// the last Sync that it sent, which need not be the last to arrive. So it is sent
// everything on every open link that has brought one. That is nearly always one.
type subscriber struct {
	links []*Peer
	// owed has the rooms whose Assigns wait for the links to drain, oldest first.
	owed []owedAssign
}

// backedUp reports whether a log should wait. Acknowledgements queue behind what is sent, and a link that overflows is closed.
// One that drains is enough, since another may be on a path that has gone.
func (s *subscriber) backedUp() bool {
	return !slices.ContainsFunc(s.links, func(p *Peer) bool { return !p.gone() && p.Backlog() <= maxLogBacklog })
}

func (s *subscriber) linked() bool {
	return slices.ContainsFunc(s.links, func(p *Peer) bool { return !p.gone() })
}

func (s *subscriber) Send(m proto.Message) {
	for _, link := range s.links {
		if !link.gone() {
			link.Send(m)
		}
	}
}

// subscribers holds them by id.
type subscribers map[uint64]*subscriber

// add takes a link that has brought a Sync. The worker gets a new subscriber, since
// it may have missed what the old one was sent.
func (ss subscribers) add(link *Peer) {
	links := []*Peer{link}
	if old := ss[link.worker()]; old != nil {
		links = append(links, slices.DeleteFunc(old.links, func(other *Peer) bool { return other == link || other.gone() })...)
	}
	ss[link.worker()] = &subscriber{links: links}
	maps.DeleteFunc(ss, func(_ uint64, s *subscriber) bool { return !s.linked() })
}
