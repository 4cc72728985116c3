# 1269. Unlocking an empty meeting ended it

**Found by** a model that tried to break the fixes of who gets into a room.

**Showed as** a temporary room that lost its cap and metadata just as its doors were opened.

**Cause.** Since [1051](1051-a-breakout-lost-the-lock.md) an unlock takes the timeout from an hour to 30 s, which had already passed.

**Fix.** A change of policy that brings the default back starts it afresh.

**Test.** `TestUnlockingAnEmptyMeetingLeavesTimeToCome` fails without it.

**Cost.** None. The same report noted that a `PATCH /policy` in that hour changes the meeting, where it used to find none and change the saved room. That follows from the meeting's still running, and the changelog now says so.
