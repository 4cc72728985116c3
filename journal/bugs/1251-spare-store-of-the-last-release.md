# 1251. A store that the last release had founded could not be added

**Found by** a model that tested upgrades.

**How it showed.** `lantern shards set` asked for `lantern upgrade finish`, which had been run already.

**Cause.** The command demanded the present version of the new store too, but an upgrade is finished only in the cluster's own shards.

**Fix.** Once those are at the present version, the command finishes the upgrade of each store that it adds. If that store's nodes are too old, it says so.

**Test.** `e2e.TestAStoreThatTheLastReleaseFoundedCanBeAdded` failed without the fix.

**Cost.** The added store cannot be rolled back afterwards, even if the addition fails.
