# 87. Small losses around drains and outages

**Found by** a model that read this journal, where the audit had excused two of them as false alarms.

**A worker sent under keys that a client had given up.** A handshake's keys waited out an outage, and the worker began to send when they committed. Now, if they have waited for a second, it sends
the last flight, and media only after the client's next check or packet. `TestAClientWhoseKeysCommitLateIsSentNothingUntilItAnswers` failed before. That costs a client that did wait up to one check's interval.

**Audio that was held up across a drain was lost.** Its hole is the old owner's, and audio has no RTX. We weighed these:

| Way | What it breaks |
| --- | --- |
| Fill the hole under the new epoch | A later epoch's indexes are all higher (P5) |
| Fill it under the old one | The client's gate drops it (P3) |
| Send it under a new index | Timestamps go back (P5) |
| Carry it as the next packet's redundancy | It waits for that packet, and only one frame fits |
| **Carry it as the redundancy of a packet with no frame of its own** | Chosen |

That packet has a new index and the slot's newest timestamp. Empty blocks put the frame as many places back as its hole, so the Go client hands it over once, under its own index. Released Go clients ignore it.
`TestAudioThatIsHeldUpAcrossADrainIsStillHeard` and `TestALateFrameComesOnceUnderItsOwnIndex` failed before. A throwaway build that held every tenth frame back by 40 ms had Chromium conceal 805 ms in 8 s without such packets, and nothing with them.
It costs one comparison for a late packet.

For Firefox, which takes no redundancy, **no fix is possible** within the promises. A packet of its own has an index below the old epoch's last or above it, and an epoch that is old or new: the first three rows are all the cases.
The old owner could hold the later frames instead, but cannot know whether the missing one will ever come. `TestAudioThatIsHeldUpAcrossADrainIsHeardWithoutRedundancy` is expected to fail.

So it is, in any client, for a frame that is over 341 ms older than the newest, as far as RFC 2198's offset reaches. A model that tested the media path lost 20 such frames in 113 drains.
Only a packet whose timestamp goes back could carry one. `TestAudioThatIsHeldUpFor400msAcrossADrainIsStillHeard` is expected to fail.

**A repair after a drain can cost a browser a keyframe, and we found no fix that keeps P3.** The SDK's gate sees whole frames, with the epoch of their first packet, and must drop one that is completed after a newer epoch has passed.

- It cannot tell that frame from one that the old owner sent whole and the network delayed.
- Sending the first packet again does not change the frame's epoch, as the browser drops a duplicate. Sending the frame under new indexes takes timestamps back.
- Stamping the new epoch sooner only moves the boundary.
- The gate cannot see that a frame is missing, so to wait for it would hold everybody's sound for a repair's round trip at every drain.

**Two that seem to have no fix.** A client with no gateway loses a slot whose block runs out in an outage. A new SSRC must be known to the log or to the client before it is used, or a successor could use it again,
and both are out of reach. And a stopping worker relays for 60 s. A client with no signalling cannot learn a new route, so the only alternative is a worker that never stops.
`TestSomebodyWithoutSignallingKeepsTheirMediaThroughALongOutage` and `TestSomebodyWithoutSignallingKeepsTheirMediaPastADrainsDeadline` are expected to fail.

## From bug 98

**SRTCP's E flag was not read,** so a stack that only authenticates its RTCP lost all of it. `TestRTCPThatIsNotEncryptedOpensIfItIsAuthentic` failed before, under both profiles. Three more stay as they are:

- **A zombie's sender reports** can be out of order with its successor's, by the difference of their clocks. The successor's first RTCP moves the receiver's replay window past the zombie, so none is accepted after it.
- **A fourth talker** waits 100 ms for the slot of one who has stopped, since a shorter silence may be jitter. Audio cannot be squeezed, so to replay that time would delay all the rest of her turn.
- **The three windows for replays after a crash** are those of [replays.md](../replays.md). The third now lasts half a second wherever the successor can reach the old owner ([29](029-zombie-keeps-the-removed.md)).
  `TestAStreamThatBeganJustBeforeACrashIsNotPlayedAgain` shows the second, and is expected to fail. To close it a worker would have to forward nothing that the log has not heard of, which P7 rules out.
