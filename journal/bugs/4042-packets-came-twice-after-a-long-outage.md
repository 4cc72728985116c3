# 4042: reliable packets came twice after a long outage

**Found by** a model that ran LiveKit's real clients and agents through faults.

**Showed as** 60 of 63 packets handed to the app a second time, when her gateway had crashed at the start of a store outage of 32 s.

**Cause.** An SDK forgets a sender's number after 30 s, so her sync was empty. The successor then went on from her token's position, which was up to 10 s old.

**Fix.** Every datagram for her passes through the room's owner, and now says how far her packets have been acknowledged, and how far they have been sent whole. A successor recalls both, and for how long the second has stood still.
It goes on from what was acknowledged. If her sync is empty and the last packet was sent 25 s ago or more, it goes on from what was sent.
We first meant to use what was sent for every empty sync. That would lose a packet which the network had dropped just before the crash, for a client that had had none for 30 s.

The Go SDK names no numbers and drops no copy, so it always gets what was never sent. It used to miss all that its gateway had been fed (bug 1160). The old rule remains for when the owner knows nothing: after its own takeover, or beside the last release.

**Tests.** `TestAClientThatNamesNoSenderGetsNoPacketTwiceAndMissesNone`, `TestAfterACrashTheGoSDKGetsWhatItsGatewayHadYetToSend` and `TestAnOwnerRecallsHowFarHerMessagesHaveComeByTheLastDatagram`.

**Cost.** About 10 bytes for each datagram between gateway and worker, and no new message.
