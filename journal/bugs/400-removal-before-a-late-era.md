# 400. A removal between a restore and its era could be passed

**Found by** a model that read the code while it fixed the rest of [303](303-crowd-makes-the-log-forget.md). It was shown in the simulation only.

**Showed as** this. Ada reloads after the disks' copy, and so has a higher id than the copy knows. After the restore, and before any era, she is removed. Her client then starts the era, and gets in with a fresh token.

**Cause.** Ids order an identity's stays, so the lost stay seemed to follow the removal, as one does whom the app has let back.

**Fix.** The era's claim says when the nodes compared logs. A removal since then follows every stay of an earlier era.

**A wrong guess.** The first fix ranked every removal after a break last, and any of somebody whose id was given out again. A soak of blackouts then refused six people who had been removed before the copy and let back after it.

**Test.** The first two cases of `TestOnlyARemovalSinceTheRestoreHoldsForAStayThatWasLost` fail without the fix. The third is the soak's.

**Open.** Only the leader that followed the comparison knows its time, since no batch has it. `TestARemovalBeforeALateEraUnderASecondLeaderHolds` is marked as expected to fail.
An end after the removal, and before the era, undid the fix too: see [481](481-end-before-a-late-era.md).
