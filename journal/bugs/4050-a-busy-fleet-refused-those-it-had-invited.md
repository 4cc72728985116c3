# 4050: a busy fleet refused the people of a move that it had answered

**Found by** a model that moved a class back from its breakouts at a load of 0.82.

**Showed as** a move that got 200, whose 20 people were all refused as `FULL`. The app had ended the breakouts, so their calls ended. At a load of 0.74, a move to a room whose meeting had ended did the same.

**Cause.** An invitation was judged for load only if the store had to make a log. The worker's queue, and the start of a meeting, then took each arrival for a newcomer.

**Fix.** `TakeMovers` judges the load, and a refusal leaves everybody in her call with a 503. A join whose invitation is open is not judged for it. The worker's queue leaves every join with a transfer token to the room's owner, which alone knows whether that is so.

**Test.** `TestLoadIsJudgedAtTheInvitationAndNotAgain` failed without the fix, for a full worker and for a crowded fleet.

**Cost.** None that is stored. [The journal of invitations](../invitations.md#an-invitation-binds) has the design.
