# 420. New names for a lost majority took the shard down

**Found by** a model that followed the runbook.

**Showed as** three nodes that waited for good, with `--peers leaves out most of it`, after `recover --gone s2,s3` and a restart of s1 beside s4 and s5. 024a566 does the same. Nothing was lost.

**Cause.** The recovered log's stamp still names s2 and s3 as holders, and the ruling has lapsed. That looks like a node with a wrong flag, which must not go on apart from the others.

**Done.** The runbook keeps the old names until all are ready. The refusal and the runbook give the way out: a second `recover`, with both old and new names. On real processes that worked, at the price of another era.

**Rejected, by reading.** Stamping only the voters at a recovery: followers keep any earlier holder that is in `--peers`, so it needs a new rule in what decides whether an era begins.
Letting `--gone` name a node that `--peers` lacks: `recover` could then not check that it is silent, and might split a running store.

**Tests.** `TestCompare` has the refusal and the way out. `TestNewNamesReplaceALostMajority` was an expected failure until 0cb2921c, which [gave disks their ids](../store-identity.md) and fixed this too.
