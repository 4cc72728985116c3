# 1412. Idempotency keys lapsed during an outage

**Found by** a model that tested the admin API under faults.

**Showed as.** A call reached its room just as the store stopped for 610 s. Its repeat, 5 s after the store was back, took effect again or got a false 404.

**Cause.** A key lapses by the room's clock, which runs on in an outage.

**Fix.** A repeat is now matched by the time of its first try, so a lapsed key still answers it, while a new call may use that key afresh. From version 5 such a key is dropped, and its log freed, only by the entry that already passes other deadlines.
The owner puts that entry off by as long as it has been without the store.

**Test.** `TestAnOutageDoesNotCountTowardsTheTimeForARepeat`.

**Cost.** One small entry, and logs that stay longer on an owner that has seen an outage. A successor knows of no outage, and a deadline for a move drops lapsed keys too, so either leaves only 30 s. A room at its limit of keys, or in an unfinished upgrade, drops them by the clock as before.

The same model saw by reading that the repeat of a `POST /rooms` with no new setting started another meeting, where the manual says 409. It was right: see `TestARepeatedCreationDoesNotFollowAMeetingThatPeopleCameToWithAnother`.
