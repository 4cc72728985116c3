# 1050. Replays after a crash

**Found by** a model that read the journal for what had been left open. **Narrowed, and still open.**

| Window | Now |
| --- | --- |
| A stream that the log has not heard of is not judged | A new stream is logged at its first packet, and not at the next checkpoint. The window is 30 ms and a commit in place of 500 ms. It still lasts through a store outage |
| A replayed ICE check drew a relayed client's ciphertext to another address at a takeover | A keyed client's address now comes from the relay's answer, or from fresh SRTP. A check counts only once no relay has answered for 100 ms |
| Two replayed packets could force a new transport | Unchanged. It needs packets above the logged index, of a stream that sends nothing live, so one that stopped in the last 1.5 s or in an outage |
| A keyframe of the last 30 ms, and what a cut-off owner received | Unchanged |

We considered refusing an unlogged stream until its publisher had sent something that is provably new. A publisher with only that stream has nothing else to show, so a WHIP encoder would be shut out for good.
New keys for such publishers would close the window for our own clients alone, and cost a handshake for each camera that has an idle layer.

**Cost.** A few more checkpoints as people start to publish, at most one in 30 ms for each partition.

**Tests.** `TestAStreamThatBeginsOrResumesIsLoggedAtOnce` and `TestAReplayedCheckDoesNotOvertakeTheRelaysAnswerAtATakeover`. `TestAStreamThatBeganJustBeforeACrashIsNotPlayedAgain`, whose log hears nothing, is still expected to fail.

**A second look,** after [bug 1490](1490-the-end-of-a-pause-could-be-replayed.md). Its bound cannot serve a stream that the log never heard of, since that has no logged timestamp to measure from.
Refusing the start of every stream that begins after a crash would stand in for one, but would cost each new camera or layer its first keyframe for the rest of the call.
Only a commit before the first packet closes the window, and that stops new layers in a store outage, against P7. We built neither.

**A third look.** Take a publisher who has had no packet accepted since the takeover. In one world she began a stream just before the crash, and its packets are now played again. In another she begins it just after.
The successor has the same log, and gets the same bytes at the same times. It must forward the replay, or hold up the live stream until she has answered something new.

| Tried | Result |
| --- | --- |
| Refuse the first half second of such a stream, by its timestamps | Built as an experiment. The first marked test passes, and over a dozen others fail, since live sound and first keyframes are refused after a handoff. It still misses a stream that began in an outage |
| Our Go client names its transport-wide sequence in the answer to a nomination | Weighed by reading. The window already ends at her first live packet, which leaves with that answer. So it gains only for a publisher who is silent, unless nothing is taken before the answer, and a lost answer would then delay her media. No page can do it |

Each buys a takeover's delay for everybody with a defence against somebody who can both record her packets and forge her address. We kept neither.
