# 87. Small losses around drains and outages

**Found by** a model that read this journal, where the audit had excused two of them as false alarms.

**A worker sent under keys that a client had given up.** A handshake's keys waited out an outage, and the worker began to send when they committed. Now, if they have waited for a second, it sends
the last flight, and media only after the client's next check or packet. `TestAClientWhoseKeysCommitLateIsSentNothingUntilItAnswers` failed before. That costs a client that did wait up to one check's interval.

**Audio that is held up across a drain is lost. This is open,** and `TestAudioThatIsHeldUpAcrossADrainIsStillHeard` shows it. Video goes over RTX. For audio we weighed these, and built none:

| Way | What it breaks |
| --- | --- |
| Fill the hole under the new epoch | A later epoch's indexes are all higher (P5) |
| Fill it under the old one | The client's gate drops it (P3) |
| Send it under a new index | Timestamps go back (P5) |
| Carry it as the next packet's redundancy | Nothing, but Firefox takes none, and the frame must be the one just before for any other listener. This is the one to try |

**A repair after a drain can cost a browser a keyframe. This is open too,** and has no test. The SDK's gate sees whole frames, with the epoch of their first packet, and P3 makes it drop one that is completed after a newer.

**Two that seem to have no fix.** A client with no gateway loses a slot whose block runs out in an outage. A new SSRC must be known to the log or to the client before it is used, or a successor could use it again,
and both are out of reach. And a stopping worker relays for 60 s. A client with no signalling cannot learn a new route, so the only alternative is a worker that never stops.

## From bug 98

**SRTCP's E flag was not read,** so a stack that only authenticates its RTCP lost all of it. `TestRTCPThatIsNotEncryptedOpensIfItIsAuthentic` failed before, under both profiles. Three more stay as they are:

- **A zombie's sender reports** can be out of order with its successor's, by the difference of their clocks. The successor's first RTCP moves the receiver's replay window past the zombie, so none is accepted after it.
- **A fourth talker** waits 100 ms for the slot of one who has stopped, since a shorter silence may be jitter. Audio cannot be squeezed, so to replay that time would delay all the rest of her turn.
- **The three windows for replays after a crash** are those of [replays.md](../replays.md). The third now lasts half a second wherever the successor can reach the old owner ([29](029-zombie-keeps-the-removed.md)).
