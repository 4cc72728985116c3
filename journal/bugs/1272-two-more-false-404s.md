# 1272. Two more repeats got a false 404

**Found by** a model that tested our fix of 1020.

**Showed as.** The repeat of a lock that would have saved its room got 404 once the empty meeting had ended. So did that of a removal from an idle room, once a meeting had begun.

**Cause.** `State.target` took a call for the saved room's only if that existed already, and did not count a removal among the calls that outlast a meeting.

**Fix.** The lock now saves the room, and the removal gets 409.

**Test.** `TestTheRepeatOfAFirstLockSavesTheRoom`.

**Cost.** None. Once the log of an unsaved room has gone there is no such room, and the repeat still gets 404.
