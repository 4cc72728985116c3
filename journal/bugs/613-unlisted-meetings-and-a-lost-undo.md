# 613. Running meetings were not listed, and an undo did nothing

## The list

**Showed as** meetings that `GET /rooms/NAME` described and `GET /rooms` lacked, 20 times of 20, after a takeover in which the new owner's packets to the store were lost for a second.

**Cause.** The store keeps one flag for a room whose meeting is over. It took that flag from any append, even a late copy from before the next meeting began. A worker's `Sync` had the flag too, with no position at all.
A guard there looked at the number of participants, which misses a meeting that the admin API has made.

**Fix.** An append that adds nothing sets the flag only if it ends where the log ends. The flag in `Sync` is no longer sent or read: it served leaders that did not store it, and those can no longer run.

**Test.** All three cases of `TestLateWordOfAnEndDoesNotHideTheNextMeeting` failed before. The fix costs nothing, and removes a map from the leader.

## The undo

**Showed as** a worker that came back drained after `lantern workers drain --undo`, if it had been out of touch for 30 s and the store had changed its leader.

**Cause.** A drain was stored by the worker's id, and an undo gives its name. Only the leader that had seen the worker knew both.

**Fix.** The batch's header has a hash of the name beside each id. It is written once the cluster's upgrade is finished, since the previous release could not read it.

**What we did not choose.** Storing the drain as a cordon of the name would also drain the worker's replacement, which a drain must not do.

**Test.** `TestAnUndoByNameReachesAWorkerThatIsAwayUnderANewLeader` was marked as failing, and now passes. Each drain costs a batch up to 10 more bytes.
