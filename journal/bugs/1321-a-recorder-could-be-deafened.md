# 1321. The admin API could take a recorder's grants

**Found by** a model that read the fixes of who gets into a room.

**Showed as** an accepted `subscribe: false` for a recorder, in the simulation.

**Cause.** [1046](1046-hidden-grants-could-not-change.md) allowed changes to all who are hidden, and recorders are.

**Fix.** The change is refused for them.

**Test.** `TestARecordersGrantsCannotBeChanged` fails without it.

**Cost.** None.
