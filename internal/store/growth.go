package store

import (
	"slices"
	"time"
)

// If the first shard is restored from before another was added, only the servers' settings can show that.
// So a pending shard gets its names once every worker and gateway has it in its own.
// The workers of most cells have no link to the first shard. They tell the shards that they serve, and gateways pass that on.

// readyFor outlasts a redial, so that servers which have yet to link to a new node are not overlooked.
const readyFor = 2 * time.Second

// hasPendingShards reports that this shard has names, and that some in its list have none yet.
func (l *leader) hasPendingShards() bool {
	header := l.table.Header()
	return header.Shards != 0 && header.List().GetPending() > 0
}

// unreadyServers names the workers and gateways that are not ready for the pending shards, and reports whether both roles are linked.
func (l *leader) unreadyServers() (names []string, bothRoles bool) {
	header := l.table.Header()
	if !l.hasPendingShards() {
		return nil, false
	}
	var workers, gateways bool
	for _, p := range l.links.peers.live() {
		workers, gateways = workers || p.Hello.GetWorker() != nil, gateways || p.Hello.GetGateway() != ""
		tells := p.Hello.GetWorker() != nil || p.Hello.GetGateway() != "" && header.Shard == 0
		if tells && p.readyForList.Load() != header.ListVersion { //mutant:settings-list-it
			names = append(names, senderOf(p.Hello))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), workers && gateways
}

// awaitsWorkers is what a later shard says in its heartbeats.
func (l *leader) awaitsWorkers() bool {
	if l.table.Header().Shard == 0 || !l.hasPendingShards() {
		return false
	}
	unready, _ := l.unreadyServers()
	return len(unready) > 0 || l.term.Placer.Health.Age() < readyFor
}

// tendPendingShards has the first shard give the pending ones their names, when it is time.
func (l *leader) tendPendingShards(now time.Time) {
	unready, bothRoles := l.unreadyServers()
	othersAwait := func(p *peer) bool { return p.othersAwaitWorkers.Load() }
	if l.table.Header().Shard != 0 || !bothRoles || len(unready) > 0 || slices.ContainsFunc(l.links.peers.live(), othersAwait) {
		l.readySince = now
	} else if now.Sub(l.readySince) >= readyFor {
		l.term.Activate(l.table.Header().ListVersion)
	}
}
