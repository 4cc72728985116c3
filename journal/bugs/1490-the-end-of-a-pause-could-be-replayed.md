# 1490. The end of a pause could be replayed

**Found by** the model that fixed [bug 1061](1061-a-paused-stream-was-taken-for-a-replay.md), which had caused it, and had written it into the promises.

**Showed as** up to all that a stream had sent after a pause, forwarded again from a recording. Its owner had died before it could log that the pause was over.

**Cause.** The successor trusted the log's mark of a pause, unless it had seen a store outage itself. It could not know that the old owner alone had been unable to commit.

**Fix.** An owner now logs with each checkpoint that the stream is still silent. What it forwarded unlogged then fits between that entry and the takeover, and the successor refuses just so much.
That is one rule for a kill, a partition and an outage. It replaces three guesses at when the stream had resumed, and the successor's memory of when an outage began.

| Other options | Why not |
| --- | --- |
| Date the doubt by the owner's last heartbeat | A store hears heartbeats while it commits nothing |
| Hold a resumed stream until the log has it, or until a logged lease ends | It would lose nothing in a crash, but a lease would stop forwarding at the start of every outage |

**Cost.** After a crash, the first words of a paused stream are lost: 0.1 to 1 s for each crash in the pause, where it was nothing, and [more if the room waits for a worker](1550-a-late-successor-mutes-a-paused-stream.md). They can be the same bytes as a replay, so no rule can have both.
Three tests that allowed less now allow 700 ms for a crash. A room with such a stream logs two small entries a second. To keep that rare, muted tracks and spare layers are left out, and [so are our own clients](1510-old-sound-was-fetched-after-a-pause.md).
An old SDK that unmutes just before a crash therefore needs a handshake again, as in the last release.

**Left.** Packets that are lost on the way for over a second look like a pause. A recording that has them too can reach past the bound, to what the owner forwarded after the loss and could not log.
ffmpeg sends nothing at all in a pause, so the worker sees the same in both cases. To refuse the one is to bring bug 1061 back for the other.

**Test.** `TestAPauseWhoseEndWasNeverLoggedLetsNoReplayIn` failed before, with up to 250 packets played again.

**The review,** by another model, noted that the bound is in real time. An encoder that flushes a backlog as it resumes can pass it, like any stream whose timestamps leap ahead.
It also noted that a crash at the end of a long outage costs a paused WHIP stream that outage's length, as it did before.
`TestWhatFollowedALongLossUnloggedIsNotPlayedAgain` has what is left, and is expected to fail.

**A second look,** with the sender reports of [bug 1550](1550-a-late-successor-mutes-a-paused-stream.md). To wait for a fresh report would close what is left, but every paused stream could then lose up to 5 s in a plain crash.
To refuse also what a running clock would have stamped in the unlogged time passes the marked test's case, but cuts a second hole in live speech, and misses a loss that a real pause follows. We built neither.
