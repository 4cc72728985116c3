# 1061. A paused stream was taken for a replay

**Found by** a model that tested WHIP, and one that tested browsers.

**Showed as** a minute of lost speech after a crash, from a microphone that had been off for a minute before it.

**Cause.** A successor [refuses what was due before the takeover](../replays.md). Chromium and ffmpeg stop their RTP clocks in a pause, so all that followed was late by the pause's length.
Only audio with a logged mute was exempt, and a WHIP client can neither log a mute nor be asked for new keys.

**Fix.** The log marks any stream that has been silent for a second. If the next packet goes on from the logged timestamp, the clock stood still, and the successor dates the stream afresh.
The fence itself is unchanged. The new date is the earliest at which the stream can have resumed without the log's hearing of it:

| The packet comes | Taken to have resumed | Lost |
| --- | --- | --- |
| Over 300 ms after the takeover | Now | Nothing |
| Sooner, so it may have been flowing to the old owner | Half a second before the crash | Under a second |
| After a takeover that follows a store outage | Before the outage | At most the time from then to the takeover |

An owner logs such a resumption at once. A successor with doubts [logs them](1277-a-second-move-forgot-a-pause.md) for the next one. The last release ignores the mark, so it needs no new version.

| Other options | Why not |
| --- | --- |
| Trust the index of every silent stream | A mark goes stale when the log misses a resumption. A stream whose clock runs, such as a screen, would then be open to replays that are refused today |
| Hold a resumed stream until the log has it | Every first word waits, and none is heard in an outage |
| End a WHIP session whose stream stays refused | The call is lost |

**The review,** by another model, found that a stream whose first second is lost on the way would still be refused. Audio now allows for the indexes that it has skipped. Video cannot, as a frame has any number of packets.

**Cost.** Up to two more log entries for each pause.

**Since replaced** by [bug 1490](1490-the-end-of-a-pause-could-be-replayed.md), for this reason. Suppose that a stream with a stopped clock resumes and pauses again while its owner alone cannot log, and that the owner then dies. A recording of that is the same bytes as a live resumption, and is taken once.
It was refused before, together with every live resumption. A pause that began in the last 1.5 s has no mark, and costs its own length.

**Tests.** `TestAStreamThatPausedBeforeACrashIsPlayedAsSoonAsItResumes`, `TestAPauseThatBeganJustBeforeADrainOutlastsACrash` and `TestAStreamThatResumedJustBeforeACrashIsNotPlayedAgain` failed before.
`TestAStreamWhoseClockRanThroughAPauseIsNotPlayedAgain` and `TestWhatWasSaidBetweenTwoPausesInAnOutageIsNotPlayedAgain` guard the other side.
