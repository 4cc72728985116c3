# 1260. A repeat with `?life=` ended another meeting during an upgrade

**Found by** a model that tested our fix of 1020.

**Showed as.** With new gateways and an old worker, the repeat of an end that named an earlier meeting ended the running one.

**Cause.** That fix dated every call. The last release's owner ignores `life` in a repeat that has a date, since its own gateways never send both. We had checked only that it ignores the date of a creation.

**Fix.** A call that names its meeting is dated only from version 5.

**Test.** `TestARepeatThatNamesItsMeetingIsNotDatedUntilTheUpgradeIsFinished`.

**Cost.** Until then, such a repeat can lift a later lock in its own meeting, as it could before.
