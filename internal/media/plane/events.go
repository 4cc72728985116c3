package plane

import (
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Owner is the control plane of one room. Its methods are called from any goroutine, and must not block.
type Owner interface {
	Notify(Event)
	// StoreUp reports whether the room's log can be written to.
	StoreUp() bool
	// InTouch reports whether the store's leader has been heard in the last half second.
	InTouch() bool
}

// Event is news for a room's owner: one of the types in this file.
// One that names a Peer may come after that has been disconnected.
type Event any

// Handshaken brings a peer's keys. Once they have committed, the owner passes it to Peer.Begin.
type Handshaken struct {
	Peer *Peer
	Keys index.Material
	// lastFlight is held back until then, so that a client whose handshake has
	// finished can count on its keys being in the log.
	lastFlight [][]byte
	// at is when the keys were agreed, on the worker's clock.
	at time.Duration
}

// NeedsKeys says that one of a peer's streams cannot be told from a replay, so that it needs a new transport.
type NeedsKeys struct{ Peer *Peer }

// SSRCsChanged gives the SSRCs of a peer's slots, and whether the client has yet to confirm them.
type SSRCsChanged struct {
	Peer    *Peer
	SSRCs   []uint32
	Confirm bool
}

// SSRCsChangedPast answers Peer.ChangeSSRCsPast, after the SSRCsChanged that it caused.
type SSRCsChangedPast struct{ Tag any }

// Sequenced gives the transport-wide sequence number that the client should bring to its next owner.
type Sequenced struct {
	Peer     *Peer
	Sequence uint32
}

// Paused lists the tracks that a peer has subscribed to and is sent nothing of.
type Paused struct {
	Peer   *Peer
	Tracks []uint32
}

// Stats comes every StatsInterval, for the peers that have sent or been sent media since the last.
type Stats struct{ Peers []PeerStats }

// PeerStats is a transport's totals under this owner, and where the client sends from.
type PeerStats struct {
	Peer *Peer
	forward.Quality
	Address netip.AddrPort
	// Stream says that the client comes to a relay by TCP or TLS.
	Stream bool
}

// LastStats has the totals of a transport that has been replaced.
type LastStats struct {
	Peer *Peer
	forward.Quality
}

// Shedding says that Room.Layers may have changed.
type Shedding struct{}

// Talking lists the audio tracks that are heard now, and names the one that was last the loudest.
type Talking struct {
	Tracks  []uint32
	Loudest uint32
	// Levels are those of Tracks, in -dBov.
	Levels []uint32
}

// Checkpoint is to be logged, and passed to Room.Commit once it has committed.
// Its partition makes no other until then.
type Checkpoint struct {
	Entry *logpb.Checkpoint
	from  *placement
}

// Moved says that a client has left a drain's relay for the direct path.
type Moved struct{ Peer *Peer }

// Notice brings what a client claims to be a proof that the room has a successor.
type Notice struct {
	Peer  *Peer
	Proof []byte
}

// Precopied answers Room.Precopy. Its parts are small, and can be taken one by one.
type Precopied struct{ Parts *clusterpb.Parts }

// Exported answers Room.Export.
type Exported struct{ Parts *clusterpb.Parts }

// Heard answers Room.AskHeard with when any client was last heard from, on the room's clock.
type Heard struct{ At time.Duration }

// Failed says that a partition has panicked, and has stopped.
type Failed struct{ Err error }
