package store

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shards"
)

// If the first shard is restored from before another was added, and every server starts with the old --store,
// only the added shard knows of itself. So its leader reminds the first shard whenever no server could.

// orphanCheckEvery is well below the time that a restart of the first shard takes.
const orphanCheckEvery = 100 * time.Millisecond

// isOrphan reports whether this shard was added to its cluster, and has no worker or gateway.
func (ps *peers) isOrphan() bool {
	h := ps.header.Load()
	added := h != nil && h.ListVersion != 0 && h.Shards != 0 && int(h.Shard) >= h.Layout().Base
	return added && !slices.ContainsFunc(ps.hellos(), isWorkerOrGateway)
}

// remindWhileOrphan runs for a term.
func (l *leader) remindWhileOrphan(ctx context.Context) {
	peers, check := &l.links.peers, time.Tick(orphanCheckEvery)
	await := func(orphan bool) bool {
		for peers.isOrphan() != orphan && ctx.Err() == nil {
			select {
			case <-check:
			case <-ctx.Done():
			}
		}
		return ctx.Err() == nil
	}
	for await(true) {
		linked, hangUp := context.WithCancel(ctx)
		list := peers.header.Load().List()
		l.backgroundTasks.Go(func() { shards.Remind(linked, l.cfg.Member.Credentials.ClientTLS(credentials.Store), list) })
		await(false)
		hangUp()
	}
}
