# 1223. One room's change of grants replaced all of another's

**Found by** a model that tested moves between rooms.

**Showed as** a lasting mute that was gone in the class. She had entered the breakout by a token, had another grant changed there, and was moved back.

**Cause.** Of the room's own changes and those in the pass, the later set won whole.

**Fix.** The log keeps when each grant was set, and they are merged one by one.

**Test.** `TestTwoRoomsDecisionsAreMergedGrantByGrant` fails without it.

**Cost.** A few bytes for each changed grant.

**What else was considered.** Merging with one time for each set is simpler. But the class can now change a grant while she is away, and that would bring back all of its older values too.
