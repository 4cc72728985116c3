# 510. A stay that a restore lost replaces a phone that joined before the era. Open

**Found by** a model that tested the fix of [481](481-end-before-a-late-era.md) on real processes. The build before that fix does the same.

**Showed as** this, in three runs of three. Ada joins a meeting that the restore loses, and goes offline. After the restore, and before the era, she joins on her phone, in a meeting with a lower life.
Her first client then joins again by itself, and the phone is put out. That does not happen with no restore, with equal lives, or if the phone joins after the era.

**Cause.** `checkPrevious` orders an identity's stays by life, and the lives of two histories have no order.

**No fix was tried,** for lack of time. [400](400-removal-before-a-late-era.md) ranks a removed stay last by raising its life, but that would refuse the phone's own rejoin. A stay's record would need to say that it began after the comparison.

**Test.** `TestAStayThatWasLostReplacesNoPhoneThatJoinedBeforeALateEra` is expected to fail.
