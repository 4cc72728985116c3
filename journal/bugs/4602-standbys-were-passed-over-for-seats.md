# 4602. Standbys were passed over for their seats

**Found by** a run on separate machines, in which a zone was killed 17 s after another had come back.

**Showed as** 6,101 of 23,290 people with no pair to their new owner, and gaps of up to 7.9 s.

**Cause.** The logs do not name standbys, so this is inferred, and was then played against the placer. While the first zone was away, all standbys of the second were named in the third.
Those workers had too few seats for a whole zone, so the takeover sent the rest of the rooms to the zone that had just returned.

**Fix.** [Second standbys](../two-standbys.md) return to a zone within about 15 s. Until then, a standby that is short only of seats takes the room if the other cannot. A standby that would be overloaded is still passed over.

| Of about 2,000 rooms in a model of 30 workers, those that passed both standbys | 3 s after the return | 8 s | 17 s |
| --- | --- | --- | --- |
| Two standbys | 1,396 | 676 | 0 |
| And seats do not count | 0 | 0 | 0 |
| The same, with people who cost 70% of their seats | 1,104 | 0 | 0 |

**Cost.** A worker can have more people than seats after a takeover, until balance has moved rooms away.

**Test.** `placement.TestAZoneThatIsLostJustAfterAnothersReturnGoesToItsStandbys`.
