# 396. Joins and admin commands passed the limit on undecided changes

**Found by** reading, by a model that tested what a client can cost.

**Showed as** entries that were added to a room with 4 MiB waiting for a slow store, where `UNAVAILABLE` is promised.

**Cause.** Only participants' requests looked at the backlog.

**Fix.** A first attempt of either is refused as in an outage. A repeat cannot be, since an earlier copy may take effect, so it waits outside the log until there is space.

**Test.** `TestJoinsAndCommandsAddNothingToAFullBacklog` failed before. It was not run on real processes.

**Cost.** While a room's backlog is full, the admin API gets 503 for it too.
