# 4002. Two small tests failed by chance

**Found by** a model that repeated the quick tests of 614bbe3f some thousands of times.

| Test | Failed | Cause | What ended it |
| --- | --- | --- | --- |
| `handshake.TestAHandshakeThatIsSentTooMuchEndsAtOnce` | 6 of 100 runs of its package, under the race detector | The reason for a handshake's end was read from a child context, which a cancellation could reach after the connection had closed. Only a line in the log was wrong | The handshake has no contexts now. It keeps its first failure under its lock |
| `client.TestAWorkerThatWakesSoonGetsASecondReport` | 38 of 6,000 runs | The phase of the client's routine checks came from an unseeded generator | The test sets the routine check itself, at each of 36 moments |

Both were already gone when we came to them, with the work on DTLS and on the client's timing. We first applied the proposed patch to the client's rig, and took it out again once the test had passed 2,000 of 2,000 runs without it. The handshake's test passed 1,500 of 1,500 under the race detector.

**Cost.** None.
