# 122. A host's burst of grant changes was half refused

**Found by** a model that tested the room's rules on real processes. The fix of [42](042-owner-backlog.md) brought it out.

**Showed as** `UNAVAILABLE` for 459 to 597 of 950 changes, which a host sent at once to a room of 1,500.

**Cause.** Each change of grants looked at every track in the room, and that time was charged to her share.

**Fix.** It looks only at its subject's tracks. A takeover still looks at all.

**Test.** `TestAChangeOfGrantsLooksOnlyAtItsSubjectsTracks` holds the rule, and fails if `OwedAfter` looks at every track. No test shows that the owner calls it, as only the time would differ. On real processes none was refused, in one run.

**Cost.** None.
