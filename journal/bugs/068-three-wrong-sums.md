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
