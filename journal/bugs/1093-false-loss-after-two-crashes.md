# 1093. A false `events.lost` after a rise of version and a crash

**Found by** a model that read the journal. It was what [bug 522](522-false-loss-after-a-rise.md) had left.

**Showed as** the notice for a room that had lost nothing. An owner had raised a log of version 2, and died before it had fetched the older records.

**Cause.** That the log's early gap was harmless was known only in that owner's memory.

**Fix.** Before the rise, the owner logs that nothing is owed up to the store's oldest position. Every later gap is then a real one, so two flags that told the cases apart are gone.

**Test.** `TestALogThatAnOldVersionTrimmedAnnouncesOnlyALaterLoss`, which also has a real loss in that window.

**Cost.** None.
