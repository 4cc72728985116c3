package gateway

import (
	"cmp"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/storeid"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client may reach another cluster's gateway, through a wrong list of URLs or a wrong load balancer. That cluster
// knows nothing of the call, or has a room of the same name, so any answer of its own would end the call or split it.
// A client therefore names the store that keeps its call, and a gateway of another store only sends it on.
//
// A gateway that was given no ids, and has yet to reach its store, cannot tell whose client it has. It must serve
// clients by their tickets, as in any outage. So it takes each room for the store that the room's first ticket names.

func passOver(store storeid.ID) *signalpb.Error {
	return session.Failure(signalpb.Error_CODE_RESUME, "this gateway does not serve store %s, which keeps the call: use another", store)
}

// isForeign reports whether a store is known to be none of this cluster's.
func (g *gateway) isForeign(store storeid.ID) bool {
	for shard := range g.store.Count() {
		if g.store.StoreID(shard) == 0 {
			return false
		}
	}
	return store != 0 && !g.store.EverHad(store)
}

// assumeStore takes the store that a ticket names. Only a ticket will do, since anybody can send a Resume that names any store.
func (r *localRoom) assumeStore(sealed uint64) {
	if r.g.store.StoreID(r.shard()) == 0 {
		r.assumed.CompareAndSwap(0, sealed)
	}
}

// checkStore returns the answer for a client that names a store, or 0, if the room cannot serve it.
func (r *localRoom) checkStore(named storeid.ID) *signalpb.Error {
	own, assumed := r.g.store.StoreID(r.shard()), storeid.ID(r.assumed.Load())
	if own == 0 && named.Conflicts(assumed) {
		return passOver(named)
	}
	// A room that has followed another cluster's tickets serves nobody, until its clients have gone and it is forgotten.
	for _, store := range []storeid.ID{named, assumed} {
		if own != 0 && own.Conflicts(store) && !r.g.store.EverHad(store) {
			return passOver(cmp.Or(named, own))
		}
	}
	return nil
}

// passOverStrangers follows news of a shard's leader, before anything that the leader says is applied to a room.
func (g *gateway) passOverStrangers() {
	for _, c := range g.clients.all() {
		if r := c.room.Load(); r != nil {
			if problem := r.checkStore(c.store); problem != nil {
				c.end(problem)
			}
		}
	}
}
