package store

import (
	"slices"
	"time"
)

// If the first shard is restored from before another was added, only the servers' settings can show that.
// So a pending shard gets its names once every worker and gateway has it in its own.

// readyFor outlasts a redial, so that servers which have yet to link to a new node are not overlooked.
const readyFor = 2 * time.Second

// unreadyServers names the workers and gateways that are not ready for the pending shards, and reports whether both roles are linked.
func (l *leader) unreadyServers() (names []string, bothRoles bool) {
	header := l.table.Header()
	if header.Shards == 0 || header.Shard != 0 || header.List().GetPending() == 0 {
		return nil, false
	}
	var workers, gateways bool
	for _, p := range l.links.peers.live() {
		workers, gateways = workers || p.Hello.GetWorker() != nil, gateways || p.Hello.GetGateway() != ""
		if isWorkerOrGateway(p.Hello) && p.readyForList.Load() != header.ListVersion { //mutant:settings-list-it
			names = append(names, senderOf(p.Hello))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), workers && gateways
}

// tendPendingShards has the first shard give the pending ones their names, when it is time.
func (l *leader) tendPendingShards(now time.Time) {
	unready, bothRoles := l.unreadyServers()
	if !bothRoles || len(unready) > 0 {
		l.readySince = now
	} else if now.Sub(l.readySince) >= readyFor {
		l.term.Activate(l.table.Header().ListVersion)
	}
}
