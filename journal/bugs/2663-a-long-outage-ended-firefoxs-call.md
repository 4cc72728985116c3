# 2663: a long outage ended Firefox's call

**Found by** a store outage of eight minutes under real clients, on the day that gateways began to [acknowledge only what has committed](../acknowledging-commits.md).

**Showed as** a rejoin of Firefox 140 after 363 s, which the outage refused. The Go and Node SDKs went on.

**Cause.** Her SCTP gives up at the eleventh timeout in a row, and a SACK that acknowledges nothing new evidently does not start that count again. Timeouts of 1, 2, 4, 8, 16, 32 and five times 60 s make 363.

**Fix.** A chunk that has waited for two minutes is acknowledged anyway. If her gateway crashes before that outage ends, those packets are lost, and she must join again once she sends another. Firefox then came through the same outage, and caught up in 1.1 s. The test is `TestALongOutageDoesNotUseUpTheClientsTimeout`.

**That fix lost packets,** which a model found by reading the promises: P7 says that nothing is accepted and then lost. It also applied to the three SDKs that did not need it.

**The second fix.** Her count of timeouts starts again at any new acknowledgement, so one chunk in four minutes is enough. That chunk goes into her token, and is acknowledged once her socket has answered a ping behind the token. A successor takes it from there.
We did not give the copy to the room's owner, which an outage may take with it. `TestALongOutageAcknowledgesOnlyWhatACrashCannotLose` and `TestALongOutageAcknowledgesNothingUnsafe` replace the test above, which asked for the very acknowledgement that lost packets.

**Cost.** In such an outage her token grows by up to 6 KB, which holds three full chunks or about a hundred small ones. After that nothing is acknowledged, so Firefox 140 ends her call after 16 minutes at the soonest.

## A gap that was given up

**Showed as** packets that her SDK had held back during an attempt to resume, and that never arrived.

**Cause.** `livekit-client` spends a number on a packet that it finds too large, so a gateway must give some gaps up. It did so after 10 s, or at any message on her socket.
But a socket can have broken unnoticed, and a message can have been held up since before it broke. Her next resume was then told a number beyond the gap, and her SDK dropped what it had kept.

**Fix.** Either now only sends a WebSocket ping. Her answer shows that she has not left that socket since she skipped the number, and gives up the gaps that were there at the ping.
`TestAPacketThatItsSDKRepeatsLateIsNotLost` was marked. It had a working socket and no resume, which no SDK shows with a packet held back, and in which another test needs the gap given up. It now breaks her socket for 30 s, and fails without the fix.

**Cost.** A number that is never sent holds her later packets up for one more round trip.

## A gap ahead of a file

**Showed as** the same loss, once 1 MiB or 4,096 packets waited behind the gap, or when her ICE restart took over 10 s.

**Our wrong guess** was that a gateway cannot stop reading, since her repeats come behind those packets in one stream. But it need stop only until she resumes. Meanwhile her SDK can queue no more than SCTP's window and 1 MiB, so that is all that lies ahead of her repeats.

**Fix.** At 1 MiB the gateway reads no more until her socket has answered, or she has resumed. After a resume it takes up to 3 MiB. A gap that is known at a resume gets 20 s, which is longer than her SDK allows an ICE restart, and no wait runs out while her data channels are silent.

**Tests.** `TestAPacketThatIsHeldBackAheadOfAFileIsNotLost` was marked, and now plays the resume too. `TestAFileGoesOnBehindANumberThatIsNeverSent` and `TestAPacketIsAwaitedForAsLongAsAnICERestartMayTake` are new. None of this was played with a real SDK.

**Cost.** After a resume, a call can hold 3 MiB in place of one.

**Left.** An app that does not await its sends can have more than that queued inside the SDK.
