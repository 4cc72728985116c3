# 101. The simulator took a name's next meeting for a fork

**Found by** a model that recorded a cluster under faults.

**Showed as** 180 `order_fork`s in a run whose people were away until their rooms had ended. Three earlier commits had each excused one such case, so a real fork
([bug 10](010-forked-feed.md)) could not be told from them.

**Cause.** The checker kept one ledger for each name, and ids and positions begin again in a new log.

**Fix.** A ledger for each meeting, and the excuses are gone. An epoch belongs to the newest meeting that began at or before it, so feeds, rosters and late reads of a log
each find their own. Three rules are new: a stay never goes on in another meeting, a join takes effect once in all of them, and no meeting is replaced under its people.

**Tests.** `meetingPlots` plants each of those, beside harmless reuses of a name. `TestFaultsCarryNoJoinIntoTheNextMeeting` plays real processes. With the second
release's servers it found 6 joins that took effect in two meetings, which is bug 10's cause. No feed forked in that run: its clients were told of the end.
The probe `record/sim-fork` was wrong and is right.

**Cost.** Somebody who is missing from a roster after 20 s without signalling counts as a dropped call, and no longer as a lost change too.

**What failed.** A gateway that was frozen for 82 s showed nothing, and nor did one that was frozen for 8 s and then read the join and the close together. The close must be late too: `close_delay`.
