# 1461. A slow leader handed over to a node with a slow disk

**Found by** `member.TestALeaderPrefersAnHeirWhoseDiskIsPrompt`, which failed on crowded cores.

**Cause.** A leader gave its peers 200 ms to show a fit heir. It then asked again, and took the first that answered. In all four failures that we logged, the first look had heard no peer at all, so the choice was by chance.
We had guessed that the prompt follower's own disk was slow just then. It was not.

**Fix.** The leader asks once, and its 200 ms begin at the first usable answer.

**Test.** `TestALeaderThatIsSlowToHearStillPrefersAPromptHeir` runs in virtual time, and failed without the fix.

**Cost.** Beside a silent peer, handing over to an unfit one takes as long as before.

**Left.** With 16 test processes on four cores, under the race detector, the older test failed 7 of 23 runs before the fix and 2 of 27 after. We did not log those two. By design, a peer that answers 200 ms after another is still passed over.
