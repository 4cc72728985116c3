# Reading the code against its libraries, the RFCs and browsers

## The problem

The media path, the gateway and both clients passed their tests, but the same hands had written code and
tests, so they shared their assumptions. This was a second reading by a party that wrote neither, with the
sources of pion (dtls 3.1.16, stun 4.0.1, rtp 1.10.6, srtp 3.1.3) open, and excerpts of libwebrtc and Firefox.
The RFCs' texts were not reopened. Whatever stayed in doubt about a browser was tried in Chromium 156 and
Firefox ESR 153. [store-review.md](store-review.md) did the same for etcd.

## Assumptions that were wrong

| We assumed | In fact | Fix, and its test |
| --- | --- | --- |
| A sender's layers can be switched at any time | Chromium takes their state from the answer, which repeats the offer. A camera unmuted during a handoff's ICE restart stayed off | Switch between negotiations. "a camera that is unmuted in the middle of a negotiation stays on" |
| A replacing track can keep the first one's scales | Chromium drops the top layers of a smaller picture. 320×180 in place of 960×540 arrived as 80×45 | Plan the scales again. "layers follow the viewer's element" |
| Of over 64 SSRCs, the longest silent has ended | It may be a muted camera, while screen shares come and go. A browser never names it again, so it stayed dead | Ended tracks go first, in memory and in the log. `TestAPausedStreamIsRememberedWhileOthersComeAndGo` |
| An application's change can be sent | Over 64 KiB the gateway ended the call. One that did not encode threw again at every resume | The SDK refuses both. `requests.test.ts` |
| A late pong means a dead gateway | It can queue behind a large roster, on every gateway in turn. Only the Go client allowed for that | Patience grows. `session.test.ts` |
| A socket bound to every address answers from the one that was asked | The route picks the source, and ICE takes no answer from another | `IP_PKTINFO`. `TestAnUnboundSocketAnswersFromTheAddressThatWasAsked` |
| Browsers send to any port | libwebrtc's `VerifyCandidate` refuses those below 1024 but 80 and 443, and Firefox's `IsForbiddenAddress` its unsafe ports, such as 10080 | The worker does not start. `TestAWorkerThatNobodyCouldReachDoesNotStart` |
| TURN credentials matter only when a relay opens | So it is in coturn (its issue 774). A server that checks at each refresh cuts the call (LiveKit's pull request 4526) | A day, not an hour, which `--turn-lifetime` now asks for ([1084](bugs/1084-a-turn-allocation-took-a-relays-memory.md)) |
| `exp` is in seconds | The JWT library takes milliseconds as a date 55,000 years away | Refused. `TestTokensFromOtherLibraries` |
| `net/http` routes the path that it is given | It redirects `DELETE /v1/rooms/r/participants/..` to the call that ends the room | Refused. `TestTheAdminAPIGuardsItself` |
| pion's integrity check only reads | It computes the HMAC in the 20 bytes after the datagram, which a custom socket may be using | The slice is clipped. The client's test rig |
| One receiver report covers a publisher | It holds 31 blocks, and eight tracks can have 48 streams. The last never got one | `TestEveryStreamOfABusyPublisherIsReportedOn` |
| VP8 publishers mark where a temporal layer can be joined | The Go client had no way to, so a lowered frame rate lasted until a keyframe | `Sample.LayerSync` |

These held. pion verifies the client's Finished and demands its certificate; drops attributes after a STUN
message's integrity; keeps no state for a forged SRTCP sender; and always writes 15-bit picture ids. An idle
Firefox sent 15 RTCP packets in 25 s beside its checks, so one lost check does not use up the worker's 10 s of
consent. A slot switched between VP8 and H.264 four times and played each time. Both browsers numbered
their MIDs as the SDK expects through 36 screen shares, refused publishes and a new connection.

## Caveats that became fixes

| Caveat | Fix |
| --- | --- |
| An outage between a drain's claim and its successor's hearing of it stopped media once the blocks ran out | A gateway alternates between the new owner and the last one that served the seat, and a replaced owner takes resumes while the store is down. `TestAnOutageBeginsBeforeADrainsSuccessorHearsOfIt` |
| A client that lost its gateway and its worker in an outage saw the transport-wide sequence step back: from 15,339 to 6,188 in the test | The client keeps it, from the `Route` |
| Profiles were open to whoever could reach `--ops` | Loopback only |
| `HTTPS_PROXY` had to be unset on store nodes | The node sets `NO_PROXY` for itself. This has no test |

For the first we also weighed having the old owner send its log to the successor. That would be a second
source of assignments beside the store, and the old owner may not have heard of the claim either.

## The caveat that stays

A replay can pass before a publisher's first live packet after a crash. The client's word on its next sequence
number would end that, but a page cannot learn that number. Holding each first packet until a second one vouches
for it would lengthen every gap, against an attacker who can already delay packets.

## Wrong guesses

- **The first fix for switching layers waited for the negotiation.** In 5 of 6 runs a rejoin then lost its camera:
  a call that is under way when a connection closes never settles, and it held up the next connection's sender.
- **Ranking the SSRCs seemed to be enough.** A successor added those that a track declares before it had matched
  the logged ones to tracks, and so still forgot the paused one.
- **Two more caveats seemed too rare to be worth their cures:** timestamps that step back by an unlogged lead
  (one seed in 5,000), and a silent track's picture ids, from which libwebrtc recovers at a keyframe. The
  [audit](audit.md) then met both. A slot now keeps within its logged lead, and rolls before its ids add up too far.
- **Reading would find the browsers' faults.** The first two rows were found only by playing odd sequences in them.
