# 4505: a guest's removal was not sent to the standby

**Found by** a model that tried to break the fix of [bug 2230](2230-lost-disks-opened-meetings.md), on real processes.

**How it showed.** A waiting guest was removed or denied, and half a second later the owner and every disk were lost. The standby handed the room back without that, in 16 of 16 rooms, and she was a guest again.

**Cause.** Three kinds of entry remove somebody, and the list of those that go to the standby at once had two.

**Fix.** It has the third.

**Test.** `seeded.TestAStandbyHasAGuestsRemovalAsSoonAsItIsAcknowledged` failed without it. The finder's scene is right.

**Cost.** One message to the standby for each denial.
