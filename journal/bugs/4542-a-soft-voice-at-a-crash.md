# 4542. A soft voice that began at a crash lost 400 ms

**Found by** a model that tested the fix of [bug 4301](4301-a-murmur-took-the-speakers-slot-at-a-crash.md), which had caused it. It was never released.

**Showed as** up to 400 ms missing from the only speaker, at -43 dBov, at four crashes of five.

**Cause.** All three slots were reserved for people who had long been silent, and were closed to anything below -40 dBov.

**Fix.** Whoever is alone may take a reserved slot, by the rule of [bug 4540](4540-silent-holders-shut-a-speaker-out.md). She now loses 60 ms at most, as in 614bbe3f. That fix caused [bug 4545](4545-the-first-murmur-took-the-speakers-slot.md).

**Test.** `speaker.TestAReservedSlotIsKeptOnlyFromAMurmurAmongOthers` failed before.
