# 2811. A restore took old settings for new, because they had been used

**Found by** a model that copied a shard's disks while six rooms met, locked those rooms, made a backup, and then went back to the copies.

**Showed as** `lantern restore` naming the six rooms as newer than the backup, and strangers getting into all of them. Six idle rooms were restored rightly.

**Cause.** The restore dated saved settings by their expiry, and never replaced those of a room with a log. The old disks had logs, and a log's end renews the expiry, as any join does.

**Fix.** The date is the timeline's `configured`, which the log has and then bequeaths. For a room with a log, its owner decides, and also changes a running meeting that still has the old settings.

**Tried first.** The store stamped each saving with a new field. Setting the same values again then had to be a saving too, or a restore would have undone an app's repeated lock. That rewrote up to 64 KiB for each repeat, and a store that was short of memory refused such a lock. The timeline already moves at such a call.
Its price is that a moderator's change to one meeting also keeps the room's old settings. The restore names that room.

**Tests.** `TestOldSettingsGrowNoNewerByBeingUsed` in `store/lead`, and `TestABackupReplacesSettingsInALogUnlessSomebodyHasSetThemSince` in `room`.
