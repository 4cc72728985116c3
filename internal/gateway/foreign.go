package gateway

import (
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client may reach another cluster's gateway, through a wrong list of URLs or a wrong load balancer. That cluster
// knows nothing of the call, or has a room of the same name, so any answer of its own would end the call or split it.
// A client therefore names the store that keeps its call, and a gateway of another store only sends it on.

// origin is what a client's first message says of a call that it continues.
type origin struct {
	// store is 0 for a first join. The room is empty for a join, whose token this gateway may be unable to read.
	store storeid.ID
	room  string
}

// passOver returns the answer for a client whose call is another cluster's, or nil.
//
// A gateway that was given no ids, and has yet to reach its store, cannot tell. It serves the client by its
// ticket as in any outage, so this is asked again before the client is told that its call is over.
func (c *client) passOver() *signalpb.Error {
	from, shards := c.origin.Load(), c.g.store
	if from == nil || from.store == 0 || shards.EverHad(from.store) {
		return nil
	}
	for shard := range shards.Count() {
		if shards.StoreID(shard) == 0 && (from.room == "" || shard == shards.For(from.room)) {
			return nil
		}
	}
	return session.Failure(signalpb.Error_CODE_RESUME, "this gateway belongs to another cluster than the call, which store %s keeps: use another", from.store)
}

// continues notes where a client's call is kept, and returns what passOver then does.
func (c *client) continues(store uint64, room string) *signalpb.Error {
	c.origin.Store(&origin{storeid.ID(store), room})
	return c.passOver()
}
