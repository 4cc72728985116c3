# 401. A slow store dropped guests who had changed gateway

**Found by** a model that tested the latest fixes.

**Showed as** 20 guests who were logged as having left, when their gateway crashed while commits took over 5 s. Nobody could admit them, and a lock then turned them away.

**Cause.** A guest counted as present only once her repeated join was held, which follows a commit.

**Fix.** Any open join of hers counts.

**Test.** `TestAGuestWhoseRepeatedJoinWaitsForTheStoreKeepsHerPlace` failed before. Of two runs of the finder's script, one let all 20 in. In the other 6 got in,
and the script's own repeats of the other admissions met the limit of 200 requests a second.

**Cost.** A room with guests walks its sessions at each tick.
