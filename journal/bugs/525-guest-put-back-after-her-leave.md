# 525. A late copy of her join put back a guest who had left

**Found by** a model that tested what applications build on.

**Showed as** `guest.left`, and then `guest.waiting` or `participant.joined`, for a client whose `Leave` had been acknowledged. Once in, her identity passed a lock.
It took a paused gateway and a crash, or only a stalled first connection.

**Cause.** A participant's leave spends her secret. A guest's only hung up the copies that the owner held.

**Fix.** The leave logs her secret as refused, so a later copy is told to join again, which a client that has left does not do.

**A case that we missed.** Version 2 keeps no refusals, and a model that tried to break the fix showed the bug in a room that had not yet risen. The leave now raises it, and since a third model's find, even if she still waits on another page.

**What we did not choose.** Listing it among the stragglers would answer `GONE`, but keeps an ended log for a day.

**Test.** `TestNoCopyOfAJoinBringsBackAGuestWhoHasLeft` failed before.

**Cost.** One entry for each guest's leave. If the answer to her `Leave` is lost, it ends as undecided.
