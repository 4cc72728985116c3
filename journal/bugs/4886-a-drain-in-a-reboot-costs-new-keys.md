# 4886. A drain whose claim commits as the whole store reboots costs new keys

**Found by** a model that tested the store on real processes, once. It is open.

**Shows as** a drain that ends as `released`, after which everybody makes a handshake. No change is lost.

**Cause.** The claim committed, and its worker was not told before the nodes stopped. A claim of an earlier lineage is never sent, since a lost part of the log may have run it. So the room is claimed again, and with no owner to vouch for the log, that is a break.

**Why it stays.** A safe fix would repeat the drain in the new lineage, from an owner that is by then two claims back. The handoff, the relay and the replay of indexes all take a drain to come from the last owner. We did not build that, since the window is the few milliseconds between a commit and its news.

**Test.** `seeded.TestADrainWhoseClaimCommitsAsTheStoreRebootsKeepsItsKeys` is marked.
