# 1700. A ballast that was cut short counted as whole

**Found by** `TestAShardWhoseLogHasFilledEveryDiskComesBack`, which failed once while bursts took a fifth of its cores.

**Showed as** a node that freed its ballast, still lacked space, and never joined.

**Cause.** The node was stopped while it was making the file. That work outlived its run, and met the full disk. A crash at the same moment would leave an empty file, which no later run would fill.

**Fix.** A node waits for its disk's upkeep before it gives up the folder, and makes a short ballast again.

**Test.** `TestABallastThatACrashCutShortIsMadeAgain`. The wait has no test of its own.

**Cost.** A stop waits for one round of that upkeep.
