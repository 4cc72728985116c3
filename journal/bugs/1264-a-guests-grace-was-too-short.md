# 1264. A waiting guest was told that her token had expired

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** guests who were put out after their gateway had been away for 7 s, in an unfinished upgrade or before a store outage.

**Cause.** The fix of [1044](1044-a-dropped-guests-expired-token.md) gave no time to come back before room version 5, which we had thought a fair cost, and afterwards counted outages.

**Fix.** An older log keeps the old rule. In a newer one her time ends by an entry, as a pass's does.

**Test.** `TestNeitherAnOutageNorAnUpgradeCostsADroppedGuestHerToken` fails without it.

**Cost.** Her time is between 30 and 60 s, and a handoff restarts it.
