# 1550. A late successor mutes a paused stream

**Found by** a model that tested the fix of [bug 1490](1490-the-end-of-a-pause-could-be-replayed.md), which caused it. **Still open.**

**Shows as** 12 to 20 s of a WHIP encoder's speech lost, when its pause spans as long a time in which the room had no worker.

**Cause.** A successor refuses as much as the old owner could have forwarded until the takeover. It does not know when that owner really stopped.

We worked through these, and built none:

| Option | Why not |
| --- | --- |
| End the doubt when the store saw the owner's links close | A proxy or a firewall can close them for an owner that goes on forwarding, which is the case of bug 1490 again |
| Ask the relay when the owner last announced | A relay passes packets on for 10 s more, and the client may have used another |
| Take a packet whose transport-wide number follows a live one | ffmpeg sends none, and the number comes round again within minutes |

We kept the fix of bug 1490, because the replay window must not widen. The last release lost more in this case: the whole length of the pause.

**Test.** `TestAPausedStreamLosesLittleThoughItsRoomWaitedForAWorker` is expected to fail.
