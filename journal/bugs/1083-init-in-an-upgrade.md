# 1083: Founding a shard again during an upgrade stopped every room

**Found by** a model that tested the operator's tools.

**Seen.** A shard lost its disks while the workers still ran the last release. After `lantern init` it refused them as too old, and they dropped the healthy shards too.

**Cause.** A shard's first batch always committed the build's own version.

**Fix.** The first batch takes its version from the servers that are linked to the leader. It is the earlier one if any of them is an older build, or last heard that version from a shard.

**Test.** `TestAShardThatIsFoundedAgainDuringAnUpgradeKeepsTheVersion`.

**Cost.** A stray process of the last release makes a new cluster begin at the earlier version. `lantern status` then says that an upgrade is unfinished.

**Left.** A model that reviewed the design noted that only linked servers count. They dial every 200 ms, and the leader waits 300 ms from its start. If every worker and gateway is down or cut off at that moment,
the shard still begins at the new version, and older servers are refused by name until they are upgraded. Founding at the earlier version whenever `--id` is given would cover that, but new clusters are given ids too.
