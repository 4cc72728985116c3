# 1290: A shard that is founded again can close the rollback (open)

**Found by** a model that tried to break the fix of [bug 1083](1083-init-in-an-upgrade.md).

**Seen.** Every server was upgraded, and the upgrade was not finished. A shard lost its disks, and the workers and gateways restarted before `lantern init`. The shard began at version 5, while `lantern status` showed the other shard's 4. Workers that were then rolled back were refused.

**Cause.** The shard learns the version from the hellos of linked servers. A server that has just started has heard none, and never sends its hello again.

**No fix was tried.** Dialling again would not help a cluster of one shard, where nothing remembers the version. The operator is then the only witness, so `lantern init` probably has to take it.

**Test.** `TestAShardThatIsFoundedAgainAfterAPowerCutKeepsTheVersion` is marked as expected to fail. At first it passed, because the test's own long-lived client of the store remembered the version. Only servers now report it, as no real tool lives that long.
