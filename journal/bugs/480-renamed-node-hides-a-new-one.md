# 480. A renamed store node hides a new one under its old name. Open

**Found by** a model that tested the fix of [423](423-old-address-takes-the-shard.md), which caused it.

**Showed as** no worker or gateway with a link to s3, in two runs of two. That node had moved, and was then renamed s7 in place. The store then grew to five, with a new s3 at the first address.
Changes went on. By reading, only a minority can be hidden so.

**Cause.** The first address had been dropped, and had to be learnt again. Learnt nodes are kept under the name that they first had, so the entry for s3 answers as s7, does not fail, and is never replaced.

**No fix was tried,** for lack of time. The finder's hint is to learn an address also when the entry answers under another name.

**Test.** `TestANewNodeIsLearntUnderTheNameThatARenamedOneHad` is expected to fail.
