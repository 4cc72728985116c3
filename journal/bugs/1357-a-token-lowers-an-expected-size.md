# 1357: After an upgrade, a token can lower a meeting's expected size (open)

**Found by** a model that tried to break the fix of bug 1037.

**Seen.** A meeting began under the release 9f26f971 with an `expected_size`. After `lantern upgrade finish`, a join whose token had a smaller one lowered it.

**Cause.** The size now comes from the room's log, and the release seems to have kept it only in the store. No fix was tried, and no test shows it yet.
