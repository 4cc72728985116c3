# 11. A late copy of a join started the next meeting

**Found by** a model that tested the room's rules. The case of 1,024 departures was known from reading.

**Showed as** a meeting that began again by itself, or a call in the next meeting that ended as `replaced`.

**Cause.** Only departures spent a secret, and a meeting's end was none. Its log was deleted at once.

**Fix.** [An end remembers its people, its log stays for 30 s, and a join from before the horizon must be made afresh.](../late-joins.md) The horizon also follows the departures that are forgotten, in steps of 512, so that it needs no time for each.

**Tests.** `TestALateCopyOfAJoinNeverReachesTheNextMeeting`, `TestALateCopyOfAJoinOutlastsAnyNumberOfDepartures` and `TestAGuestOrAnOldJoinStartsNoMeeting` fail without it. The probe `api/join-after-end` was wrong and is right.
Two older tests expected an ended log to be gone sooner, and now wait for the 30 s.

**Cost.** A meeting that follows another within 30 s needs a claim of the old log, in place of a new one. A join that is in flight at an end, or has waited over 20 s for its room to be made, is made twice. A snapshot has up to 32 KB of secrets' hashes.
