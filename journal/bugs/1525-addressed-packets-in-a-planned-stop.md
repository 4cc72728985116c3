# 1525. Addressed packets were lost when a gateway stopped (partly open)

**Found by** a model that tried to break the fix of [bug 1160](1160-a-stopping-gateway-lost-packets.md).

**Showed as** LiveKit data packets that reached only some of their recipients.

**Cause.** A packet named its recipient's stay, which her rejoin had just replaced.

**Fix.** It is sent again to her new stay, at no cost. A sender that never pauses still loses a few packets, as [bug 1524](1524-packets-and-ids-across-a-rejoin.md) says.

**Test.** `TestAnAddressedPacketFollowsItsRecipientThroughARejoin`.
