# 53. Ended meetings kept their seats

**Found by** a model that tested the admin API.

**Showed as** `FULL` from a fleet with nobody in it, and drains that never ended, after a few meetings with an `expected_size`.

**Cause.** An ended meeting's log stays for its removals and keys, for up to a day. Placement counted the greater of its people and its `expected_size`, and nothing durable said that it was over.

**Fix.** The end is a trait in the log, and zeroes the announcement. Such a room has no seats, no headroom and no place in the list. [The design](../standing.md) has the format.

**What failed.** A model that reviewed the design found that a late `Sync` of the last meeting could mark the next one as ended, and hide it. A room with people is now never taken for ended on that word.

**Test.** `TestAnEndedMeetingHasNoSeatsAndIsNotListedByAnyLeader`, `TestTheNextMeetingHasOnlyItsOwnAnnouncement`, `TestALateSyncDoesNotEndTheNextMeeting`.

**Cost.** One more commit when a `Sync` reports an end that no leader had logged. `TestSyncRepairsWhatAnOldLeaderNeverSaid` expects it.
