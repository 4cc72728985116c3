# 156. A crash to the first version forgot an ended meeting's keys

**Found by** a model that tested upgrades on real processes.

**Showed as** a repeated `DELETE` that ended the next meeting. An upgraded worker had taken the first one, in a fleet that still had the first version, and had then crashed.

**Cause.** Such a log rose to version 2 only when its name was wanted again, and lowering it ignored its keys.

**Fix.** It rises as a meeting with keyed calls ends, and is not lowered to the first version until they have lapsed.

**Test.** `TestAnEndedMeetingsKeysKeepItsLogFromTheFirstVersion`. It fails without the rise, and without the refusal to lower.

**Cost.** With no newer worker left, that name is held for up to 10 minutes.
