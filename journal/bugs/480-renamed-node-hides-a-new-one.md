# 480. A renamed store node hides a new one under its old name

**Found by** a model that tested the fix of [423](423-old-address-takes-the-shard.md), which caused it.

**Showed as** no worker or gateway with a link to s3, in two runs of two. That node had moved, and was then renamed s7 in place. The store then grew to five, with a new s3 at the first address.
Changes went on. By reading, only a minority can be hidden so.

**Cause.** The first address had been dropped, and had to be learnt again. Learnt nodes were kept under the name that they first had, so the entry for s3 answered as s7, did not fail, and was never replaced.

**Fix.** A learnt node is kept under its new name once both it and another node's list give that name. Its link stays open, since a store takes a closed link for a dead worker.
The node's own word is not enough: while a list still had the old name, the entry could be forgotten and learnt in turn.

**Test.** `TestANewNodeIsLearntUnderTheNameThatARenamedOneHad` failed before. On real processes, the scene was wrong before the fix and is right.
