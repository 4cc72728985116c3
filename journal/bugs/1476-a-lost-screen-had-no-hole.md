# 1476. A track of which no packet came had no hole

**Found by** the model that fixed [bug 760](760-unlisted-holes.md), as what that left.

**Showed as** a screen that stood still, or a voice that was silent, in a recording with no holes.

**Cause.** The worker's reports showed the loss, but the Go client passed on none for a stream without a packet, and the recorder learned a stream's track only from its packets.

**Fix.** The client passes on every report, with its slot. The recorder knows which track it has put there. That also puts the loss on the right track in a slot that has changed hands.

**Test.** `TestATrackOfWhichNoPacketEverComesIsAHole`, and `TestASlotIsReportedOnBeforeItsFirstPacket` for the client.

**Cost.** None.
