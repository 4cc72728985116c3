# 4021: a second restore, from a longer log, lost the meetings of workers that ran on

**Found by** a model that tested restores on real processes.

**How it showed.** A shard was restored from an early copy, meetings began, and it was then restored from a later copy. None of those meetings was handed back, and strangers got into all four.

**Cause.** A loss needed a revision above the kept log's. The workers had been on a younger branch, whose revisions were lower. [Bug 2511](2511-a-late-worker-undid-a-saved-lock.md) had mended only the opposite case.

**Fix.** The generation and the revision are [one ordered pair](../evidence-of-a-loss.md).
Reading that code showed a second way to miss a loss. If the nodes compared logs again within a roll call, the kept revision moved up past the worker's. It is now that of the comparison which ended the worker's own lineage.

**Tests.** `store.TestASecondRestoreFromALongerLogRecallsTheRoomsMadeInBetween` fails without the fix, as a mutant shows. The finder's scene and its two variants are right. The second way has only a test of the lookup, `member.TestALineageEndsAtTheComparisonThatFollowedIt`.

**Cost.** None.
