# 1017. Shared damage was imported, and one node could not declare a restore

**Found by** a model that read the journal and the known issues.

## Damage in the first release's data

**How it showed.** If most disks had the same wrong bytes in a batch, the upgrade took those for the truth, since that release's database has no checksums.

**Cause.** [We had said](098-store-leftovers.md) that equal copies were the only evidence. But etcd's write-ahead log has each recent batch too, under a checksum.

**Fix.** The import takes a batch from that log wherever the log has it. A first try read only from etcd's last snapshot, and mended nothing in the fixture, so it now reads every segment that is left.
The log also has attempts that were fenced. The first attempt to follow a revision is the one that won, but only from the point at which log and database first agree, so earlier batches are left alone.

**Tests.** `store.TestUpgradeImportsNoDamageThatMostCopiesShare` was a marked failure, and passes. The tests of outvoting now also cut the damaged node's log short, or it would mend itself.

**Left.** Batches that are older than the log have no checksum anywhere, since etcd's database checks only its two header pages. Damage that still decodes therefore leaves the very files that a sound store would have, had a user written those bytes. No import can refuse the one and take the other. `TestUpgradeImportsNoSharedDamageThatIsOlderThanTheLog` is expected to fail.

**Cost.** The import holds etcd's whole log in memory, which is five segments of 64 MB by default.

## A store of one node

**How it showed.** `lantern recover --new-era` tells the running nodes while one is stopped. A single node serves as soon as it runs, so the manual had the operator empty it.

**Fix.** For one node, the command leaves a file in the stopped node's folder, and the next start begins an era. A flag on `lantern store` would have been shorter, but one that stays in a unit file ends every meeting at each restart.

**Test.** `TestRunbookDeclareARestoreOfASingleNode` in `cmd/lantern`. Without the fix it fails for want of `--data`.
