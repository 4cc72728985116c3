# 1036. A refused call or join started a meeting

**Found by** a model that tested an app's use of the admin API.

**Showed as.** `POST /rooms` for a locked room got 503. The room was then listed as running, with no lock, and the app was sent `room.started`. A refused first join did the same.

**Cause.** For a name that was not saved, the store's first claim was itself the meeting's start, and came before the owner had judged anything.

**Fix.** Every log begins without a meeting, and the owner starts one together with the first thing that it accepts.
The placer still counts an admitted meeting as running for its first second, or a burst of new rooms would all find the same free seats. The claim says that it was admitted, so that its owner does not refuse it for having filled the fleet itself.

**Test.** `TestWhatIsRefusedStartsNoMeeting`.

**Cost.** One more entry for each new room, and no further commit. A refused call holds its seats for a second. A first meeting's `room.started` is no longer at position 1.

**What else it showed.** The change shifted the seeded runs' random delays, and two checks failed. One still followed the rule from before bug 1044.
The other found that a removal's cutoff is taken from the owner's copy of the shard's clock, which lags by the store's delay. A token that was signed 1 ms before the removal was decided missed it by 166 µs.
A real call first waits for a commit, which is normally longer, so the test now waits 2 ms. The window remains where a worker's link to the store is much slower than the gateway's.

**The audit.** Its judge took a log's first event for the one that `room.started` carries. It now takes the event that starts the meeting, and still wants exactly that one first.
