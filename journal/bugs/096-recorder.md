# 96. The recorder lost speech, and failed in silence

**Found by** a model that tested the Go client, and by one that tested ordinary faults of hosts.

| Showed as | Cause | Fix |
| --- | --- | --- |
| 40 ms of everybody's speech missing after a crash, and any frame that was overtaken | A frame whose `Captured` stepped back was taken for a repeat | On one stream the RTP timestamp decides. A late frame is put in its place, if its cluster has not been written |
| No files, no log and status 0 with UDP blocked | It watched no callback of trouble | It logs failed dials, waits, pauses and lost media, and fails if it never had media |
| An empty file after SIGHUP or SIGPIPE | It died of both, and wrote a cluster only when a later frame came | It stops cleanly at the first and ignores the second. A silent track is written within 2 s |
| A rejoin after the token's hour ended the recording | No `RefreshToken` | It takes a command that prints a token |

**Tests.** `TestEachFrameOfSpeechIsWrittenOnceAndInOrder` and `TestTheRecorderInTrouble` fail with each of the first three fixes taken out. The second gets its token from a command, but plays no rejoin.

**Cost.** The two frames after a correction of the clock are placed 1 ms apart.
