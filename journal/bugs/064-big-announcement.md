# 64. A large `expected_size` was refused in an idle fleet

**Found by** a model that tested overload.

**Showed as** `FULL` for an announced all-hands as soon as each worker had one small call, and as a drain that never moved such a room.

**Cause.** Announced seats had to fit on one worker like real ones, and had no bound.

**Fix.** An announcement counts for at most the 3,000 that a room can hold. A worker that has seats only for the people who are present is a worse choice, and no longer an impossible one.

**Test.** `TestAnAnnouncementThatFitsNoWorkerIsOnlyAPreference`.

**Cost.** Such a room may have to move, or its neighbours may, when its people come.
