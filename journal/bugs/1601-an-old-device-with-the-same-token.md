# 1601. A device that had missed a move ended her newer call

**Found by** a model that tested moves between rooms.

**Showed as** a phone that was told `replaced` when her laptop woke and followed an earlier move. Both had the same token.

**Cause.** The room told a stay that a token had begun from one that the pass had begun by the token's dates.

**Fix.** Each stay records when the app asked for it, or the date of the move that led to it. A pass gives way to any stay with a later date.
A move is always dated after the stay that it ends, so that two shards' clocks cannot make her own last stay look newer.

**Test.** `TestADeviceThatMissedAMoveGivesWayToALaterOne` fails without it.

**Cost.** 10 bytes for each stay.
