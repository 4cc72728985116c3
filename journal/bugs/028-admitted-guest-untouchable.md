# 28. An admitted guest could not be turned away, and had no seat

**Found by** a model that tested the admin API.

**Showed as** 404 for both a denial and a removal, and then the guest walked in. Two were admitted to one seat, and the second was refused at her join.

**Cause.** Between admission and join a guest was neither waiting nor a participant, and each rule knew only those two.

**Fix.** A denial or a removal takes any listed guest. An admitted guest counts toward the cap, and the cap no longer applies to her own join. Replay is unchanged.

**Test.** `TestAGuestCanBeTurnedAwayUntilSheHasJoined`, `TestAnAdmittedGuestHasASeat`. `api/admitted-untouchable` and `api/admit-over-cap` were wrong, and are right.

**Cost.** One who is admitted and never comes holds a seat for 30 s. A room is over its cap if moderators arrive between an admission and its join.
