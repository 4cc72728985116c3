# 802. A newcomer gave up a handshake that had all but finished

**Found by** the audit, once ([705](705-the-audits-runs-and-open-finds.md)). She was sent 39 packets under keys that she had given up, and had her media 2.1 s after her join, on three busy cores.

**Cause.** Her keys had committed, and the old owner had sent its last flight and then media. The successor's route came by TCP, and was read before DTLS had dealt with that flight.
The Go client took any new owner's route as the end of an unfinished handshake, and asked for a new transport. Both workers sent under the first keys until that request had committed.

The window is about a millisecond on an idle machine. Fourteen drains, with a join every 12 ms, did not hit it, so we read the cause from the code and then forced it.

**Fix.** If a drain's route says that the keys are in the log, the client holds it until the handshake ends, for 300 ms and a round trip at most. The old owner still repeats its last flight meanwhile, and relays the media.

| On real processes, once each: the last flight | From the route to her first sound | New transports |
| --- | --- | --- |
| Comes just after the route | 5 ms | 0 |
| Is lost until then | 44 ms | 0 |
| Never comes | 331 ms | 1 |

The last row is the price: it waits 300 ms longer than before. It needs the old owner to be replaced between the keys' commit and its hearing of that.

**Tests.** `TestAHandshakeThatADrainOvertakesIsFinished` failed before. `TestAHandshakeThatCannotFinishAfterAMoveIsGivenUp` guards the other side.

**Left.** The browser SDK still makes a new connection at once.
