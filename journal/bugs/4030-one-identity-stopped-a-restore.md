# 4030. One removal made a day's backups impossible to restore

**Found by** a model that tested backups and lost disks.

**Showed as** `lantern restore` stopping at the same place every time, after the app had once removed an identity that ends with a slash. With two shards, 212 of 400 saved rooms stayed lost.

**Cause.** A removal takes any identity, and the restore held each to the rules for tokens. The command gave up all its calls at the first refusal.

**Fix.** A restore checks no identity but for its length. A room that fails is named in the gateway's answer, and the command goes on, tries it again, and names it at the end. See [the restore by dates](../restore-by-dates.md).

**Tests.** `TestARestoreTakesAnyIdentityAndTheLaterOfTwoBackups` in `cmd/lantern` failed before. `TestARestoreGoesOnPastRoomsThatFailAndNamesThem` in `backup` plays the command's passes in virtual time.

**Cost.** A room that keeps failing holds the command's end back by a minute.
