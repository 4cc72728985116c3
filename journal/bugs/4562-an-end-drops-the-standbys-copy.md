# 4562. A meeting's end dropped its standby's copy

**Found by** a model that tried to break the fix of [bug 2230](2230-lost-disks-opened-meetings.md), on real processes.

**How it showed.** Somebody was removed, or a lock was saved, and the meeting was ended. The owner was then lost together with the disks. The removal and the lock were gone, and old disks brought the meeting back.

**Cause.** A room had no standby once its meeting had ended.

**Fix.** Every log has one, with a meeting or without. An end is sent to it at once, and so is each trim of an ended log, since no later record would tell of that. The next meeting chooses its standby afresh, because a log weighs nothing and many may share one.

| Option | Why not |
| --- | --- |
| A former standby keeps its copy for a while | It would hear of no later change, and could put old settings over newer ones |
| Only logs with removals or saved settings keep one | The store would have to keep that fact, and a plain end would still be undone |

**Tests.** `TestAMeetingsEndOutlastsAnOwnerThatIsLostWithTheDisks` has lost its mark. `TestARemovalOutlastsItsMeetingAndAnOwnerThatIsLostWithTheDisks` adds drains, crashes and a new leader, and `TestALockThatIsSavedBetweenMeetingsOutlastsAnOwnerThatIsLostWithTheDisks` a log that has had no meeting.

**Cost.** An ended log takes a second worker's memory too, and the leader looks at it twice a second.

**Left.** A log goes once nothing depends on it, 30 s after a plain end. Disks from before that end then bring back a meeting that nobody is in, as they bring back any room that was deleted. Its people are [not billed again](4881-old-disks-billed-a-session-again.md).
