# 267. Rooms stayed with workers that no gateway reached, after their old owner was back

**Found by** a model that tested the fix of [171](171-stranded-owner-stops.md).

**Showed as** silence until the partition ended. Gateways reached one worker of three, it lost the store for 6 s, and its rooms were claimed by the others.

**Cause.** When gateways lose most workers, none is failed for it, since their calls go on. But these rooms had no call: nobody could be told their route.

**Fix.** A room that a worker got while every gateway had lost it moves to one that they reach.

**Later,** the finder's script still saw 2.1 s of silence. The room waited for its old owner's probation, which doubles up to a minute, and a second rescue would have waited for the first one's back-off.
Both guard a call that has something to lose, and this one has nothing. It now goes as in a takeover, to any worker in reach.
Gateways say nothing of a worker while it is failed, so that one may prove to be behind the wall too. The room then moves on.

**Tests.** `TestARoomThatWentToAWorkerThatNoGatewayReachesLeavesItWhenItCan` took 2 s before, and `TestARoomThatNobodyWasToldOfMovesOnUntilAGatewayReachesIt` is for the wrong choice. The script's longest gap is now 0.10 s.

**Cost.** None. A new leader does not know since when a worker has been lost, so it leaves such rooms where they are.
