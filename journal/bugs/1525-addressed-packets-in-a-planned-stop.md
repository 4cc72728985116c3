# 1525. Addressed packets were lost when a gateway stopped

**Found by** a model that tried to break the fix of [bug 1160](1160-a-stopping-gateway-lost-packets.md).

**Showed as** LiveKit data packets that reached only some of their recipients.

**Cause.** A packet named its recipient's stay, which her rejoin had just replaced.

**Fix.** It is sent again to her new stay, at no cost.

**Test.** `TestNoPacketOvertakesOneThatFollowsItsRecipient`. From version 6 a stop is [no longer a rejoin](../moving-calls.md).

## A sender that never pauses

[Bug 1524](1524-packets-and-ids-across-a-rejoin.md) left this loss untraced, and guessed that the SDK closes its channels at once. That was wrong.

**Cause.** `livekit-client` waits for up to 500 ms, at random, before it joins again, and sends on meanwhile. The gateway stopped reading after 250 ms.

**Fix.** It reads until the client closes its channels or joins again, for 3 s at most.

**Test.** `TestAClientIsHeardWhileItWaitsToJoinAgain`. A page that sent 50 packets a second lost some in 4 of 8 stops before, and in none of 8 after. That trial is not among the tests, since a packet that is under way as the SDK closes can still be lost.

**Cost.** A gateway takes up to 3 s longer to stop if a client does not come back.

**Also traced.** A page's sends were seen to fail for good after a rejoin. The SDK keeps the outcome of its first check of a connection, even if it made that while it had none. A page that sends only in the state `connected` never met this in 16 rejoins, half of them with two peer connections.
