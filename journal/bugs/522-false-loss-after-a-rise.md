# 522. `events.lost` for a room that had lost nothing, just after its version rose

**Found by** a model that checked a record of clients' requests in an upgrade from 024a566.

**Showed as** the notice, in six rooms of six, when their owner was killed within a second of their first keyed call after the upgrade.

**Cause.** In version 3 a gap between the last notified entry and the log's start means a loss, so an owner vouches before it trims. Version 2 had trimmed without that, and the first vouching waited for the next tick.

**Fix.** The owner vouches right behind the rise. One that is still fetching history has no queue to vouch with, so it judges the gap by the version in which it loaded the log.
We had left that case as unlikely, and a model that tried to break the fix showed it in 12 rooms of 12.

**Test.** `TestARoomThatRisesNearACrashAnnouncesNoLoss`. Its first two forms passed without the fix, and we guessed that the log had not been trimmed. In fact a tick fell between the call and the crash. It failed once that was moved.

**Cost.** At most one entry for each rise.

**Left** was the case in which that owner dies too, which is [bug 1093](1093-false-loss-after-two-crashes.md).
