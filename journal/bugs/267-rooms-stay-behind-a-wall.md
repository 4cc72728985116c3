# 267. Rooms stayed with workers that no gateway reached, after their old owner was back

**Found by** a model that tested the fix of [171](171-stranded-owner-stops.md).

**Showed as** silence until the partition ended. Gateways reached one worker of three, it lost the store for 6 s, and its rooms were claimed by the others.

**Cause.** When gateways lose most workers, none is failed for it, since their calls go on. But these rooms had no call: nobody could be told their route.

**Fix.** A room that a worker got while every gateway had lost it is rescued, as is one whose people cannot reach it.

**Test.** `TestARoomThatWentToAWorkerThatNoGatewayReachesLeavesItWhenItCan` failed before. On real processes the silence is now 2.1 s, which is the old owner's probation, and still over the 2 s of a crash.

**Cost.** None. A new leader does not know since when a worker has been lost, so it leaves such rooms where they are.
