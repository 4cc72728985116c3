# 68. Ghost seats, a room that never stopped moving, and all-hands on one worker

**Found by** a model that tested overload. The third was known from the whole fleet's run.

**Showed as, and cause.**

- With two shards, `FULL` after a crash. A shard took the people of a failed worker's last heartbeat, less its own, for those of other shards, though these had moved too.
- A room with heavy video moved every 30 s. Balance reckons a room's load by its seats, so it always expected the move to even things out.
- Five all-hands began on one fresh worker, since each was one person when it was placed.

**Fix.** A failed worker has nobody in other shards. A room remembers how full the worker was that it left, and stays if its new one is as full: the room is the load.
With five workers or more, one gets at most two of five unannounced rooms that begin within 2 s, unless the rest are 70% full.

**Test.** `TestAFailedWorkersPeopleCountOnce`, `TestARoomThatIsItsWorkersWholeLoadStopsMoving`, `TestRoomsThatStartTogetherDoNotAllGoToAFreshWorker`.

**Cost.** A fresh worker fills more slowly in a rush. A heavy room still moves once.

## On a busy machine it still moved

The probe was wrong once while the machine was busy. We suspected the rules of [86](086-neighbours-bursts.md) or [361](361-restart-spends-the-reserve.md), but it is no regression: 515e93a and b017cd2 were each wrong in three runs of four, beside four busy loops on four cores.

**Cause.** "As full" meant within 0.05, at every step. A trace showed a steady room's fill swinging from 0.38 to 0.47 every few seconds, and the fill that it had left was often taken on the way up, at 0.34.

**Fix.** The move is judged once. If within 30 s the new worker is heavy beside the old one, the room is the load. It then stays until its worker is at 0.7, and 0.2 above the fill that it left, or halfway from that fill to 1 if that is less.

**Test.** The two cases with bursts in `TestARoomThatIsItsWorkersWholeLoadStopsMoving` failed before. `TestAWorkerThatBalanceHasFilledShedsRoomsOnceItIsHot` bounds the price. Under the same load the probe is right in eight runs of eight.

**What failed.** Asking only whether the new worker had become as full: a takeover does that too, and `TestWorkersThatHaveAllDiedYoungStillShareTheRooms` failed. A band of 0.2 either way did not hold through larger bursts.

**Cost.** Small rooms that moved together with a heavy one stay with it. A new leader knows none of this, so the room moves once more. So it does after a burst that passes 0.7:
on cores so overloaded that clients ran seconds late, three runs of eight had one or two late moves, probably for those two reasons.

## That fix kept a room on a saturated worker

**Found by** a model that tested it, in two runs of two. b017cd2 was right.

**Showed as** loads of 1.00, 0.03 and 0.03 for the 54 s watched, and a join that got `FULL`. A meeting had left a worker at 0.87, and the hall beside it on the next had then started video.

**Cause.** At first the threshold was always 0.2 above the fill that the room had left. No load is over 1, so from 0.8 on it could not be met. Hence the halfway mark.

**Test.** `TestAHeavyRoomMovesAgainOnceItsWorkerIsSaturated` failed without it. The finder's two scripts for balance were right in one run each.

## The halfway mark brought the moves back

**Found by** a model that tested it, in three runs of three, with a room that loads any worker to 0.95 or more. It moved 4 or 5 times in 240 s, and once before that mark.

**Cause.** Near a full load the margin shrinks to nothing, so noise passed it.

**Fix.** The margin is at least 0.05. So a room that left a worker at 0.95 or more is not tried again, and that worker's other rooms must go.

**Test.** `TestARoomThatAllButSaturatesAnyWorkerStopsMoving` failed before.
