# 4034. The last backup could not replace an older one's settings

**Found by** a model that restored the wrong file first, and one old disk with a meeting on it.

**Showed as** a locked room that stayed open, once named as "changed since" and once counted as brought back.

**Cause.** After a loss the store kept any saved room that had a log, and a restore through a log dated the settings by the present. A meeting kept any policy of its own, however old.

**Fix.** Restored settings keep their backup's date, and a meeting's policy has a date too. See [the restore by dates](../restore-by-dates.md). That also ends the price of [bug 2811](2811-used-settings-passed-for-new.md): a moderator's change to one meeting no longer keeps the room's old settings.

**Tests.** `TestARestoreTakesAnyIdentityAndTheLaterOfTwoBackups` in `cmd/lantern`, and `TestABackupLocksARoomAndItsMeetingUnlessSomebodyHasSetThemSince` and `TestTheLaterOfTwoBackupsWinsAndNeitherOpensAMeeting` in `room`.

**Cost.** Each saved room takes 10 to 16 bytes more for its date.
