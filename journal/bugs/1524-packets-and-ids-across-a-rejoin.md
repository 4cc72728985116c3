# 1524, 1525. LiveKit's packets lost their sender or their recipient across a rejoin

**Found by** a model that tried to break the fix of [1160](1160-a-stopping-gateway-lost-packets.md), with several clients on the gateway that stopped.

**Showed as** fetched packets with no participant, like those of the app's server, and addressed packets that reached only some of their recipients.

**Cause.** The room names people by their stay's id, and these clients by identity. Our test had only one of them, so nobody else's id ever changed.

**Fix.** A fetched packet names its sender's present stay. A packet whose recipient has just been replaced is sent again to her new one.

**Tests.** `TestAMissedPacketNamesASenderWhoHasJoinedAgain` and `TestAnAddressedPacketFollowsItsRecipientThroughARejoin`.

**Cost.** None.

**Left.** A page that never pauses lost up to six of its own packets around the moment when it was told to join again. That is not traced. The SDK closes its channels at once, so they may never have left it.
A fetched packet whose sender has left for good names nobody whom the client knows.
