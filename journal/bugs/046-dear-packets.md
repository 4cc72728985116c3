# 46. One participant's packets took a whole forwarding loop

**Found by** a model that tested the media path, and one that put the system under stress.

**Showed as** gaps of half a second, or most audio lost, in other rooms, while the sender stayed within every documented rate.
She sent H.264 packets of 452 tiny parameter sets, or NACKs of 5,797 numbers about a screen. Apart from that, a certificate list of 1.3 MB took 1.7 cores,
and a client that asked for new transports began 286 handshakes in 5 s.

**Cause.** Budgets counted packets, and in these four the work was in something that a packet multiplies. Each parameter set was compared with all that were kept, and each NACKed
number with all that were owed. pion parses a handshake's messages again for each datagram. The count of handshakes lay in the peer, which a new transport replaces.

**Fix.**

- At most 32 parameter sets are kept, or read from one packet. Beyond that all are forgotten, as they were beyond 1,100 bytes. The packets are still forwarded.
- Each NACKed number is charged, at 20,000 a second. With that the list of owed repairs costs half a percent of a core at worst, by arithmetic, so it stayed a list.
- A handshake ends after 64 KiB, where a datagram counts as at least 512 bytes.
- A participant's transports share one token bucket of handshakes.

**Test.** `TestOnlyAFewParameterSetsAreKeptOrLookedAt`, `TestEachNumberInANackIsPaidFor`, `TestAHandshakeThatIsSentTooMuchEndsAtOnce` and
`TestANewTransportDoesNotResetTheLimitOnHandshakes` failed before.

**The other packets.** We then read the path of each kind for a loop whose length the sender sets. These bounds were read, and not measured.

| Packet | Its longest loop | Charged to |
| --- | --- | --- |
| STUN | One HMAC, and 8 addresses | Nothing: it costs about what receiving it does |
| DTLS after the handshake | The last flight is sent again | The same |
| Forged SRTP | 10 guesses at the rollover count | Nothing, since a forger could spend the budget |
| RTP of no track | 700 header extensions, 64 SSRCs, 4,096 pending arrivals | Nothing. Some microseconds each |
| A late video packet | 1,024 cache entries on each side, and each viewer | The track's budget |
| A hole | 500 numbers, and 1,000 holes a layer at each tick | The same, by its length |
| Redundant audio | 350 block headers | The same |
| Receiver report | 31 blocks by 67 slots | 1,000 messages a second |
| Transport-wide feedback | One status a byte. Runs of losses are counted, and not walked | The same |
| PLI, FIR, sender report | Constant, and what they cause is spaced in time | The same |

What is left takes a flood of some 100,000 datagrams a second to fill a loop, which junk from anybody does too. So we did not charge rooms for their receive time, as the report proposed:
that needs a reading of the clock for each packet.

**Cost.** A token bucket for each NACKed number. A late viewer of a stream that has over 32 parameter sets, and sends them only once, has no picture.
