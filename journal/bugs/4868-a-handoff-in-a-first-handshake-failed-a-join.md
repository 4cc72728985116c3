# 4868. With no relay, a handoff in a LiveKit client's first handshake failed its join (narrowed)

**Found by** a model that stopped or killed the room's worker within 250 ms of a join, for a client 120 ms away.

**Showed as** the Go SDK's join failing, and `rtc-node` hearing nothing for 16.8 s.

**Cause.** The client had only the old worker's address. Its gateway asked it to resume, which those SDKs ignore until they have connected.

**Fix.** The gateway sends the new owner's address as a further candidate, and that owner answers checks under the old credentials while the client has no keys. The handshake ends in the gateway, so it simply goes on.

| Try | Right, of the joins played | What was wrong |
| --- | --- | --- |
| The candidate alone | 3 of 6 | `rtc-node` took 6.4 s. It connected late, then obeyed the request to resume with a token that had no call, and joined again |
| No request to resume for 4 s | 7 of 18 | A client that had already chosen the old pair stayed on it, and Chromium and the Go SDK now joined again later than before |
| A higher priority for the candidate, and that wait only for the Rust SDK | 14 of 15 | One join of the Go SDK |

Each row is one run of the finder's case, in which a join is right if she hears within 6 s.

**Tests.** `rtc.TestAClientThatIsStillConnectingIsGivenTheNextOwnersAddress` and `plane.TestAnEarlierOwnersClientGoesOnWithAHandshakeThatEndsInItsGateway`.

**Cost.** The candidate's type preference is 127, which is one more than RFC 8445 allows. All three SDKs take it.

**Left.** By reading, pion keeps the pair that it has chosen. So the Go SDK's join still fails if the worker dies between that choice and the end of the handshake, which is about two round trips. No test shows that, since none of ours can stop a worker at that moment of a real client's handshake.
