// Package session keeps a gateway's clients attached to their room's owner. It decides where
// each attaches, what is passed on, and what may be refused.
//
// It is pure: it has no goroutine, lock or clock. A [Room] takes the time with each input, and
// acts through the interfaces in this file, none of which may block or call it back. The gateway
// puts sockets behind them, and the seeded simulation its own network.
package session

import (
	"time"

	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Host is the rest of the gateway, as one room sees it.
type Host interface {
	// Store describes the room's shard.
	Store() Store
	// EraStart returns the first epoch of the present era in the shard that has a store's id, or 0.
	EraStart(store uint64) uint64
	// Locate asks the store a question, whose answer goes to [Room.Located].
	Locate(*clusterpb.Locate)
	// Subscribe opens a channel to a worker. It returns nil if the link is down.
	Subscribe(*logpb.Worker) Channel
	// Lost reports that the link to a worker is closed or silent.
	Lost(*logpb.Worker) bool
	// Ticket seals a claim, for a client to show to its next gateway.
	Ticket(*logpb.Claim) []byte
	// TransferToken seals a transfer token, for a client to show to any gateway.
	TransferToken(*logpb.TransferToken) []byte
	// Relays returns the TURN servers to offer to the client of a transport.
	Relays(ufrag string) []*signalpb.IceServer
	// RedialSpreadMs is as in [signalpb.Attached].
	RedialSpreadMs() uint32
	// Jitter returns a random duration below a limit.
	Jitter(limit time.Duration) time.Duration
}

// Store is what a gateway makes of a shard at one moment.
type Store struct {
	// Outage is the reason to refuse changes, and nil unless the shard is judged to be down.
	Outage *signalpb.Error
	// InDoubt says that the shard may be up for other gateways, whatever Outage says.
	InDoubt bool
	// Expected asks a worker to hold a change although it has lost the shard itself.
	Expected bool
	// NoWorker says that the gateway hears no worker at all.
	NoWorker bool
	// EraStart is the first epoch of the shard's present era, or 0 if that is not known.
	EraStart uint64
	// ID and History name the store, and the history that its leader is in. They are 0 if that is not known.
	ID, Lineage uint64
	// NothingSurvived says that the era began on empty disks, and that this gateway knew no earlier one.
	NothingSurvived bool
	// Clock is the shard's time since 1970, or 0 if that is not known.
	Clock time.Duration
}

// Channel is a room's share of one link to a worker. What the worker sends on it goes
// to [Room.Hear], and the end of the link to [Room.LinkLost].
type Channel interface {
	// ID is the subscription's number in worker.proto.
	ID() uint64
	// Full reports that the room has used up its budget on the link.
	Full() bool
	Send(*clusterpb.ToWorker)
	// Open numbers a new session, and Forget ends it.
	Open() uint64
	Forget(session uint64)
	// Reach records whether a session's participant has lost the worker over UDP.
	Reach(session uint64, participant uint32, lost bool)
	Close()
}

// Client is a client's connection. What is queued on it waits for a flush. It keeps the
// bytes that it is given, which are shared and never change.
type Client interface {
	// Queue adds a ServerMessage that is encoded in one or more parts.
	Queue(head []byte, tail ...[]byte)
	// Offer adds an encoded ServerMessage, unless the client or the gateway is behind.
	Offer(encoded []byte)
	// Replace adds an encoded ServerMessage, and drops any with the same key that has yet to leave.
	Replace(key uint32, encoded []byte)
	// Account adds the log positions from first to last. Of their events, the client is to have those selected.
	Account(epoch, first, last uint64, events feed.Selection)
	// Restamp gives an epoch to the feeds that have yet to leave.
	Restamp(epoch uint64)
	// Flush sends what is queued. FlushUrgent does so ahead of other clients' flushes, and FlushBulk after them.
	Flush()
	FlushUrgent()
	FlushBulk()
	// Refuse sends a refusal of the gateway's own.
	Refuse(*signalpb.Refusal)
	// End sends what is queued and then last, unless that is nil, and closes the connection.
	End(last *signalpb.ServerMessage)
	// Attached reports each Attached. If it ends a handoff, it comes with the time since that began.
	Attached(participant uint32, handoff time.Duration)
}
