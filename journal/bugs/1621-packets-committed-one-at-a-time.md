# 1621. LiveKit's reliable packets committed one at a time

**Found by** a model that tested the clients and connectors.

**Showed as** 30 packets a second in place of 200, with a gateway 10 ms from the worker. When the sender then left, half of her 3,000 were lost.

**Cause.** The gateway awaited each commit, since a packet could otherwise overtake one that had been refused for a while. And it ended a call 20 s after its socket, even if packets were still committing.

**Fix.** A request can name a chain. The owner refuses it unless the one before it is in the log, so 64 can be under way. A call whose client has left has no deadline, unless the store has no space for its packets.

**Tests.** `TestPacketsGoTogetherAndAreRepeatedInOrder`, `TestNoPacketOvertakesOneThatFollowsItsRecipient`, `TestALeaversPacketsHaveAsLongAsTheyNeed`, and two in `seeded/chains_test.go`. The finder's script now gets 3,000 of 3,000.

**Cost.** A new field in `Request`. A packet to everybody still waits for an addressed one before it, so a client that alternates between them gets two packets for each commit.

**Wrong guess.** We first took a request in the log for one that was done with. But the room's limit on bytes logs its rejections, so a small packet could overtake a large one. In a chain those are now refused outside the log.
