# 3140: a large lossy packet stalled a data channel after a gateway's crash

**Found by** CI at dedb63e4†, where `TestMessagesCommitOnceAndInOrderThroughLossAndCrashes` got 19 of 100 messages.

**Showed as** a channel that stood still for good, with no error. No message was lost or out of order. The seed that failed has no loss on its path, and failed in 6 of 660 runs with the race detector, and in none without it.
The order of pion's goroutines decides how much of a message leaves before a crash. Fresh seeds failed about once in 2,000. We kept the packets of seven failures, and all ended alike:

```
client   DATA 68985, the first fragment of a lossy message
server   SACK 68983, and 68985 beyond a gap
```

**Cause.** The predecessor had acknowledged 68984, which was lossy, and so lay beyond the last [mark](../acknowledging-commits.md). A client drops a whole SACK that is behind one which it has had, so it heard nothing from the successor.
The design counted on two ways out: the client's timeout repeats the next reliable message, whose SSN places the successor, or gives a lossy one up and says so with a FORWARD TSN.
But pion gives no message up before it has sent all of it, and after a timeout its window holds one packet. So it repeated one fragment for ever.
That is the stack of LiveKit's Go SDK. Any stack would do the same with the message that opens or acknowledges a channel, which is never given up either.

| Option | Against |
| --- | --- |
| Log the position before acknowledging lossy chunks | It is exact, but costs a commit for each cursor's move, and stops lossy packets in a store outage |
| Try each TSN in turn, until the client takes a SACK | Each try costs a timeout, and one too many acknowledges a reliable chunk unseen |
| End the association after a while | A rejoin |
| **Take a chunk that has been repeated three times for the client's oldest** | It is a guess, and takes three timeouts: 7 s with pion |

**Fix.** Every timeout repeats the oldest open chunk, and only a tail probe repeats another without it, once. So after three repeats the gaps before that chunk are given up.
That is not done behind a reliable chunk, within a reliable message, or beyond what a predecessor can have seen. A wrong guess needs a reliable chunk to be lost at every timeout, and each SACK too, and her next reliable message would then show it by its SSN. The loss of her very last one would go unnoticed. Copies that the network makes do not count, since DTLS drops them.

`TestALargeLossyMessageAfterACrashHoldsNothingUp` stalled in every run before the fix. `TestARepeatedChunkPlacesASuccessorUnlessTheGapMayHoldAReliableOne` has the limits. The test that failed in CI is unchanged.
Afterwards its seed passed 890 runs with the race detector, and 3,500 fresh seeds passed without. So did 11,000 seeds of a throwaway variant with up to 15% loss and lossy messages of 9 KB.

**The test's seeds** did not fix what it drew. Since then the server's tag and first TSN come from the seed, each direction of the path has its own draws, no two packets arrive at one time, and the test waits for pion's goroutines after each write.
pion's own tag and first TSN cannot be set, and matter only where a TSN wraps around. The test has no DTLS, and so no nonce.
In six runs, 22 of the 24 seeds sent every packet at the same time. The other two had two variants each, which we did not trace.

## Without the guess

A wrong guess could lose her last reliable packet with no sign. Every SACK passes through the room's owner, so each datagram now tells that how far her chunks are acknowledged, and a successor recalls it.
Such a successor gives no gap up for a repeated chunk. If one is repeated seven times all the same, she is told to join again. It also spares her the three timeouts: the message behind a large lossy one commits within 0.5 s.
The guess remains for when the owner knows nothing, as after its own crash, or while the last gateway still has a session and may acknowledge more.

The tests are `TestASuccessorThatIsToldItsPlaceAcknowledgesNoChunkUnseen`, `TestASuccessorThatIsToldItsPlaceNeedsNoTimeout` and `rtc.TestASuccessorRecallsHowFarHerChunksWereAcknowledged`. The cost is 5 bytes for each datagram between gateway and worker.
