# 2631. A room that fled to another unreachable worker was slow to flee again

**Found by** a comparison of builds, in which `zone-loss.yaml` had a gap p99 of up to 1,400 ms, against 838. We suspected detours, which were new.

**Cause.** No detour was involved. We logged each client's steps, and in every slow case that we read the room had moved twice. The scenario cuts four workers off from their clients, and names no zones, so a room's standby can be among them.
The first move came after 0.45 s, since a stall of steady media brings a probe. The successor never sent any media that could stall, so its loss was reported only after 0.72 s of unanswered checks.

**Fix.** A Go client whose media had stopped before a drain asks for a probe if the successor has not answered within a stall of its first check.

| Gap p99 in ms, with 60 rooms on four cores | |
| --- | --- |
| b198e301 | 1,000, 936, 733 |
| Before | 1,399, 1,367, 899 |
| After, in later runs | 1,033, 934, 900, 900 |

**Left.** We did not find out why three runs of b198e301 had no such room. The SDK still gives a new owner 600 ms.

**Test.** `TestARoomThatIsRescuedToAWorkerOutOfReachIsReportedAgainAtOnce`.
