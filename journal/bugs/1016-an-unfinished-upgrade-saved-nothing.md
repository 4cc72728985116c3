# 1016: An unfinished upgrade saved no room

**Found by** a model that tested the operator's tools. The manual listed it as a known issue.

**Seen.** Until `lantern upgrade finish`, and after a restore from before that, `POST /rooms` answered 200 and saved nothing. A restore in that time was only partly fenced.

**Cause.** A cluster could run at version 3, whose format has no saved rooms, and the call was not refused.

**Fix.** That mode is deleted: see [version 5](../version-5.md). At version 4, which an unfinished upgrade now has, a call either works as in the last release or is refused.

**Tests.** `TestALockOutlastsAnEmptyRoomBeforeTheUpgradeIsFinished` and `TestASessionThatARestoreLostReplacesNoPhoneBeforeTheUpgradeIsFinished` were marked as expected to fail, and now pass unchanged.

**Cost.** The release c2244db cannot run beside this build, and cannot open its data again once this build has led.
