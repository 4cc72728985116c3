# 4017. `upgrade finish` overlooked an older recorder

**Found by** a model that upgraded a cluster and left its recorder as it was.

**Showed as** a recording of one microphone that had everybody's microphones and cameras, since the recorder ignored a field that it did not know.

**Cause.** The store names the older servers that link to it, and recorders only call gateways. They stated no version.

**Fix.** A recorder's tokens state its version, in the claim of [bug 4014](4014-roles-came-from-identities.md). A gateway names each older recorder that calls it to the first shard, which counts it for 5 s. So any gateway's `status` and `upgrade finish` know of it. After the upgrade, gateways refuse such a recorder, and its `/readyz` says why.

A field in the report was the other way, but an idle recorder sends no report, and an older gateway refuses unknown fields.

**What failed.** At first a recorder that had been upgraded still counted for those 5 s, so a finish right after its restart was refused. The test repeated the command, and hid that. An upgraded recorder's first call now clears its name, and the test tries once.

**Test.** `TestAnUpgradeIsNotFinishedWhileARecorderOfTheLastReleaseRuns` in `cmd/lantern` runs the released recorder, and failed before.

**Cost.** During an upgrade, one small message to the store for each call of a recorder. A new leader of the first shard learns of it only at its next call, within a second. An upgrade that is finished in that second refuses the recorder instead of naming it.
