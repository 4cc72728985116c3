# 1523. The first late mover shut the rest out

**Found by** a model that tried to break the fixes of [1401](1401-late-passes-met-their-own-meetings-lock.md) and [1411](1411-an-empty-class-ended-on-their-way-back.md).

**Showed as** two of three calls that ended. They were 35 s late for a saved, locked class that had ended empty meanwhile.

**Cause.** The first of them started a meeting, which to the others looked like a later appointment.

**Fix.** For passes, a meeting that a mover starts counts as having begun at her move.

**Test.** `TestAMeetingThatEndsEmptyTurnsNobodyBackWhoIsOnHerWay` now has them 35 s late, and fails without it.

**Cost.** One more date in that join and in the timeline.
