# 2021: a drain drops what a viewer's pacer holds

**Found by** a model that worked on rooms, by reading. It has not been shown on real processes.

**The cause.** `handoff.Decode` drops `HandoffState.Backlogs`, so the fix of bug 801 never runs in a real drain. Video that a viewer on a narrow link still awaited is skipped.

**The bug is open.** No fix was tried, and it has no test.
