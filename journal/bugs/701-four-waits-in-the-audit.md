# 701. Four waits that the audit found

**Found by** `make audit SEED=3917741027` (the first) and `make audit HOSTS=1 SEED=1388803183`. Each was traced on the tape of one client.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A newcomer had no media for 3.4 s after a store outage | Her keys had waited out the outage, so the worker [waited to hear from her](087-losses-around-handoffs.md). She only listened, and her next routine check was 3.4 s away | The Go client sends a check when its handshake ends. Browsers send RTCP by themselves | `TestTheEndOfAHandshakeIsShownToTheWorker` |
| A room stayed on a worker that none of its people could reach, until the cut healed after 2.7 s | A room moves when most of its people have lost the worker. Its roster had 81, of whom about half had vanished, and were kept for five minutes after a crash. They counted as content | Owners report how many people have neither signalling nor media, and the store leaves those out | `TestPeopleWhoHaveVanishedDoNotKeepARoomOnAWorkerThatTheOthersHaveLost`, `TestOnlyThoseWithNeitherSignallingNorMediaCountAsAbsent` |
| Two clients waited 5.5 s for a gateway whose packets were all dropped | One late pong marks a connection as jammed, and the next pong may then take 5 s. Only a pong cleared that mark, and a client in a busy room has no other cause to ping | A connection that is marked is pinged once a beat, by both clients | `TestOneLatePongDoesNotMakeAGatewaySlowForGood`. The SDK's change has no test of its own |
| A viewer had a gap of 305 ms with no fault, 3 s after a storm | The audit held up one of her packets, and its repair did not come either. She asked again only after 237 ms, which is her smoothed round trip. We infer that a starved worker had answered one check late | The Go client spaces its NACKs by the lesser of its last two round trips | `TestOneLateAnswerToACheckDoesNotDelayASecondNack` |

**Left.** A gateway that falls silent within 5 s of a late pong is still given 5 s, by design.
