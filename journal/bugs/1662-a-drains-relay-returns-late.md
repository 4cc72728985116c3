# 1662. A drain's relay returns after twice a stall

**Found by** a model that tested the fix of bug 1780. It is open.

**Shows as** a gap of 0.83 to 0.93 s after all servers stood still for 0.5 s, and of 3.2 s after 1.6 s, in three runs of three. The Go clients had no gateway and no standby, and their room had been drained. With no drain the gaps were 0.58 and 1.74 s.

**Likely cause.** A client in doubt sends one empty report for each answered check, at doubling intervals. The successor drops the first and only then starts the relay again, so the client waits for one more interval.

No fix was tried, and it has no test.
