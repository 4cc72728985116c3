# 506. A moderator's guest list was empty after a move

**Found by** a model that tested slow stores, and traced by another.

**Showed as** an empty list while guests waited: for 0.6 s after any crash, for 3 to 15 s if the store was slow, and for all of an outage that began just after a takeover. No guest lost her place.

**Cause.** A client empties its list at each attach. A new owner made its first list at a tick with the store up, and showed it once all that was pending had committed.

**Fix.** It makes the list as it loads the log, all of which has committed. Each moderator gets it with her attach.

**Test.** `TestANewOwnerShowsTheGuestsWhileItsCommitsWait` failed before. Its first draft passed without the fix, as the owner had 3.5 s with nothing to commit.

**Cost.** One list is encoded in the takeover of a room that has guests.
