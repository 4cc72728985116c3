# 1662. A drain's relay returns after twice a stall

**Found by** a model that tested the fix of bug 1780.

**Shows as** a gap of 0.83 to 0.93 s after all servers stood still for 0.5 s, and of 3.2 s after 1.6 s, in three runs of three. The Go clients had no gateway and no standby, and their room had been drained. With no drain the gaps were 0.58 and 1.74 s.

**Likely cause.** A client in doubt sends one empty report for each answered check, at doubling intervals. The successor drops the first and only then starts the relay again, so the client waits for one more interval.

**Fix.** The client's back-off begins afresh when a worker answers after checks had gone unanswered. In one run of the finder's script, the gap after 1.6 s fell from 3.2 to 2.06 s. `TestAWorkerThatWakesSoonGetsASecondReport` failed before.

**Cost.** A client in doubt on a lossy path sends a few more checks.

**If only the successor stood still,** the old owner answered every check, so the client backed off as before. A stall of 1.2 s gave a gap of 1.6 s. Sending the successor's marker at once was tried, and gave 2.2 s.
The fix of [bug 2040](2040-a-stall-silences-a-quiet-viewer.md) ends that, since the successor no longer waits for a report.
The marked test had asked the client not to back off. `TestASuccessorThatStalledAloneWaitsForNoReport` takes its place: the listener sends nothing at all, and must hear her room within 200 ms of the store's return. It failed before.
