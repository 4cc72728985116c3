# 1062. After a restart of the store, the standby brought no media back

**Found by** a model that tested the promises about media.

**Showed as** up to 8.6 s without media when a worker crashed beside a frozen gateway, minutes after most store nodes had restarted.

**Cause.** The first crash in a new history of the store moved every slot to a new SSRC, and clients learned of those only by signalling. Slots that had rolled since the restart were moved again, as their owner had only its old range of SSRCs.

**Fix.** [800](800-rolled-slots-before-their-route.md) had already let the Go client confirm SSRCs in a nomination, and the three probes pass with that. A browser cannot, so slots now [roll ahead of the crash](../rolling-ahead.md).

**Cost.** Each slot rolls once, 2 to 17 s after such a restart. Busy ones did so anyway when their frozen blocks ran out.

**Left.** A browser still needs signalling if the crash comes before that roll.

**Tests.** `TestACrashLongAfterARestartOfTheStoreNeedsNoGateway` failed before. `TestSlotsWithNewSSRCsReturnThroughTheStandbyWithNoGateway` has the Go client's way.
