package plane

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// command is a message to a partition. It is plain data that nobody changes once it is sent, and holds no function
// and nothing of a partition's. Besides data it may hold only addresses to answer to: a Peer, a Link, a sibling or a round.
type command interface{ apply(*partition) }

// transportID names one of the transports that a participant has had under this owner.
type transportID struct{ participant, serial uint32 }

// peer returns a transport's peer, or nil if it has ended.
func (part *partition) peer(id transportID) *peer {
	if p := part.peers[id.participant]; p != nil && p.handle.serial == id.serial {
		return p
	}
	return nil
}

// peerCommand is a command for one transport.
type peerCommand interface{ apply(*peer) }

// toPeer carries a peerCommand, which is dropped if its transport has ended.
type toPeer struct {
	to      transportID
	command peerCommand
}

func (c toPeer) apply(part *partition) {
	if p := part.peer(c.to); p != nil {
		c.command.apply(p)
	}
}

// The owner's commands for a whole partition. Those of a drain are in handoff.go and relay.go.
type (
	closePartition struct{}
	connect        struct{ handle *Peer }
	publish        struct{ track *signalpb.Track }
	unpublish      struct{ track uint32 }
	commit         struct{ checkpoint *logpb.Checkpoint }
	freeze         struct{}
	mute           struct {
		track uint32
		muted bool
	}
)

func (closePartition) apply(part *partition) { part.close() }
func (c connect) apply(part *partition)      { part.open(c.handle) }
func (c publish) apply(part *partition)      { part.media.Publish(c.track) }
func (c unpublish) apply(part *partition)    { part.media.Unpublish(c.track) }
func (c commit) apply(part *partition)       { part.commit(c.checkpoint) }
func (freeze) apply(part *partition)         { part.media.Freeze() }
func (c mute) apply(part *partition)         { part.media.Mute(c.track, c.muted) }

// The owner's commands for a transport.
type (
	disconnect      struct{}
	probe           struct{}
	subscribe       struct{ subscription *signalpb.Subscription }
	listen          struct{ may bool }
	confirm         struct{ ssrcs []uint32 }
	resumeSequence  struct{ announced uint32 }
	changeSSRCsPast struct {
		ssrcs []uint32
		tag   any
	}
	begin struct {
		logged     *logpb.Member
		keys       index.Material
		lastFlight [][]byte
		// agreed is when the keys were, on the worker's clock.
		agreed time.Duration
	}
)

func (disconnect) apply(p *peer)        { p.remove() }
func (probe) apply(p *peer)             { p.probe() }
func (c subscribe) apply(p *peer)       { p.subscribe(c.subscription) }
func (c listen) apply(p *peer)          { p.listen(c.may) }
func (c confirm) apply(p *peer)         { p.confirm(c.ssrcs) }
func (c resumeSequence) apply(p *peer)  { p.resumeSequence(c.announced) }
func (c changeSSRCsPast) apply(p *peer) { p.changeSSRCsPast(c.ssrcs, c.tag) }
func (c begin) apply(p *peer)           { p.begin(c) }
