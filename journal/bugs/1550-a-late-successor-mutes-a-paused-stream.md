# 1550. A late successor mutes a paused stream

**Found by** a model that tested the fix of [bug 1490](1490-the-end-of-a-pause-could-be-replayed.md), which caused it. **Fixed for senders that make RTCP reports and [skip no sequence numbers](1660-a-sender-that-skips-numbers.md).**

**Showed as** 12 to 20 s of a WHIP encoder's speech lost, when its pause spanned as long a time in which the room had no worker.

**Cause.** A successor refuses as much as the old owner could have forwarded until the takeover. It does not know when that owner really stopped.

**Fix.** The publisher knows what it has sent, and says so in each sender report, with the time by its wall clock. The log now has the stream's first index and that clock's offset.
A report that was made over 200 ms after the takeover shows which indexes are new, and those are taken whatever their timestamps say. A recorded report is too old for that.
A sender whose count falls short of the packets that came is not believed. The same rule mends a pause in a store outage, and one that began too late to be logged.

| Other options | Why not |
| --- | --- |
| End the doubt when the store saw the owner's links close | A proxy or a firewall can close them for an owner that goes on forwarding, which is the case of bug 1490 again |
| Ask the relay when the owner last announced | A relay passes packets on for 10 s more, and the client may have used another |
| Take a packet whose transport-wide number follows a live one | ffmpeg sends none, and the number comes round again within minutes |
| Drop the bound of bug 1490, and always wait for a report | That is less code, and closes what is left of that bug. But a plain crash would then cost up to 5 s of speech, where it costs under one |

**Cost.** One more log entry for each stream of a standard client, and two more fields, which the last release ignores.
The proof trusts that the sender's wall clock and sequence numbers did not leap ahead while the old owner could not log. The promises list that beside timestamps that leap.

**The review,** by another model, found that a replayed report could set the clock of a muted stream. Only one that covers a live packet now does.
If every report that an owner got was held up for over 200 ms, the clock is wrong by the excess, and so much from before the takeover can be replayed.

On real processes, with no worker for 8 s, ffmpeg, Chromium and Pion waited 8.6 to 9.0 s before the fix, and 0.2 to 0.4 s after it. Each was run once.

**Left.** A stream that resumes before its next report loses what comes until then, within the old bound. With no report at all, the successor sees the same bytes for a resumption as for a replay.

**Tests.** `TestAPausedStreamThatReportsLosesNothingInACrash` failed before. `TestNoSenderReportLetsAReplayIn` fails without the check of the date, and without that of the count.
`TestAPausedStreamWithNoReportsLosesLittleThoughItsRoomWaitedForAWorker` is expected to fail.
