# 4562: a meeting's end drops its standby's copy. Open

**Found by** a model that tried to break the fix of [bug 2230](2230-lost-disks-opened-meetings.md), on real processes.

**How it shows.** Somebody is removed, or a lock is saved, and the meeting is ended. The owner is then lost together with the disks. The removal and the lock are gone, and old disks bring the meeting back, as they did before that fix.

**Cause.** A room has no standby once its meeting has ended. We had flagged an end to be sent to the standby at once, but the same commit takes that standby away. The flag did nothing, and has gone.

**Neither fix has been tried.** A former standby could keep its copy for a while. But it would hear of no later change, and could put old settings over newer ones once the log has lapsed.
The placer could keep the standby for as long as the log has removals or saved settings. That looks right, and changes how standbys are counted, replaced and released for logs that last a day.

**Test.** `seeded.TestAMeetingsEndOutlastsAnOwnerThatIsLostWithTheDisks` is expected to fail.
